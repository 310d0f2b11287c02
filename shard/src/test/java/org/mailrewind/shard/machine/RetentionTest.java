package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.expunge;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.START_TIME_MS;
import static org.mailrewind.shard.machine.TestShard.TRASH;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.UidRedirect;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.cutover.PartBuilder;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.ValuePointer;

class RetentionTest extends ShardFixture {
    private static final long WINDOW_MS = Duration.ofHours(2).toMillis();

    @Test
    void timePointsResolveToTheMillisecond() {
        shard.write(deliver("a"), "INBOX");
        shard.timeMs++;
        shard.deliverMany(2, "INBOX");
        shard.timeMs -= 50;
        shard.write(deliver("late"), "INBOX");

        assertThat(LongStream.rangeClosed(0, 2)
                        .map(offset -> resolve(Point.newBuilder().setTimeMs(START_TIME_MS + offset))))
                .containsExactly(0L, 1L, 4L);
    }

    @Test
    void snapshotsAndFilterVersionsResolveToTheirFirstPosition() {
        for (int version : new int[] {3, 3, 2}) {
            shard.deliverMany(1, "INBOX");
            shard.write(createFolder("f" + shard.log.size()));
            shard.control(ControlRequest.newBuilder().setCreateSnapshot("s"));
            shard.control(ControlRequest.newBuilder()
                    .setActivateFilter(FilterScript.newBuilder().setVersion(version)));
        }

        assertThat(resolve(Point.newBuilder().setSnapshot("s"))).isEqualTo(2);
        assertThat(resolve(Point.newBuilder().setFilterVersion(2))).isEqualTo(2);
        assertThatThrownBy(() -> resolve(Point.newBuilder().setFilterVersion(4)))
                .hasMessageContaining("no filter version 4");
    }

    @Test
    void everythingButLiveMailIsReclaimed() {
        shard.write(deliver("kept"), "INBOX");
        shard.write(deliver("discarded"));
        deliverAndExpunge("expunged");
        uploadChunk(ByteString.copyFromUtf8("x"));
        expireAfter(WINDOW_MS + 1);

        assertThat(shard.listHistory()).isEmpty();
        assertThat(shard.dumpRows(Family.HEADERS)).hasSize(1);
        assertThat(shard.dumpRows(Family.BODIES)).hasSize(1);
        assertThat(shard.read(ShardView::getRetainedBytes)).isZero();
        assertThat(readEmail(1)).contains("About kept");
        assertThatThrownBy(() -> resolve(Point.newBuilder().setTimeMs(START_TIME_MS)))
                .hasMessageContaining(Instant.ofEpochMilli(START_TIME_MS + 1).toString());
    }

    @Test
    void attachmentRowsAreReclaimedWithTheirEmailsAndUploads() {
        shard.write(Requests.deliverWithAttachment("kept"), "INBOX");
        shard.write(Requests.deliverWithAttachment("discarded"));
        uploadChunk(Requests.createEmailWithAttachment("abandoned"));
        assertThat(shard.dumpRows(Family.ATTACHMENTS)).hasSize(3);

        expireAfter(WINDOW_MS + 1);

        assertThat(shard.dumpRows(Family.ATTACHMENTS)).hasSize(1);
        assertThat(readEmail(1))
                .isEqualTo(Requests.createEmailWithAttachment("kept").toStringUtf8());
    }

    @Test
    void replacedChunkLeavesNoAttachmentRow() {
        uploadChunk(Requests.createEmailWithAttachment("replaced"));
        uploadChunk(ByteString.copyFromUtf8("x"));

        assertThat(shard.dumpRows(Family.ATTACHMENTS)).isEmpty();
        long sizeBytes = shard.readMailbox(
                mailbox -> mailbox.getEmails().getUploads(false).find(5).sizeBytes());
        assertThat(sizeBytes).isEqualTo(1);
    }

    @Test
    void rowCountLevelsOffUnderSteadyLoad() {
        List<Integer> rowCounts = new ArrayList<>();
        for (int day = 0; day < 14; day++) {
            shard.write(deliver("discarded" + day));
            deliverAndExpunge("expunged" + day);
            expireAfter(Duration.ofDays(1).toMillis());
            int rowCount = 0;
            for (Family family : Family.values()) {
                rowCount += shard.dumpRows(family).size();
            }
            rowCounts.add(rowCount);
        }

        assertThat(rowCounts.subList(9, 14)).containsOnly(rowCounts.get(9));
    }

