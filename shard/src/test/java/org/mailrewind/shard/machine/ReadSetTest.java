package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.fetch;
import static org.mailrewind.shard.machine.TestShard.JUNK;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ClaimRecent;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.store.kv.Family;

/** A read set must never change what a cutover writes, however stale it is. */
class ReadSetTest {
    /** What happens between the prefetch and the cutover. */
    enum Interleaving {
        NOTHING,
        COMMITTED_WRITES,
        UNCOMMITTED_WRITES,
        WRITES_AND_RESTART
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void cutoverWritesTheSameRowsWithAndWithoutReadSet(Interleaving interleaving) throws IOException {
        assertThat(runCutover(interleaving, true)).isEqualTo(runCutover(interleaving, false));
    }

    /** Offers the rows of a replica that differs, which is the only way to observe that they are used. */
    @Test
    void currentReadSetReplacesReadsUntilTheCommit() throws IOException {
        try (TestShard source = new TestShard(directory.resolve("source"));
                TestShard target = new TestShard(directory.resolve("target"))) {
            source.write(deliver("first"), "Junk");
            ByteString readSet =
                    source.readMailbox(mailbox -> mailbox.prefetchCutover(MailboxDiff.getDefaultInstance()));

            long countWithReadSet = target.transact(transaction -> {
                transaction.offerReadSet(readSet);
                return transaction.getReader().findMailbox(MAILBOX).getMessageCount();
            });
            long countAfterCommit = target.transact(
                    transaction -> transaction.getReader().findMailbox(MAILBOX).getMessageCount());

            assertThat(countWithReadSet).isEqualTo(1);
            assertThat(countAfterCommit).isZero();
        }
    }

    private List<String> runCutover(Interleaving interleaving, boolean offersReadSet) throws IOException {
        try (TestShard shard = new TestShard(directory.resolve(Boolean.toString(offersReadSet)))) {
            shard.deliverMany(3, "Junk");
            MailboxDiff diff = MailboxDiff.newBuilder()
                    .addChanges(describeMove(shard.listMessages("Junk").getFirst(), "INBOX"))
                    .build();
            ByteString readSet =
                    offersReadSet ? shard.readMailbox(mailbox -> mailbox.prefetchCutover(diff)) : ByteString.EMPTY;
            // ClaimRecent changes a folder's row without changing the mailbox's version.
            List<Command> writes = List.of(
                    TestShard.prepare(fetch(JUNK, UidSet.of(1), ShownLevel.SHOWN_LEVEL_BODY))
                            .build(),
                    TestShard.prepare(Requests.start()
                                    .setClaimRecent(ClaimRecent.newBuilder()
                                            .setFolderId(JUNK)
                                            .setUidNext(3)))
                            .build());
            switch (interleaving) {
                case NOTHING -> {}
                case COMMITTED_WRITES -> shard.applyAll(writes);
                case UNCOMMITTED_WRITES -> {
                    Entry entry = Entry.newBuilder().addAllCommands(writes).build();
                    shard.getMachine().apply(shard.getMachine().getAppliedIndex() + 1, entry.toByteString(), null);
                }
                case WRITES_AND_RESTART -> {
                    shard.applyAll(writes);
                    shard.restart();
                }
            }
            shard.execute(transaction -> {
                transaction.offerReadSet(readSet);
                transaction.cutOver(MAILBOX, 1, diff, Requests.createNotice());
            });
            assertThat(shard.readMailbox(IndexChecker::check)).hasSize(4);
            return shard.dumpRows(Family.STATE);
        }
    }
}
