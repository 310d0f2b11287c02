package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.CappedHeap;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;

/** Entries whose small commands write far more than the heap holds, as release 0.2.0 has logged them. */
class LargeEntryTest {
    private static final int MESSAGE_COUNT = 15;

    enum Case {
        COPIES,
        STORES,
        RENAMES
    }

    @ParameterizedTest
    @EnumSource
    void entryAppliesUnderACappedHeap(Case testCase, @TempDir Path directory) throws IOException, InterruptedException {
        CappedHeap.runMain(getClass(), List.of("-Xmx96m"), testCase.name(), directory.toString());
    }

    @Test
    void shardsApplyTheirLargeRenamesInTurn(@TempDir Path directory) throws IOException, InterruptedException {
        CappedHeap.runMain(ConcurrentRenames.class, List.of("-Xmx96m"), directory.toString());
    }

    /** Each RENAME alone fits the heap. */
    static final class ConcurrentRenames {
        private static final int SHARD_COUNT = 6;

        static void main(String[] arguments) throws IOException {
            List<TestShard> shards = new ArrayList<>();
            for (int index = 0; index < SHARD_COUNT; index++) {
                shards.add(openShard(Path.of(arguments[0], "shard" + index), FeatureLevel.RELEASE_0_2));
                createTree(shards.getLast(), 32, 875);
            }

            shards.stream()
                    .gather(Gatherers.mapConcurrent(
                            SHARD_COUNT, shard -> shard.write(Requests.renameFolder("Tree0", "Tree1"))))
                    .forEach(response -> assertThat(response.hasFailure()).isFalse());

            for (TestShard shard : shards) {
                assertThat(shard.getFolder("Tree1")).isNotNull();
                shard.close();
            }
        }
    }

    static void main(String[] arguments) throws IOException {
        try (TestShard shard = openShard(Path.of(arguments[1]), FeatureLevel.RELEASE_0_2)) {
            switch (Case.valueOf(arguments[0])) {
                case COPIES -> applyCopies(shard);
                case STORES -> applyStores(shard);
                case RENAMES -> applyRenames(shard);
            }
        }
    }

    private static void applyCopies(TestShard shard) {
        deliverWithKeywords(shard);

        shard.applyAll(Collections.nCopies(100, prepareCopy()));

        assertThat(shard.getFolder("Junk").getMessageCount()).isEqualTo(100L * MESSAGE_COUNT);
    }

    /** Each response, which is also stored, lists the keywords of all messages. */
    private static void applyStores(TestShard shard) {
        deliverWithKeywords(shard);
        List<Command> stores = IntStream.rangeClosed(1, 100)
                .mapToObj(sequence -> Requests.addFlags(Requests.select(TestShard.INBOX, UidSet.ALL), "\\Seen")
                        .setRequestId(RequestId.newBuilder()
                                .setClient(1)
                                .setSequence(sequence)
                                .setCompletedBelow(1)))
                .map(request -> TestShard.prepare(request).build())
                .toList();

        MailboxResponse last = (MailboxResponse) shard.applyAll(stores).getLast();

        assertThat(last.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        long position = shard.read(ShardView::getPosition);
        MailboxResponse repeated = (MailboxResponse) shard.apply(stores.getLast().toBuilder());
        assertThat(repeated.getSerializedSize()).isGreaterThan(MESSAGE_COUNT * 64_000);
        assertThat(shard.read(ShardView::getPosition)).isEqualTo(position);
    }

    private static void applyRenames(TestShard shard) {
        createTree(shard, 16, 875);

        shard.applyAll(IntStream.range(0, 24)
                .mapToObj(index -> TestShard.prepare(Requests.renameFolder("Tree" + index, "Tree" + (index + 1)))
                        .build())
                .toList());

        assertThat(shard.getFolder("Tree24")).isNotNull();
    }

    @Test
    void interruptedEntryResumesWithTheSameRows(@TempDir Path directory) throws IOException {
        try (TestShard uninterrupted = openShard(directory.resolve("a"), FeatureLevel.RELEASE_0_2);
                TestShard shard = openShard(directory.resolve("b"), FeatureLevel.RELEASE_0_2)) {
            deliverWithKeywords(uninterrupted);
            deliverWithKeywords(shard);
            List<Command> commands = new ArrayList<>(Collections.nCopies(4, prepareCopy()));
            commands.add(Command.newBuilder().setUndo(ByteString.EMPTY).build());
            uninterrupted.undoApplier = (_, _) -> true;
            uninterrupted.restart();
            uninterrupted.applyAll(commands);
            shard.undoApplier = (_, _) -> {
                throw new StorageException(StorageException.Kind.IO, "injected failure", new IOException());
            };
            shard.restart();
            long index = shard.getMachine().getAppliedIndex() + 1;

            assertThatThrownBy(() -> shard.applyAll(commands)).isInstanceOf(StorageException.class);
            shard.undoApplier = (_, _) -> true;
            shard.restart();

            assertThat(shard.getFolder("Junk").getMessageCount()).isPositive();
            assertThat(shard.getMachine().getAppliedIndex()).isEqualTo(index - 1);
            assertThat(shard.getMachine().writeCheckpoint(directory.resolve("partial")))
                    .isCompletedExceptionally();
            shard.applyAll(commands);
            for (Family family : Family.values()) {
                assertThat(shard.dumpRows(family).equals(uninterrupted.dumpRows(family)))
                        .as(family.name())
                        .isTrue();
            }
            assertThat(shard.getMachine().writeCheckpoint(directory.resolve("whole")))
                    .isCompleted();
        }
    }

    @Test
    void renameOfManyFoldersOrLongNamesIsRefused(@TempDir Path directory) throws IOException {
        try (TestShard manyFolders = openShard(directory.resolve("a"), FeatureLevel.RELEASE_0_3);
                TestShard longNames = openShard(directory.resolve("b"), FeatureLevel.RELEASE_0_3)) {
            createTree(manyFolders, 80, 0);
            createTree(longNames, 10, 875);

            for (TestShard shard : List.of(manyFolders, longNames)) {
                assertThat(shard.tryWrite(Requests.renameFolder("Tree0", "Tree1"))
                                .getFailure()
                                .getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
                assertThat(shard.getFolder("Tree0")).isNotNull();
            }
            manyFolders.write(Requests.renameFolder("Tree0/0", "Tree1/0"));
        }
    }

    private static TestShard openShard(Path directory, FeatureLevel level) throws IOException {
        TestShard shard = new TestShard(directory, 32 << 20);
        shard.featureLevel = level;
        shard.keepsLog = false;
        shard.createMailbox(Requests.ADDRESS);
        return shard;
    }

    /** Each branch has 63 folders. */
    private static void createTree(TestShard shard, int branchCount, int paddingLength) {
        for (int index = 0; index < branchCount; index++) {
            shard.write(Requests.createFolder("Tree0/" + index + "w".repeat(paddingLength) + "/x".repeat(62)));
        }
    }

    /** Each message has 64 KiB of keywords. */
    private static void deliverWithKeywords(TestShard shard) {
        shard.deliverMany(MESSAGE_COUNT, "INBOX");
        String[] keywords = IntStream.range(0, 256)
                .mapToObj(index -> "k" + index + "w".repeat(250))
                .toArray(String[]::new);
        shard.write(Requests.addFlags(Requests.select(TestShard.INBOX, UidSet.ALL), keywords));
    }

    /** It has no request id, so applying it twice has its effect twice. */
    private static Command prepareCopy() {
        return TestShard.prepare(Requests.copy(Requests.select(TestShard.INBOX, UidSet.ALL), "Junk"))
                .build();
    }
}
