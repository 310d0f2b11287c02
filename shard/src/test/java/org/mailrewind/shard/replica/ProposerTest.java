package org.mailrewind.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.fetch;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.replica.Proposer.Priority;

class ProposerTest {
    private static final MailboxId MAILBOX = new MailboxId(1);
    private static final long NODE_BUDGET_BYTES = 1 << 20;

    private record Proposal(Entry entry, CompletableFuture<List<Object>> result) {}

    private final Queue<Proposal> proposals = new ArrayDeque<>();
    private final AtomicLong availableBytes = new AtomicLong(NODE_BUDGET_BYTES);
    private Instant now = Instant.EPOCH;
    private FeatureLevel level = FeatureLevel.LATEST;
    private final Proposer proposer = new Proposer(this::createGroup, () -> now, () -> level, availableBytes);
    private boolean diskFull;
    private boolean diskExhausted;

    @Test
    void proposesOneEntryPerMillisecondDuringALongRoundTrip() {
        for (int i = 0; i < 5; i++) {
            now = now.plusMillis(1);
            proposer.submit(Command.newBuilder());
            proposer.submit(Command.newBuilder());
        }
        assertThat(proposals).hasSize(6);
        for (int i = 0; i < 5; i++) {
            now = now.plusMillis(1);
            proposer.submit(Command.newBuilder());
        }
        assertThat(proposals).hasSize(8);
    }

    @Test
    void eachLeadershipHasItsOwnIdSaltFromLevel3() {
        level = FeatureLevel.RELEASE_0_2;
        assertThat(readProposedIdSalt()).isZero();
        level = FeatureLevel.RELEASE_0_3;
        int firstSalt = readProposedIdSalt();
        assertThat(readProposedIdSalt()).isPositive().isEqualTo(firstSalt);
        proposer.renewIdSalt();
        assertThat(readProposedIdSalt()).isPositive().isNotEqualTo(firstSalt);
    }

    private int readProposedIdSalt() {
        proposer.submit(Command.newBuilder());
        return commitAll().getFirst().getIdSalt();
    }

    @Test
    void commandsWaitForAnEntryInFlightAndThenShareOne() {
        List<CompletableFuture<Object>> results = LongStream.range(0, 10)
                .mapToObj(i -> submit(10, Priority.WRITE))
                .toList();

        assertThat(commitAll()).extracting(Entry::getCommandsCount).containsExactly(1, 1, 8);
        assertThat(results).allMatch(CompletableFuture::isDone);
    }

    @Test
    void overloadRefusesWritesUntilThePendingOnesHaveApplied() {
        int acceptedCount = 0;
        while (!submit(100_000, Priority.WRITE).isCompletedExceptionally()) {
            acceptedCount++;
        }
        assertThat(acceptedCount).isEqualTo(11);
        assertThat(submit(10, Priority.ESSENTIAL)).isNotDone();

        assertThat(commitAll()).allMatch(entry -> entry.getSerializedSize() <= Proposer.MAX_ENTRY_BYTES);
        assertThat(availableBytes).hasValue(NODE_BUDGET_BYTES);
        assertThat(submit(100_000, Priority.WRITE)).isNotDone();
    }

    @Test
    void firstLevelLogsNoFieldThatItsReleaseIgnores() {
        level = FeatureLevel.RELEASE_0_1;
        Command.Builder completion = Command.newBuilder();
        CompleteDelivery.Builder request = completion
                .getMailboxBuilder()
                .getRequestBuilder()
                .getCompleteDeliveryBuilder()
                .setEmailId(7);
        Command expectedCompletion = completion.build();
        request.setIdentifiedFingerprint(ByteString.copyFromUtf8("fingerprint"));
        UndoCommand.Builder undo = UndoCommand.newBuilder();
        undo.getDirectiveBuilder().setUndo(1).getRepairBuilder().setFilterSource("keep;");
        Command expectedUndo =
                Command.newBuilder().setUndo(undo.build().toByteString()).build();
        undo.getDirectiveBuilder().getRepairBuilder().setOverridesLaterFilters(true);
        proposer.submit(completion);
        proposer.submit(Command.newBuilder().setUndo(undo.build().toByteString()));
        CompletableFuture<Object> laterKind =
                proposer.submit(Command.newBuilder().setCompactSegment(1));

        assertThat(commitAll())
                .flatExtracting(Entry::getCommandsList)
                .containsExactly(expectedCompletion, expectedUndo);
        assertThat(RaftException.findIn(laterKind.exceptionNow()).orElseThrow())
                .hasMessageContaining("compact_segment is not available at feature level 1");
    }

