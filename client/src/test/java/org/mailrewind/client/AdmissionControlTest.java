package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;

class AdmissionControlTest {
    private static final NodeAddress NODE = new NodeAddress("node", 1);
    private static final int LARGE_BYTES = RequestWindow.WINDOW_BYTES;

    private record Sent(long mailbox, CompletableFuture<MailboxResponse> response) {}

    private long nowNanos;
    private final AdmissionControl admission = new AdmissionControl(() -> nowNanos);
    private final Queue<Sent> inFlight = new ArrayDeque<>();

    @Test
    void lightMailboxPassesTheBacklogOfManyHeavyOnes() {
        for (int round = 0; round < 3; round++) {
            LongStream.range(1, 50).forEach(mailbox -> submit(mailbox, Transfer.Step.FIRST, LARGE_BYTES));
        }
        IntStream.range(0, 100).forEach(_ -> answerAfter(1));

        submit(99, Transfer.Step.FIRST, 1000);

        assertThat(List.of(answerAfter(1), answerAfter(1), answerAfter(1))).contains(99L);
    }

    @Test
    void standingBacklogRefusesOnlyTheFirstStepsOfItsOwner() {
        for (int index = 0; index < 300; index++) {
            assertThat(submit(1, Transfer.Step.FIRST, LARGE_BYTES)).isTrue();
        }
        IntStream.range(0, 60).forEach(_ -> answerAfter(10));

        assertThat(inFlight).hasSize(1);
        assertThat(submit(1, Transfer.Step.FIRST, LARGE_BYTES)).isFalse();
        assertThat(submit(1, Transfer.Step.ANNOUNCEMENT, 0)).isFalse();
        assertThat(submit(1, Transfer.Step.CONTINUATION, LARGE_BYTES)).isTrue();
        assertThat(submit(2, Transfer.Step.FIRST, LARGE_BYTES)).isTrue();
        assertThat(submit(2, Transfer.Step.FIRST, LARGE_BYTES)).isTrue();
    }

    @Test
    void recipientIsRefusedBeforeAReceivedEmailIs() {
        IntStream.range(0, 160).forEach(_ -> submit(1, Transfer.Step.FIRST, LARGE_BYTES));
        IntStream.range(0, 60).forEach(_ -> answerAfter(10));

        assertThat(submit(1, Transfer.Step.ANNOUNCEMENT, 0)).isFalse();
        assertThat(submit(1, Transfer.Step.FIRST, LARGE_BYTES)).isTrue();
    }

    @Test
    void expiredTransfersTakeNoTurn() {
        submit(1, Transfer.Step.FIRST, LARGE_BYTES);
        for (int index = 0; index < 100_000; index++) {
            admission.trySubmit(NODE, createTransfer(1, Transfer.Step.FIRST, LARGE_BYTES), () -> null);
        }
        submit(1, Transfer.Step.FIRST, LARGE_BYTES);

        answerAfter(1);

        assertThat(inFlight).hasSize(1);
    }

    private boolean submit(long mailbox, Transfer.Step step, int sizeBytes) {
        return admission.trySubmit(NODE, createTransfer(mailbox, step, sizeBytes), () -> {
            Sent sent = new Sent(mailbox, new CompletableFuture<>());
            inFlight.add(sent);
            return sent.response();
        });
    }

    private static Transfer createTransfer(long mailbox, Transfer.Step step, int sizeBytes) {
        return new Transfer(new MailboxId(mailbox), Transfer.Direction.WRITE, step, sizeBytes);
    }

    /** Answers the oldest request, and returns its mailbox. */
    private long answerAfter(long delayMs) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMs);
        Sent sent = inFlight.remove();
        sent.response().complete(MailboxResponse.getDefaultInstance());
        return sent.mailbox();
    }
}
