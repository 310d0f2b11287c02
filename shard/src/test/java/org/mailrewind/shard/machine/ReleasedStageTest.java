package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.append;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.JUNK;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.kv.Family;

/** The staging commands of release 0.1.0, whose leader may still log them during a rolling upgrade. */
class ReleasedStageTest extends ShardFixture {
    private static final long STAGE_ID = 7;

    @BeforeEach
    void useReleasedLevel() throws IOException {
        startShardAt(FeatureLevel.RELEASE_0_1);
    }

    @Test
    void stageThatIsOpenAtTheUpgradeIsReplaced() {
        stageOneMove();
        shard.featureLevel = FeatureLevel.LATEST;
        shard.write(addFlags(select(JUNK, UidSet.of(1)), "later"));
        Message message = shard.listMessages("Junk").getFirst();

        new FixedDiff(MailboxDiff.newBuilder()
                        .addChanges(describeMove(message, "Trash"))
                        .build())
                .cutOver(shard, 1, 10);

        assertThat(shard.listMessages("Trash")).containsExactly(message.withFolder("Trash"));
        assertThat(shard.readMailbox(IndexChecker::check)).hasSize(2);
    }

    @Test
    void cutoverWaitsForTheUpgrade() {
        shard.deliverMany(10, "Junk");
        assertThat(new ManualCommit(shard, "keep;", 2048).buildPart()).isNull();
        shard.deliverMany(2100, "Junk");
        ManualCommit commit = new ManualCommit(shard, "keep;", 2048);
        assertThat(commit.buildPart()).isNull();

        shard.featureLevel = FeatureLevel.LATEST;
        shard.apply(Command.newBuilder());
        while (!commit.isFinished()) {
            commit.applyPart(commit.buildPart());
        }

        assertThat(shard.getFolder("INBOX").getMessageCount()).isEqualTo(2111);
    }

