package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.TestShard.INBOX;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.shard.query.ChangeQuery;
import org.mailrewind.store.Folder;
import org.mailrewind.store.kv.Family;

class RandomTrafficTest extends ShardFixture {

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void indexesMatchTheRowsAndAFollowerEndsWithTheSameBytes(long seed, @TempDir Path followerDirectory)
            throws IOException {
        Random random = new Random(seed);
        RandomWrites writes = new RandomWrites(random);
        shard.deliverMany(1100, "INBOX");
        for (int i = 0; i < 300; i++) {
            shard.timeMs += random.nextInt(3);
            shard.apply(writes.next(shard, 40));
        }
        shard.readMailbox(IndexChecker::check);

        try (TestShard follower = new TestShard(followerDirectory.resolve("database"), 32 << 20)) {
            for (int index = 1; index <= shard.log.size(); index++) {
                follower.getMachine().apply(index, shard.log.get(index - 1).toByteString(), null);
                if (index == shard.log.size() || random.nextInt(20) == 0) {
                    follower.getMachine().endBatch(index);
                    Path checkpoint = followerDirectory.resolve("checkpoint-" + index);
                    follower.getMachine().writeCheckpoint(checkpoint).join();
                    follower.getMachine().reset();
                    follower.getMachine().installCheckpoint(checkpoint);
                    assertThat(follower.getMachine().getAppliedIndex()).isEqualTo(index);
                }
            }
            for (Family family : Family.values()) {
                assertThat(follower.dumpRows(family)).isEqualTo(shard.dumpRows(family));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void pagesOfChangesAddUpToTheFolderWhileWritesContinue(long seed) {
        Random random = new Random(seed);
        RandomWrites writes = new RandomWrites(random);
        Map<Long, MessageInfo> view = new TreeMap<>();
        long modseq = 1;
        for (int round = 0; round < 12; round++) {
            if (round == 3) {
                // More changes than the history's links are followed for, and than fit a page.
                shard.deliverMany(5000, "INBOX");
            }
            FolderSync sync =
                    FolderSync.newBuilder().setFolderId(INBOX).setModseq(modseq).build();
            FolderChanges changes;
            do {
                for (int i = 0; i < 8; i++) {
                    shard.apply(writes.next(shard, 30));
                }
                FolderSync page = sync;
                changes = shard.readMailbox(mailbox -> ChangeQuery.read(mailbox, page));
                applyChanges(view, changes);
                sync = changes.getNextPage();
            } while (changes.hasNextPage());
            modseq = changes.getStatus().getHighestModseq();

            Map<Long, MessageInfo> expected = new TreeMap<>();
            shard.readMailbox(mailbox -> mailbox.getMessages()
                    .visit(
                            INBOX,
                            1,
                            Folder.MAX_UID,
                            message -> expected.put(
                                            message.uid(),
                                            Responses.toInfo(message)
                                                    .clearShown()
                                                    .build())
                                    == null));
            assertThat(view).isEqualTo(expected);
        }
    }

    private static void applyChanges(Map<Long, MessageInfo> view, FolderChanges changes) {
        changes.getMessagesList()
                .forEach(message -> view.put(
                        (long) message.getUid(),
                        message.toBuilder().clearShown().build()));
        UidSet.fromProto(changes.getVanished()).stream().forEach(view::remove);
        if (changes.hasExisting()) {
            UidSet existing = UidSet.fromProto(changes.getExisting());
            view.keySet().removeIf(uid -> !existing.contains(uid));
        }
    }
}
