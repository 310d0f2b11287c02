package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.CopyStatus.COPY_STATUS_APPLIED;
import static org.mailrewind.client.proto.CopyStatus.COPY_STATUS_BUSY;
import static org.mailrewind.client.proto.CopyStatus.COPY_STATUS_DISCARDED;
import static org.mailrewind.client.proto.CopyStatus.COPY_STATUS_SETTLING;
import static org.mailrewind.client.proto.CopyStatus.COPY_STATUS_STAGED;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.CopyStage;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.PartBuilder;
import org.mailrewind.store.kv.Family;

class StagedCopyTest extends ShardFixture {
    private static final int MESSAGE_COUNT = 1600;
    private static final UidSet SOURCE_UIDS = UidSet.ofRange(1, MESSAGE_COUNT);

    @BeforeEach
    void fillInbox() {
        shard.deliverMany(MESSAGE_COUNT, "INBOX");
    }

    /** An odd seed names some sources by retired UIDs and guards others, and a multiple of 3 copies within one folder. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void resultEqualsUnstagedCopiesAtThePublication(int seed, @TempDir Path directory) throws IOException {
        try (TestShard reference = new TestShard(directory)) {
            reference.deliverMany(MESSAGE_COUNT, "INBOX");
            if (seed % 2 == 1) {
                FixedDiff diff = createMoveToJunk(700);
                for (Message message : shard.listMessages("INBOX").subList(700, 1400)) {
                    Message guarded =
                            message.withGuard(Guard.startAt(message, false).withHome("Archive"));
                    diff.changes()
                            .put(
                                    message.id().value(),
                                    TestShard.describeMove(message, "INBOX").toBuilder()
                                            .setKind(ChangeKind.CHANGE_KIND_FLAGS)
                                            .setAfter(guarded.toImage())
                                            .build());
                }
                diff.cutOver(shard, 1, 2048);
                diff.cutOver(reference, 1, 2048);
            }
            String destination = seed % 3 == 0 ? "INBOX" : "Trash";
            TestCopy copy = startCopy(1, destination);
            copy.request.getCopyBuilder().setSkippedUidCount(10_000);
            // It takes the position that the stage reserves, so that later emails have equal ids.
            reference.write(Requests.subscribe("Sent", false));
            RandomWrites writes = new RandomWrites(new Random(seed));
            while (copy.hasPage()) {
                assertThat(copy.sendPage()).isEqualTo(COPY_STATUS_STAGED);
                for (int index = 0; index < 60; index++) {
                    Command.Builder write = writes.next(shard, 40);
                    shard.apply(write);
                    reference.apply(write);
                }
                assertThat(describeMessages(shard)).isEqualTo(describeMessages(reference));
            }
            UidSet withdrawnUids =
                    UidSet.fromProto(copy.publishStage().getPlaced().getWithdrawnUids());

            int verbCount = reference.listHistory().size();
            List<Integer> expectedSourceUids = copyWithoutStage(reference, destination);
            List<Integer> sourceUids = new ArrayList<>();
            for (int index = 0; index < copy.staged.getUidsCount(); index++) {
                if (!withdrawnUids.contains(copy.staged.getUids(index))) {
                    sourceUids.add(copy.staged.getSourceUids(index));
                }
            }
            assertThat(withdrawnUids).isNotEqualTo(UidSet.EMPTY);
            assertThat(sourceUids).isEqualTo(expectedSourceUids);
            assertThat(describeMessages(shard)).isEqualTo(describeMessages(reference));
            shard.settleStage();
            assertThat(describeMessages(shard)).isEqualTo(describeMessages(reference));
            List<HistoryRecord> history = reference.listHistory();
            assertThat(describeImages(List.of(shard.listHistory().getLast())))
                    .isEqualTo(describeImages(history.subList(verbCount, history.size())));
        }
    }

    @Test
    void stageSurvivesARestartAndARetriedPublicationAppliesOnce() throws IOException {
        TestCopy copy = startCopy(1, "Trash");
        copy.sendPage();
        shard.restart();
        copy.stageRemainingPages();
        MailboxRequest.Builder publication = Requests.start()
                .setPublishCopy(1)
                .setRequestId(RequestId.newBuilder().setClient(7).setSequence(1).setCompletedBelow(1));

        MailboxResponse response = shard.write(publication);

        assertThat(response.getCopyStatus()).isEqualTo(COPY_STATUS_APPLIED);
        assertThat(shard.write(publication)).isEqualTo(response);
        assertThat(shard.listMessages("Trash")).hasSize(MESSAGE_COUNT);
    }

    @Test
    void abandonedStageIsReclaimedAndCannotBePublished() {
        int rowCount = shard.dumpRows(Family.STATE).size();
        TestCopy copy = startCopy(1, "Trash").stageRemainingPages();
        Command.Builder discard = Command.newBuilder().setDiscardAbandonedCopy(MAILBOX.value());
        assertThat(findAbandoned()).isNull();
        assertThat(shard.apply(discard)).isEqualTo(false);
        assertThat(startCopy(2, "Sent").sendPage()).isEqualTo(COPY_STATUS_BUSY);

        shard.timeMs += CopyStage.IDLE_TIMEOUT_MS;
        assertThat(findAbandoned()).isEqualTo(MAILBOX);
        shard.apply(discard);
        shard.settleStage();

        assertThat(findAbandoned()).isNull();
        assertThat(copy.publishStage().getCopyStatus()).isEqualTo(COPY_STATUS_DISCARDED);
        assertThat(shard.dumpRows(Family.STATE))
                .as("only the stage header is new")
                .hasSize(rowCount + 1);
    }

    @Test
    void stagedCutoverDiscardsTheStageAndDelaysTheNext() {
        TestCopy first = startCopy(1, "Trash").stageRemainingPages();
        FixedDiff diff = createMoveToJunk(700);
        PartBuilder builder = new PartBuilder(64, 1);
        do {
            diff.applyNextPart(shard, 1, builder);
        } while (!builder.isStaging());

        assertThat(first.publishStage().getCopyStatus()).isEqualTo(COPY_STATUS_DISCARDED);
        TestCopy second = startCopy(2, "Trash");
        assertThat(second.sendPage()).isEqualTo(COPY_STATUS_BUSY);
        shard.apply(Command.newBuilder().setDiscardAbandonedCopy(MAILBOX.value()));
        assertThat(shard.readMailbox(StoredMailbox::hasOpenStage)).isTrue();
        while (shard.readMailbox(StoredMailbox::hasOpenStage)) {
            diff.applyNextPart(shard, 1, builder);
        }
        assertThat(second.sendPage()).isEqualTo(COPY_STATUS_SETTLING);
        shard.settleStage();
        second.stageRemainingPages().publishStage();

        assertThat(shard.listMessages("Trash")).hasSize(MESSAGE_COUNT);
        assertThat(shard.readMailbox(IndexChecker::check)).hasSize(2 * MESSAGE_COUNT + 1);
    }

    @Test
    void recordExpiresWithItsPublicationAndNotWithItsPages() {
        TestCopy copy = startCopy(1, "Trash").stageRemainingPages();
        shard.write(deliver("between"), "Junk");
        shard.timeMs += 2000;
        copy.publishStage();
        shard.settleStage();
        shard.timeMs += 1000;

        expireHistory(2000);
        assertThat(shard.listHistory())
                .singleElement()
                .matches(record -> record.getVerb().getMessagesCount() == MESSAGE_COUNT);
        int rowCount = shard.dumpRows(Family.STATE).size();

        expireHistory(500);
        assertThat(shard.dumpRows(Family.STATE)).hasSize(rowCount - MESSAGE_COUNT - 1);
        assertThat(shard.read(ShardView::getRetainedBytes)).isZero();
        assertThat(shard.readMailbox(IndexChecker::check)).hasSize(2 * MESSAGE_COUNT + 1);
    }

    private void expireHistory(long windowMs) {
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(10_000).setWindowMs(windowMs)));
        RetentionSweep sweep = new RetentionSweep(windowMs);
        while (!sweep.isDone()) {
            List<ByteString> candidates = shard.read(sweep::findCandidates);
            shard.apply(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder().setWindowMs(windowMs).addAllCandidates(candidates)));
        }
    }

    private MailboxId findAbandoned() {
        return shard.read(view -> CopyStage.findAbandoned(view, shard.timeMs));
    }

    private TestCopy startCopy(long stageId, String destination) {
        return new TestCopy(shard::write, stageId, select(INBOX, SOURCE_UIDS), destination);
    }

    private FixedDiff createMoveToJunk(int messageCount) {
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        shard.listMessages("INBOX").stream()
                .limit(messageCount)
                .forEach(message -> diff.addChanges(TestShard.describeMove(message, "Junk")));
        return new FixedDiff(diff.build());
    }

    private static List<Integer> copyWithoutStage(TestShard shard, String destination) {
        List<Integer> sourceUids = new ArrayList<>();
        for (long uid = 1; uid != 0; ) {
            MailboxResponse response =
                    shard.write(Requests.copy(select(INBOX, SOURCE_UIDS.startingAt(uid)), destination));
            sourceUids.addAll(response.getPlaced().getSourceUidsList());
            uid = response.getResumeUid();
        }
        return sourceUids;
    }

    /** Leaves out the ids, UIDs and MODSEQs, which a stage allocates differently. */
    private static List<String> describeMessages(TestShard shard) {
        return shard.readMailbox(mailbox -> IndexChecker.check(mailbox).values().stream()
                .map(message -> List.of(
                                message.folderId(),
                                message.emailId(),
                                Flags.toNames(message.flags()),
                                message.shown(),
                                mailbox.toMessage(message).toImage())
                        .toString())
                .sorted()
                .toList());
    }

    private static List<String> describeImages(List<HistoryRecord> records) {
        return records.stream()
                .flatMap(record -> record.getImagesList().stream())
                .map(images -> images.toBuilder().clearMessageId().toString())
                .sorted()
                .toList();
    }
}