    @Test
    void oldEmailStaysForAWindowAfterItsLastMessageIsRemoved() {
        shard.write(deliver("a"), "Trash");
        expireAfter(WINDOW_MS + 1);
        shard.write(addFlags(select(TRASH, UidSet.ALL), "\\Deleted"));
        shard.write(expunge(select(TRASH, UidSet.ALL)));

        expireAfter(WINDOW_MS);
        assertThat(readEmail(1)).contains("About a");
        expireAfter(1);
        assertThat(shard.dumpRows(Family.HEADERS)).isEmpty();
    }

    @Test
    void duplicateRecordsOutliveAShortWindow() {
        shard.write(deliver("discarded"));
        deliverAndExpunge("expunged");
        expireAfter(WINDOW_MS + 1);

        assertThat(shard.write(deliver("expunged"), "INBOX").getDelivered().getDuplicate())
                .isTrue();
        assertThat(shard.write(deliver("discarded"), "INBOX").getDelivered().getDuplicate())
                .isFalse();
        assertThat(readEmail(1)).contains("About discarded");
    }

    @Test
    void horizonCrossesAPinnedSpanOnlyWhole() {
        shard.deliverMany(2, "INBOX");
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 1, Long.MAX_VALUE)));
        expireAfter(WINDOW_MS + 1);
        assertThat(shard.listHistory()).hasSize(2);

        shard.deliverMany(1, "INBOX");
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 1, 3)));
        expireAfter(WINDOW_MS);
        assertThat(shard.listHistory()).hasSize(3);
        expireAfter(1);
        assertThat(shard.listHistory()).isEmpty();
    }

    @Test
    void openPinKeepsItsTimeOnAShardWithoutLaterVerbs() {
        shard.deliverMany(1, "INBOX");
        shard.timeMs += 1000;
        long rewindTimeMs = shard.timeMs;
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(0, 1, Long.MAX_VALUE)));

        expireAfter(2 * WINDOW_MS);

        assertThat(resolve(Point.newBuilder().setTimeMs(rewindTimeMs))).isEqualTo(1);
    }

    @Test
    void uidIsForwardedForTheWindowAfterACutoverThatWasStagedEarlier() {
        shard.deliverMany(100, "Trash");
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 0, Long.MAX_VALUE)));
        MailboxDiff.Builder changes = MailboxDiff.newBuilder();
        shard.listMessages("Trash").forEach(message -> changes.addChanges(TestShard.describeMove(message, "Sent")));
        FixedDiff diff = new FixedDiff(changes.build());
        PartBuilder builder = new PartBuilder(0, 1);
        diff.applyNextPart(shard, 1, builder);
        advanceHorizon(WINDOW_MS);
        while (shard.readMailbox(mailbox -> mailbox.getLastCutover() == 0 || mailbox.hasOverlay())) {
            diff.applyNextPart(shard, 1, builder);
        }
        long cutoverPosition = shard.readMailbox(StoredMailbox::getVersion);
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 0, cutoverPosition)));

        expireAfter(WINDOW_MS - 1);
        shard.write(Requests.move(select(TRASH, UidSet.of(1)), "Archive"));
        assertThat(shard.listMessages("Archive")).hasSize(1);

        expireAfter(UidRedirect.MIN_LIFETIME_MS - 2 * WINDOW_MS);
        shard.write(Requests.move(select(TRASH, UidSet.of(2)), "Archive"));
        assertThat(shard.listMessages("Archive")).hasSize(2);

        expireAfter(2);
        shard.write(Requests.move(select(TRASH, UidSet.of(3)), "Archive"));
        assertThat(shard.listMessages("Archive")).hasSize(2);
    }

    @Test
    void followUpIsReplacedForAsLongAsItsUndoForwardsUids() {
        shard.deliverMany(2, "Trash");
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 0, Long.MAX_VALUE)));
        MailboxDiff.Builder changes = MailboxDiff.newBuilder();
        shard.listMessages("Trash").forEach(message -> changes.addChanges(TestShard.describeMove(message, "Sent")));
        new FixedDiff(changes.build()).applyNextPart(shard, 1, new PartBuilder(2, 1));
        shard.write(Requests.addFlags(select(TRASH, UidSet.of(1)), "\\Deleted"));
        int noticeCount = shard.listMessages("INBOX").size();

        expireAfter(2 * WINDOW_MS);
        shard.write(Requests.addFlags(select(TRASH, UidSet.of(2)), "\\Deleted"));

        assertThat(shard.listMessages("INBOX")).hasSize(noticeCount);
        assertThat(countFollowUpRecords()).isEqualTo(2);

        long position = shard.readMailbox(StoredMailbox::getVersion);
        shard.execute(transaction -> transaction.pinHistory(new HistoryPin(1, 0, position)));
        expireAfter(2 * WINDOW_MS);
        assertThat(countFollowUpRecords()).isZero();
    }

    @Test
    void followUpOmitsReclaimedEmails() {
        shard.write(deliver("reclaimed"), "Trash");
        shard.write(deliver("kept"), "Trash");
        MailboxDiff.Builder changes = MailboxDiff.newBuilder();
        shard.listMessages("Trash").forEach(message -> changes.addChanges(TestShard.describeMove(message, "Sent")));
        new FixedDiff(changes.build()).cutOver(shard, 1, 2);
        shard.write(addFlags(select(TRASH, UidSet.of(1, 2)), "\\Deleted"));
        long sentId =
                shard.readMailbox(mailbox -> mailbox.getFolders().get("Sent").getId());
        shard.write(addFlags(select(sentId, UidSet.of(1)), "\\Deleted"));
        shard.write(expunge(select(sentId, UidSet.of(1))));
        expireAfter(WINDOW_MS / 2);
        shard.write(addFlags(select(TRASH, UidSet.of(2)), "\\Deleted"));
        expireAfter(WINDOW_MS / 2 + 1);

        String notice = shard.read(view ->
                        FollowUps.writeNotice(view, Objects.requireNonNull(view.findMailbox(TestShard.MAILBOX)), 1))
                .toStringUtf8();

        assertThat(countFollowUpRecords()).isEqualTo(2);
        assertThat(notice).contains("Messages restored: 1", "\"kept\"");
    }

    private int countFollowUpRecords() {
        return shard.readMailbox(
                mailbox -> mailbox.getFollowUps(1).listRecords().size());
    }

    @Test
    void wallClockJumpReclaimsNothing() {
        shard.write(deliver("discarded"));
        shard.timeMs += Duration.ofDays(365).toMillis();
        expireAfter(1000);

        assertThat(shard.listHistory()).hasSize(1);
        assertThat(readEmail(1)).contains("About discarded");
    }

    @Test
    void candidateThatIsNeededAgainIsKept() {
        shard.write(deliver("a"));
        advanceHorizon(WINDOW_MS + 1);
        List<ByteString> candidates = shard.read(new RetentionSweep(WINDOW_MS)::findCandidates);
        shard.write(deliver("a"), "INBOX");
        reclaim(candidates);

        assertThat(readEmail(1)).contains("About a");
    }

    @Test
    void deletedMailboxReservesItsAddressUntilItIsReclaimed() {
        shard.deliverMany(600, "Work");
        Folder oldFolder = shard.getFolder("Work");
        long oldLoginEpoch = shard.readMailbox(StoredMailbox::getLoginEpoch);
        ControlRequest.Builder delete = ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setOperationId(4));
        shard.control(delete);
        shard.control(delete);
        expireAfter(WINDOW_MS);
        assertThatThrownBy(() -> shard.createMailbox(Requests.ADDRESS)).hasMessageContaining("is deleted");
        assertThat(shard.listHistory()).hasSize(601);

        expireAfter(1);
        assertThat(shard.dumpRows(Family.STATE)).hasSize(1);
        assertThat(shard.dumpRows(Family.BODIES)).isEmpty();
        assertThat(shard.read(ShardView::getRetainedBytes)).isZero();
        assertThat(shard.createMailbox(Requests.ADDRESS)).isEqualTo(1);
        assertThat(shard.read(ShardView::getMailboxCount)).isEqualTo(1);
        assertThat(shard.getFolder("INBOX").getId()).isGreaterThan(oldFolder.getId());
        assertThat(shard.getFolder("INBOX").getUidValidity()).isGreaterThan(oldFolder.getUidValidity());
        assertThat(shard.tryWrite(Requests.createFolder("Work").setLoginEpoch(oldLoginEpoch))
                        .getFailure()
                        .getMessage())
                .contains("since the session logged in");
    }

    @Test
    void sharedUploadIsStoredOnceAndLivesUntilItsLastEmailExpires() {
        String body = "Subject: shared\r\n\r\nText\r\n";
        shard.createMailbox("bea@example.org");
        uploadSharedChunk(7, body);
        uploadSharedChunk(8, "Used by no email");
        deliverShared("bea@example.org", body);
        long emailId = deliverShared(Requests.ADDRESS, body, "Trash").getEmailId();
        assertThat(deliverShared(Requests.ADDRESS, body, "Trash").getDuplicate())
                .isTrue();
        uploadSharedChunk(7, "A late chunk changes nothing");
        assertThat(shard.dumpRows(Family.BODIES)).hasSize(2);

        expireAfter(WINDOW_MS + 1);
        assertThat(shard.dumpRows(Family.HEADERS)).hasSize(1);
        assertThat(shard.dumpRows(Family.BODIES)).hasSize(1);
        shard.write(addFlags(select(TRASH, UidSet.ALL), "\\Deleted"));
        shard.write(expunge(select(TRASH, UidSet.ALL)));
        expireAfter(WINDOW_MS / 2);
        assertThat(readEmail(emailId)).isEqualTo("Delivered-To: " + Requests.ADDRESS + "\r\n" + body);

        expireAfter(WINDOW_MS);
        assertThat(shard.dumpRows(Family.BODIES)).isEmpty();
        assertThat(shard.dumpRows(Family.META)).noneMatch(row -> row.startsWith(Integer.toHexString('u')));
    }

    @Test
    void unusedUploadDoesNotOutlastAShortWindow() {
        long windowMs = Duration.ofMinutes(1).toMillis();
        uploadSharedChunk(8, "Used by no email");

        advanceHorizon(2 * windowMs);
        for (RetentionSweep sweep = new RetentionSweep(windowMs); !sweep.isDone(); ) {
            shard.apply(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder()
                            .setWindowMs(windowMs)
                            .addAllCandidates(shard.read(sweep::findCandidates))));
        }

        assertThat(shard.dumpRows(Family.BODIES)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unpublishedUploadIsDeletedIfAChunkIsLost(boolean isShared) {
        String data = new Random(1).ints(4000).mapToObj(Integer::toHexString).collect(Collectors.joining(" "));
        if (isShared) {
            uploadSharedChunk(7, data);
        } else {
            uploadChunk(ByteString.copyFromUtf8(data));
        }
        ValuePointer pointer;
        try (Snapshot rows = shard.getDatabase().openSnapshot();
                Cursor owners = BodySegmentTable.scanOwners(
                        rows, BodySegmentTable.listSegments(rows).getFirst(), 0)) {
            assertThat(owners.next()).isTrue();
            BodySegmentTable.Owner owner = BodySegmentTable.Owner.decode(owners.getKey(), owners.getValue());
            byte[] value = rows.get(owner.family(), owner.key());
            pointer = new ValuePointer(1, 0, value.length, ValuePointer.computeChecksum(value, 0, value.length));
        }

        shard.apply(
                Command.newBuilder().setReplaceLostValue(LostValues.createCommand(0, pointer, List.of(), List.of())));

        assertThat(shard.dumpRows(Family.BODIES)).isEmpty();
    }

    private void uploadSharedChunk(long uploadId, String data) {
        shard.write(Requests.start()
                .setUploadChunk(UploadChunk.newBuilder()
                        .setUploadId(uploadId)
                        .setShared(true)
                        .setData(ByteString.copyFromUtf8(data))));
    }

    private Delivered deliverShared(String address, String body, String... folders) {
        String prefix = "Delivered-To: " + address + "\r\n";
        EmailContent shared = EmailContent.newBuilder()
                .setUploadId(7)
                .setShared(true)
                .setSizeBytes(body.length())
                .build();
        Command.Builder command = TestShard.prepare(deliver("shared").setAddress(address), folders);
        command.getMailboxBuilder().getEmailBuilder().setHeaderSizeBytes((prefix + body).indexOf("Text"));
        command.getMailboxBuilder()
                .getRequestBuilder()
                .getDeliverBuilder()
                .setContent(EmailUploader.addTraceHeaders(shared, ByteString.copyFromUtf8(prefix)));
        return ((MailboxResponse) shard.apply(command)).getDelivered();
    }

    private void uploadChunk(ByteString data) {
        shard.write(Requests.start()
                .setUploadChunk(UploadChunk.newBuilder().setUploadId(5).setData(data)));
    }

    private void deliverAndExpunge(String subject) {
        shard.write(deliver(subject), "Trash");
        shard.write(addFlags(select(TRASH, UidSet.ALL), "\\Deleted"));
        shard.write(expunge(select(TRASH, UidSet.ALL)));
    }

    private void advanceHorizon(long elapsedMs) {
        shard.timeMs += elapsedMs;
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(elapsedMs).setWindowMs(WINDOW_MS)));
    }

    private void expireAfter(long elapsedMs) {
        advanceHorizon(elapsedMs);
        for (RetentionSweep sweep = new RetentionSweep(WINDOW_MS); !sweep.isDone(); ) {
            reclaim(shard.read(sweep::findCandidates));
        }
    }

    private void reclaim(List<ByteString> candidates) {
        shard.apply(Command.newBuilder()
                .setReclaim(Reclaim.newBuilder().setWindowMs(WINDOW_MS).addAllCandidates(candidates)));
    }

    private long resolve(Point.Builder point) {
        return shard.control(ControlRequest.newBuilder().setResolvePoint(point)).getPosition();
    }

    private String readEmail(long emailId) {
        return shard.readMailbox(mailbox -> mailbox.getEmails()
                .readWhole(new EmailId(emailId), Verification.REQUIRED)
                .toStringUtf8());
    }
}