    @Test
    void fullDiskRefusesOnlyTheWritesThatAddData() {
        submit(10, Priority.WRITE);
        submit(10, Priority.WRITE);
        diskFull = true;
        CompletableFuture<Object> write = submit(10, Priority.WRITE);
        CompletableFuture<Object> removal = submit(10, Priority.REMOVAL);
        CompletableFuture<Object> fetch = submit(10, Priority.ESSENTIAL);
        commitAll();

        assertThat(RaftException.findIn(write.exceptionNow()).orElseThrow().getReason())
                .isEqualTo(RaftException.Reason.DISK_FULL);
        assertThat(List.of(removal.resultNow(), fetch.resultNow())).doesNotContainNull();
        assertThat(availableBytes).hasValue(NODE_BUDGET_BYTES);
    }

    @Test
    void exhaustedDiskAcceptsOnlyTheCommandsOfReads() {
        submit(10, Priority.WRITE);
        submit(10, Priority.WRITE);
        diskFull = true;
        diskExhausted = true;
        CompletableFuture<Object> removal = submit(10, Priority.REMOVAL);
        CompletableFuture<Object> fetch = submit(10, Priority.READ);
        commitAll();

        assertThat(removal).isCompletedExceptionally();
        assertThat(fetch).isCompleted();
        assertThat(availableBytes).hasValue(NODE_BUDGET_BYTES);
    }

    @Test
    void holdDelaysOnlyTheCommandsOfItsMailbox() {
        CompletableFuture<Object> barrier = proposer.holdWrites(MAILBOX, Duration.ofHours(1));
        CompletableFuture<Object> write = submit(10, Priority.WRITE);
        CompletableFuture<Object> fetch = submit(10, Priority.ESSENTIAL);
        CompletableFuture<Object> otherWrite =
                proposer.submit(Command.getDefaultInstance(), Priority.WRITE, new MailboxId(MAILBOX.value() + 1));
        commitAll();

        assertThat(List.of(barrier, otherWrite)).allMatch(CompletableFuture::isDone);
        assertThat(List.of(write, fetch)).noneMatch(CompletableFuture::isDone);

        proposer.releaseWrites(MAILBOX);
        commitAll();

        assertThat(write).isCompleted();
        assertThat(fetch).isCompleted();
    }

    @Test
    void mailboxWithRefusedWritesStillLogsFetches() {
        proposer.setWritesRefused(MAILBOX, true);
        CompletableFuture<Object> refusedWrite = submit(10, Priority.REMOVAL);
        CompletableFuture<Object> fetch = submit(10, Priority.ESSENTIAL);
        proposer.setWritesRefused(MAILBOX, false);
        CompletableFuture<Object> laterWrite = submit(10, Priority.WRITE);
        commitAll();

        assertThat(RaftException.findIn(refusedWrite.exceptionNow())
                        .orElseThrow()
                        .getReason())
                .isEqualTo(RaftException.Reason.OVERLOADED);
        assertThat(fetch).isCompleted();
        assertThat(laterWrite).isCompleted();
    }

    private CompletableFuture<Object> submit(int sizeBytes, Priority priority) {
        return proposer.submit(
                Command.newBuilder()
                        .setUndo(ByteString.copyFrom(new byte[sizeBytes]))
                        .build(),
                priority,
                MAILBOX);
    }

    private List<Entry> commitAll() {
        List<Entry> entries = new ArrayList<>();
        for (Proposal proposal = proposals.poll(); proposal != null; proposal = proposals.poll()) {
            entries.add(proposal.entry());
            proposal.result().complete(List.copyOf(proposal.entry().getCommandsList()));
        }
        return entries;
    }

    /** Returns a group whose only methods, those that propose, leave the outcome to the test. */
    @SuppressWarnings("unchecked")
    private RaftGroup<Entry, List<Object>> createGroup() {
        return (RaftGroup<Entry, List<Object>>) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftGroup.class}, (_, method, arguments) -> {
                    if ((diskFull && method.getName().equals("propose"))
                            || (diskExhausted && method.getName().equals("proposeEssential"))) {
                        return CompletableFuture.failedFuture(
                                new RaftException(RaftException.Reason.DISK_FULL, "full"));
                    }
                    Proposal proposal = new Proposal((Entry) arguments[1], new CompletableFuture<>());
                    proposals.add(proposal);
                    return proposal.result();
                });
    }
}
