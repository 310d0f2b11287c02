package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TimelineFolder;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.client.proto.UndoMailboxView;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.shard.CappedHeap;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** Runs {@link #main} in a process whose heap is smaller than what each case would need without a budget. */
class CappedHeapTest {
    private static final String SMALL_ADDRESS = "small@example.org";
    private static final String OTHER_CLIENT = "198.51.100.99";
    private static final int PAGE_SIZE = 256;
    private static final int DELIVERY_BATCH_SIZE = 128;

    /** So many messages with 64 KiB of keywords fit one command. */
    private static final int KEYWORD_PAGE_SIZE = 8;

    enum Case {
        INSPECTION_OF_A_LONG_HISTORY,
        OVERSIZED_MAILBOX,
        LARGEST_DOCUMENTED_MAILBOX,
        READS_OF_A_LARGE_CUTOVER,
        DISTINCT_KEYWORDS,
        LONG_FOLDER_HISTORY,
        KEYWORDS_OF_SEVERAL_STORES,
        OVERSIZED_CHANGE,
        VERIFICATION_OF_MANY_COPIES
    }

    @ParameterizedTest
    @EnumSource
    void processSurvives(Case testCase, @TempDir Path directory) throws IOException, InterruptedException {
        CappedHeap.runMain(getClass(), List.of("-Xmx96m"), testCase.name(), directory.toString());
    }

    static void main(String[] arguments) throws IOException {
        try (UndoService service = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
                EmbeddedShard shard = new EmbeddedShard(ShardOptions.defaults(Path.of(arguments[1])), service)) {
            for (String address : List.of(ADDRESS, SMALL_ADDRESS)) {
                shard.createMailbox(address, "", 0);
                execute(shard, Requests.deliver("offer").setAddress(address));
            }
            for (int count = 1; count < PAGE_SIZE; count *= 2) {
                execute(shard, Requests.copy(selectFirst(count), "INBOX"));
            }
            switch (Case.valueOf(arguments[0])) {
                case INSPECTION_OF_A_LONG_HISTORY -> inspectLongHistory(shard);
                case OVERSIZED_MAILBOX -> undoOversizedMailbox(shard);
                case LARGEST_DOCUMENTED_MAILBOX -> undoLargestMailbox(shard);
                case READS_OF_A_LARGE_CUTOVER -> readLargeCutover(shard);
                case DISTINCT_KEYWORDS -> undoDistinctKeywords(shard);
                case LONG_FOLDER_HISTORY -> undoLongFolderHistory(shard);
                case KEYWORDS_OF_SEVERAL_STORES -> commitLargeChanges(shard);
                case OVERSIZED_CHANGE -> checkReplayFails(cancelKeywordRemovals(shard, 1, 34), "bytes of keywords");
                case VERIFICATION_OF_MANY_COPIES -> verifyManyCopies(shard);
            }
        }
    }

    private static void inspectLongHistory(EmbeddedShard shard) {
        for (int index = 0; index < 4800; index++) {
            FlagOperation operation =
                    index % 2 == 0 ? FlagOperation.FLAG_OPERATION_ADD : FlagOperation.FLAG_OPERATION_REMOVE;
            execute(shard, Requests.storeFlags(selectFirst(PAGE_SIZE), operation, "\\Draft"));
        }
        UndoRunner undo = new UndoRunner(shard);
        undo.directive.clearRepair();
        undo.runStep(UndoStep.UNDO_STEP_REWIND);

        UndoMailboxView view = inspectMailbox(undo);

        assertThat(view.getSnapshotList().stream()
                        .mapToLong(TimelineFolder::getMessageCount)
                        .sum())
                .isZero();
        assertThat(view.getLiveList().stream()
                        .mapToLong(TimelineFolder::getMessageCount)
                        .sum())
                .isEqualTo(PAGE_SIZE);
    }

    private static void undoOversizedMailbox(EmbeddedShard shard) {
        for (int index = 0; index < 1280; index++) {
            execute(shard, Requests.copy(selectFirst(PAGE_SIZE), "Archive"));
        }
        UndoRunner undo = new UndoRunner(shard);
        undo.directive.getRepairBuilder().addCancelledClients(Requests.start().getClientAddress());

        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getErrorsList())
                .singleElement()
                .satisfies(error -> {
                    assertThat(error.getAddress()).isEqualTo(ADDRESS);
                    assertThat(error.getMessage()).contains("MiB of memory");
                });
        assertThatThrownBy(() -> inspectMailbox(undo)).hasMessageContaining("MiB of memory");

        undo.directive.addSkippedAddresses(ADDRESS);
        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getDone()).isTrue();
        assertThat(undo.runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getChanges())
                .isEqualTo(1);
    }

    /** Few families have more messages together than a verification can hold. */
    private static void verifyManyCopies(EmbeddedShard shard) {
        IntStream.range(0, PAGE_SIZE)
                .mapToObj(index -> shard.call(Requests.deliver("email " + index).build()))
                .toList()
                .forEach(CompletableFuture::join);
        Selection.Builder emails = Requests.select(1, UidSet.ofRange(PAGE_SIZE + 1, 2 * PAGE_SIZE));
        for (int index = 0; index < 300; index++) {
            execute(shard, Requests.copy(emails, "Archive"));
        }
        UndoRunner undo = cancelOtherClient(shard);
        undo.runStep(UndoStep.UNDO_STEP_REPLAY);
        undo.runStep(UndoStep.UNDO_STEP_COMMIT);

        UndoProgress verification = undo.runStep(UndoStep.UNDO_STEP_VERIFY);

        assertThat(verification.getErrorsList()).isEmpty();
        assertThat(verification.getTotals().getMailboxesChanged()).isZero();
    }

    /** Two million changes for a heap of 8 GiB, and proportionally fewer for a smaller one. */
    private static void undoLargestMailbox(EmbeddedShard shard) {
        long deliveryCount = 2_000_000L * Runtime.getRuntime().maxMemory() / (8L << 30);
        for (long start = 0; start < deliveryCount; start += DELIVERY_BATCH_SIZE) {
            LongStream.range(start, Math.min(deliveryCount, start + DELIVERY_BATCH_SIZE))
                    .mapToObj(index -> shard.call(
                            Requests.deliver(index + "-a-subject-with-as-many-characters-as-those-of-real-mail")
                                    .build()))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        UndoRunner undo = new UndoRunner(shard);

        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getErrorsList()).isEmpty();
        assertThat(undo.runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getChanges())
                .isGreaterThan(deliveryCount);
    }

    /** The cutover removes 1,024 messages with 64 KiB of keywords each. */
    private static void readLargeCutover(EmbeddedShard shard) {
        execute(shard, Requests.addFlags(selectFirst(KEYWORD_PAGE_SIZE), createKeywords(0)));
        for (int index = 0; index < 1024 / KEYWORD_PAGE_SIZE; index++) {
            execute(
                    shard,
                    Requests.copy(selectFirst(KEYWORD_PAGE_SIZE), "Archive").setClientAddress(OTHER_CLIENT));
        }
        UndoRunner undo = cancelOtherClient(shard);
        undo.runStep(UndoStep.UNDO_STEP_REPLAY);
        assertThat(undo.runStep(UndoStep.UNDO_STEP_COMMIT).getDone()).isTrue();

        List<HistoryEntry> events = undo.call(ControlRequest.newBuilder()
                        .setTraceMessages(TraceMessages.newBuilder()
                                .addDeliveries(DeliveryKey.newBuilder()
                                        .setAddress(ADDRESS)
                                        .setPosition(1))))
                .getTraces(0)
                .getEventsList();

        assertThat(events.getLast().getDescription())
                .contains("removed from Archive", "further changes")
                .hasSizeLessThan(3000);
        undo.directive.setUndo(2).clearRepair();
        checkReplayFails(undo, "MiB of memory");
    }

    private static void undoDistinctKeywords(EmbeddedShard shard) {
        for (int index = 0; index < 1200; index++) {
            execute(
                    shard,
                    Requests.storeFlags(selectFirst(1), FlagOperation.FLAG_OPERATION_REPLACE, createKeywords(index)));
            execute(shard, Requests.copy(selectFirst(1), "Archive").setClientAddress(OTHER_CLIENT));
        }
        checkReplayFails(cancelOtherClient(shard), "MiB of memory");
    }

    private static void undoLongFolderHistory(EmbeddedShard shard) {
        for (int index = 0; index < 7; index++) {
            execute(shard, Requests.createFolder("Tree0/" + index + "w".repeat(875) + "/x".repeat(62)));
        }
        for (int index = 0; index < 100; index++) {
            execute(shard, Requests.renameFolder("Tree" + index, "Tree" + (index + 1)));
        }
        checkReplayFails(cancelOtherClient(shard), "MiB of memory");
    }

    /** The changes of 32 messages exceed a log entry together. */
    private static void commitLargeChanges(EmbeddedShard shard) {
        UndoRunner undo = cancelKeywordRemovals(shard, 32, 4);

        undo.runStep(UndoStep.UNDO_STEP_REPLAY);
        UndoProgress commit = undo.runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(commit.getErrorsList()).isEmpty();
        assertThat(commit.getTotals().getChanges()).isEqualTo(32);
    }

    /** A replay has no keyword limit, so the repair leaves each message with the keywords of all rounds. */
    private static UndoRunner cancelKeywordRemovals(EmbeddedShard shard, int messageCount, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int uid = 1; uid <= messageCount; uid++) {
                Selection.Builder message = Requests.select(1, UidSet.ofRange(uid, uid));
                execute(
                        shard,
                        Requests.storeFlags(message, FlagOperation.FLAG_OPERATION_REPLACE)
                                .setClientAddress(OTHER_CLIENT));
                execute(shard, Requests.addFlags(message, createKeywords(round)));
            }
        }
        return cancelOtherClient(shard);
    }

    private static UndoRunner cancelOtherClient(EmbeddedShard shard) {
        UndoRunner undo = new UndoRunner(shard);
        undo.directive.getRepairBuilder().clearFilterSource().addCancelledClients(OTHER_CLIENT);
        return undo;
    }

    private static void checkReplayFails(UndoRunner undo, String expectedMessage) {
        assertThat(undo.runStep(UndoStep.UNDO_STEP_REPLAY).getErrorsList())
                .singleElement()
                .satisfies(error -> assertThat(error.getMessage()).contains(expectedMessage))
                .matches(MailboxError::getOversized);
    }

    private static String[] createKeywords(int round) {
        return IntStream.range(0, 256)
                .mapToObj(index -> round + "k" + index + "w".repeat(245))
                .toArray(String[]::new);
    }

    private static UndoMailboxView inspectMailbox(UndoRunner undo) {
        InspectUndo.Builder request =
                InspectUndo.newBuilder().setUndo(1).setAddress(ADDRESS).setIncludeTimelines(true);
        return undo.call(ControlRequest.newBuilder().setInspectUndo(request)).getUndoMailbox();
    }

    private static Selection.Builder selectFirst(int count) {
        return Requests.select(1, UidSet.ofRange(1, count));
    }

    private static void execute(EmbeddedShard shard, MailboxRequest.Builder request) {
        shard.call(request.build()).join();
    }
}