    /** The twin gets the same writes and no stage, and then the same diff in one command. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void stagedCutoverUnderWritesEqualsAnInlineOne(long seed, @TempDir Path twinDirectory) throws IOException {
        Random random = new Random(seed);
        RandomWrites writes = new RandomWrites(random);
        try (TestShard twin = new TestShard(twinDirectory, 32 << 20)) {
            twin.featureLevel = FeatureLevel.RELEASE_0_1;
            twin.createMailbox(Requests.ADDRESS);
            for (TestShard each : List.of(shard, twin)) {
                each.deliverMany(seed == 1 ? 1500 : 60, "Junk");
                for (int i = 0; i < 10; i++) {
                    each.write(deliver("discarded" + i));
                }
            }
            long emailCount = shard.read(ShardView::getPosition);
            Map<Long, ChangeRecord> changes = new TreeMap<>();
            for (int round = 0; round < 15; round++) {
                MailboxDiff.Builder part = MailboxDiff.newBuilder();
                for (int i = 0; i < emailCount / 8; i++) {
                    part.addChanges(createChange(random.nextLong(1, emailCount + 1), random, writes));
                }
                long withdrawnId =
                        MessageId.of(random.nextLong(1, emailCount + 1), 0).value();
                changes.remove(withdrawnId);
                part.getChangesList().forEach(change -> changes.put(change.getMessageId(), change));
                assertThat(stage(STAGE_ID, part, List.of(withdrawnId))).isTrue();
                for (int i = 0; i < 6; i++) {
                    Command.Builder write = writes.next(twin, 6);
                    assertThat(shard.apply(write)).isEqualTo(twin.apply(write));
                }
            }
            assertThat(shard.readMailbox(IndexChecker::check)).isEqualTo(twin.readMailbox(IndexChecker::check));

            // Like a leader, withdraw the removals of messages that live writes have removed since.
            List<Long> obsoleteIds = changes.values().stream()
                    .filter(change -> !change.hasAfter() && findMessage(change.getMessageId()) == null)
                    .map(ChangeRecord::getMessageId)
                    .toList();
            obsoleteIds.forEach(changes::remove);
            stage(STAGE_ID, MailboxDiff.newBuilder(), obsoleteIds);
            MailboxDiff rest = MailboxDiff.newBuilder()
                    .addFolders(FolderRecord.newBuilder().setName("New"))
                    .build();
            assertThat(publish(STAGE_ID, rest)).isTrue();
            twin.execute(transaction -> transaction.cutOver(
                    MAILBOX, 1, rest.toBuilder().addAllChanges(changes.values()).build(), Requests.createNotice()));

            assertThat(describe(shard, emailCount)).isEqualTo(describe(twin, emailCount));
            assertThat(shard.listHistory()).isEqualTo(twin.listHistory());
            checkWritesDuringFolding(writes);
        }
    }

    private void checkWritesDuringFolding(RandomWrites writes) {
        boolean settled = false;
        while (!settled) {
            for (int i = 0; i < 10; i++) {
                shard.apply(writes.next(shard, 6));
            }
            Map<MessageId, StoredMessage> before = shard.readMailbox(IndexChecker::check);
            settled = (Boolean) shard.apply(Command.newBuilder().setSettleStage(MAILBOX.value()));
            assertThat(shard.readMailbox(IndexChecker::check)).isEqualTo(before);
        }
    }

    @Test
    void discardedStageLeavesNoTraceAndCannotResume() {
        shard.deliverMany(600, "Junk");
        int rowCount = shard.dumpRows(Family.STATE).size();
        MailboxDiff.Builder part = MailboxDiff.newBuilder();
        shard.listMessages("Junk").forEach(message -> part.addChanges(describeMove(message, "INBOX")));
        stage(STAGE_ID, part, List.of());

        assertThat(stage(STAGE_ID + 1, part, List.of())).isFalse();
        shard.settleStage();
        assertThat(shard.dumpRows(Family.STATE))
                .as("only the stage's header remains")
                .hasSize(rowCount + 1);
        stage(STAGE_ID, part, List.of());
        assertThat(publish(STAGE_ID, MailboxDiff.getDefaultInstance())).isFalse();

        assertThat(stage(STAGE_ID + 1, part, List.of())).isTrue();
        assertThat(publish(STAGE_ID + 1, MailboxDiff.getDefaultInstance())).isTrue();
        assertThat(shard.listMessages("INBOX")).hasSize(601);
    }

    @Test
    void stageIsLostWhenLiveWritesReachItsUids() {
        stageOneMove();
        MailboxRequest.Builder request = append("INBOX", "far");
        request.getAppendBuilder().getImportOptionsBuilder().setUid(1_000_000);
        shard.write(request);

        assertThat(publish(STAGE_ID, MailboxDiff.getDefaultInstance())).isFalse();
    }

    @Test
    void stageIsLostWhenAFolderIsCreated() {
        stageOneMove();
        shard.write(createFolder("Work"));

        assertThat(publish(STAGE_ID, MailboxDiff.getDefaultInstance())).isFalse();
    }

    @Test
    void discardMarksTakeEffectAtPublicationUnlessWithdrawn() {
        shard.write(deliver("a"));
        shard.write(deliver("b"));
        stage(STAGE_ID, MailboxDiff.newBuilder().addUndiscardedEmails(1).addUndiscardedEmails(2), List.of());
        shard.execute(transaction -> transaction.stageChanges(
                MAILBOX, 1, STAGE_ID, MailboxDiff.getDefaultInstance(), List.of(), List.of(2L)));
        assertThat(listDiscardMarks()).containsExactly(true, true);

        publish(STAGE_ID, MailboxDiff.getDefaultInstance());
        assertThat(listDiscardMarks()).containsExactly(false, true);
        assertThat(shard.listHistory()
                        .getLast()
                        .getVerb()
                        .getCutover()
                        .getDiff()
                        .getUndiscardedEmailsList())
                .containsExactly(1L);
    }

    private List<Boolean> listDiscardMarks() {
        return shard.readMailbox(
                mailbox -> List.of(mailbox.isDiscarded(new EmailId(1)), mailbox.isDiscarded(new EmailId(2))));
    }

    private void stageOneMove() {
        shard.write(deliver("a"), "Junk");
        stage(
                STAGE_ID,
                MailboxDiff.newBuilder()
                        .addChanges(describeMove(shard.listMessages("Junk").getFirst(), "INBOX")),
                List.of());
    }

    private ChangeRecord createChange(long emailId, Random random, RandomWrites writes) {
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setEmailId(emailId)
                .setMessageId(MessageId.of(emailId, 0).value());
        if (random.nextInt(5) == 0) {
            return change.setKind(ChangeKind.CHANGE_KIND_REMOVED).build();
        }
        change.getAfterBuilder()
                .setFolder(random.nextInt(4) == 0 ? "New" : writes.pickFolder())
                .setFlags(Flags.of(random.nextInt(16)))
                .setClientObserved(random.nextBoolean());
        return change.build();
    }

    /** Returns everything about the mailbox that does not depend on the choice of UIDs and MODSEQs. */
    private static List<Object> describe(TestShard shard, long emailCount) {
        return shard.readMailbox(mailbox -> {
            List<Object> facts = new ArrayList<>();
            for (StoredMessage message : IndexChecker.check(mailbox).values()) {
                facts.add(List.of(
                        mailbox.toMessage(message).toImage().toString(),
                        message.id(),
                        message.shown(),
                        message.forwardedSinceCutover()));
            }
            for (Folder folder : mailbox.getFolders().listAll()) {
                mailbox.getMessages()
                        .visitRedirects(
                                folder.getId(),
                                1,
                                Folder.MAX_UID,
                                redirect ->
                                        facts.add(List.of(redirect.folder(), redirect.uid(), redirect.messageId())));
            }
            for (long id = 1; id <= emailCount; id++) {
                var email = mailbox.getEmails().get(new EmailId(id));
                facts.add(email.usage().messageCount());
                facts.add(String.valueOf(mailbox.getEmails().findSoleMessage(email.messageIdHash())));
            }
            return facts;
        });
    }

    private Message findMessage(long id) {
        return shard.readMailbox(mailbox -> mailbox.getMessage(new MessageId(id)));
    }

    private boolean stage(long stageId, MailboxDiff.Builder part, List<Long> withdrawnIds) {
        return shard.transact(
                transaction -> transaction.stageChanges(MAILBOX, 1, stageId, part.build(), withdrawnIds, List.of()));
    }

    private boolean publish(long stageId, MailboxDiff rest) {
        return shard.transact(transaction -> transaction.publishStage(MAILBOX, stageId, rest, Requests.createNotice()));
    }
}
