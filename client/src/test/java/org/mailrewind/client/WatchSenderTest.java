package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.RecordingRpcClient.SentCall;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Watch;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcException.Reason;

class WatchSenderTest {
    private static final NodeAddress FIRST = new NodeAddress("first", 1);
    private static final NodeAddress SECOND = new NodeAddress("second", 1);
    private static final int TIMEOUT_MS = 60_000;

    private final RecordingRpcClient rpc = new RecordingRpcClient();
    private long nowMs;
    private final ShardRoute route = new ShardRoute(
            0, List.of(FIRST, SECOND), rpc, _ -> {}, new AdmissionControl(() -> 0), () -> nowMs * 1_000_000);
    private final WatchSender sender = new WatchSender(rpc, () -> nowMs * 1_000_000);

    @Test
    void interruptedWatchContinuesOnTheNewLeaderWithItsRemainingTimeout() {
        CompletableFuture<MailboxResponse> result = startFailingWatch(Reason.CONNECTION_LOST);
        nowMs = 10_000;
        sender.tick();
        failCall(Reason.UNREACHABLE);
        confirmLeader(SECOND); // The route's probe.
        confirmLeader(SECOND);

        SentCall resent = rpc.takeCall(SECOND);
        assertThat(((MailboxRequest) resent.request()).getWatch().getTimeoutMs())
                .isEqualTo(TIMEOUT_MS - 10_000);
        assertThat(result).isNotDone();
        resent.response().complete(MailboxResponse.getDefaultInstance());
        assertThat(result).isCompleted();
    }

    @Test
    void resendsOneBatchPerTickAndNoCancelledWatch() {
        for (int index = 0; index <= WatchSender.MAX_RESENDS_PER_TICK; index++) {
            startFailingWatch(Reason.OVERLOADED);
        }
        startFailingWatch(Reason.OVERLOADED).cancel(false);

        for (int expectedCount : List.of(WatchSender.MAX_RESENDS_PER_TICK, 1)) {
            sender.tick();
            confirmLeader(FIRST);
            assertThat(rpc.sentCalls).hasSize(expectedCount);
            rpc.sentCalls.clear();
        }
        sender.tick();
        assertThat(rpc.sentCalls).isEmpty();
    }

    @Test
    void watchesWithoutALeaderShareOneRequestAndFailAtTheirTimeout() {
        CompletableFuture<MailboxResponse> older = startFailingWatch(Reason.UNREACHABLE);
        nowMs = 10_000;
        CompletableFuture<MailboxResponse> newer = startFailingWatch(Reason.UNREACHABLE);
        sender.tick();
        sender.tick();
        assertThat(rpc.sentCalls).hasSize(1);

        nowMs = TIMEOUT_MS;
        route.tick();
        assertThat(older.exceptionNow()).isInstanceOf(UnavailableException.class);
        assertThat(newer).isNotDone();
    }

    @Test
    void doesNotRetryAnInternalFailure() {
        assertThat(startFailingWatch(Reason.HANDLER_FAILED).exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void mailboxWithManyCancelledWatchesPollsUntilOneHasEnded() {
        for (int index = 0; index < 1000; index++) {
            startWatch("busy@example.org").cancel(false);
        }
        assertThat(rpc.sentCalls).hasSize(256);
        assertThat(startWatch("busy@example.org")).succeedsWithin(Duration.ofMinutes(1));

        startWatch("other@example.org");
        assertThat(rpc.sentCalls).hasSize(257);

        rpc.takeCall(FIRST).response().complete(MailboxResponse.getDefaultInstance());
        startWatch("busy@example.org");
        assertThat(rpc.sentCalls).hasSize(257);
    }

    private CompletableFuture<MailboxResponse> startWatch(String address) {
        return sender.startWatch(
                route,
                MailboxRequest.newBuilder()
                        .setAddress(address)
                        .setWatch(Watch.newBuilder().setTimeoutMs(TIMEOUT_MS))
                        .build());
    }

    private CompletableFuture<MailboxResponse> startFailingWatch(Reason reason) {
        CompletableFuture<MailboxResponse> result = startWatch("user@example.org");
        failCall(reason);
        return result;
    }

    private void failCall(Reason reason) {
        rpc.takeCall(FIRST).response().completeExceptionally(new RpcException(reason, "injected"));
    }

    private void confirmLeader(NodeAddress node) {
        rpc.takeCall(node).response().complete(ControlResponse.getDefaultInstance());
    }
}
