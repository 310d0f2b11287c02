package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RecordGap;
import org.mailrewind.shard.query.ChangeQuery;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMailbox;

/** After a possible loss of entries, a shard gives out no identifier that those entries can have used. */
class HistoryGapTest extends ShardFixture {
    private static final long RESUMED_TERM = Epochs.SKIPPED_TERMS_AT_RESUME + 1;
    private static final long RECOVERED_TERM = Epochs.createFirstTerm(RESUMED_TERM);
    private static final long LOST_VERB_COUNT = 50_000;

    @Test
    void renewalGivesEachFolderANewStableUidValidity() throws IOException {
        shard.write(Requests.createFolder("Work"));
        shard.deliverMany(2, "INBOX");
        long highestValue = shard.getFolder("Work").getUidValidity();
        long loginEpoch = shard.readMailbox(StoredMailbox::getLoginEpoch);

        assertThat(recordGap(RECOVERED_TERM, true)).isTrue();
        List<Long> renewed = listUidValidities();
        assertThat(renewed).doesNotHaveDuplicates().allMatch(value -> value > highestValue + LOST_VERB_COUNT);
        assertThat(shard.readMailbox(StoredMailbox::getLoginEpoch)).isGreaterThan(loginEpoch + LOST_VERB_COUNT);

        assertThat(recordGap(RECOVERED_TERM + 1, true)).isFalse();
        shard.deliverMany(1, "Junk");
        shard.write(Requests.createFolder("Later"));
        shard.restart();
        assertThat(listUidValidities())
                .startsWith(renewed.toArray(Long[]::new))
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(shard.listMessages("Junk").getFirst().emailId().value()).isGreaterThan(LOST_VERB_COUNT);

        recordGap(Epochs.createFirstTerm(RECOVERED_TERM), true);
        assertThat(listUidValidities()).allMatch(value -> value > renewed.getLast() + 1);
    }

    @Test
    void resumeSkipsUidsAndResynchronizesOnlyTheClientsThatSawLostEntries() {
        shard.deliverMany(3, "INBOX");
        Folder before = shard.getFolder("INBOX");
        recordGap(RESUMED_TERM, false);
        shard.write(Requests.addFlags(select(INBOX, UidSet.of(1)), "$Work"));

        Folder after = shard.getFolder("INBOX");
        assertThat(after.getUidValidity()).isEqualTo(before.getUidValidity());
        shard.write(Requests.createFolder("Work"));
        assertThat(after.isIdAmbiguous()).isFalse();
        assertThat(shard.getFolder("Work").isIdAmbiguous()).isTrue();
        assertThat(after.getUidNext()).isGreaterThan(LOST_VERB_COUNT);
        assertThat(shard.getFolder("Trash").getUidNext()).isGreaterThan(LOST_VERB_COUNT);
        assertThat(readChanges(before.getHighestModseq()).getMessagesCount()).isOne();
        FolderChanges changes = readChanges(before.getHighestModseq() + LOST_VERB_COUNT);
        assertThat(changes.getMessagesCount()).isEqualTo(3);
        assertThat(UidSet.fromProto(changes.getExisting())).isEqualTo(UidSet.ofRange(1, 3));
    }

    @Test
    void clientThatSawLostEntriesIsResynchronizedAfterASecondResume() throws IOException {
        shard.deliverMany(3, "INBOX");
        long lostModseq = shard.getFolder("INBOX").getHighestModseq() + 1;
        recordGap(RESUMED_TERM, false);
        shard.deliverMany(1, "INBOX");
        long sharedModseq = shard.getFolder("INBOX").getHighestModseq();

        assertThat(recordGap(2 * RESUMED_TERM, false)).isTrue();
        shard.deliverMany(1, "INBOX");
        shard.restart();

        assertThat(readChanges(lostModseq).getMessagesCount()).isEqualTo(5);
        assertThat(readChanges(sharedModseq).getMessagesCount()).isOne();
    }

    @Test
    void restoreOfALostFolderDoesNotTakeOverItsUidValidity() {
        recordGap(RECOVERED_TERM, true);
        MailboxRequest.Builder request = Requests.createFolder("Work");
        request.getCreateFolderBuilder().setImportUidValidity(1234).setImportUidNext(5);
        shard.write(request);
        assertThat(shard.getFolder("Work").getUidValidity()).isNotEqualTo(1234);
    }

    @Test
    void skippedPositionsCountAsNoVerbsAndGetNoReplaySegments() throws IOException {
        shard.deliverMany(3, "INBOX");
        recordGap(RESUMED_TERM, false);
        shard.deliverMany(2, "INBOX");
        long verbCount = shard.read(view -> view.countVerbsAfter(1));
        long position = shard.read(view -> view.findPositionBeforeLastVerbs(4));
        assertThat(verbCount).isEqualTo(4);
        assertThat(position).isOne();
        shard.updateSegments(1 << 20);
        assertThat(shard.listSegmentFiles()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"600000, true", "0, false"})
    void gapWithAClockThatIsBehindFollowsTheFiltersUpToItsCatchUp(long lagMs, boolean expectedLost) throws IOException {
        long acceptedMs = shard.timeMs + 60_000;
        shard.timeMs -= lagMs;
        recordGap(RESUMED_TERM, false);
        shard.restart();
        shard.timeMs = acceptedMs + 60_000;

        shard.control(ControlRequest.newBuilder()
                .setCatchUp(CatchUp.newBuilder()
                        .setActiveFilter(FilterScript.newBuilder()
                                .setVersion(1)
                                .setSource("keep;")
                                .setAcceptedMs(acceptedMs))));

        List<Boolean> areLost = shard.read(view -> LongStream.of(1, 2)
                .mapToObj(version ->
                        view.findFirstGapAfterFilter(version, acceptedMs, 0).isPresent())
                .toList());
        assertThat(areLost).containsExactly(expectedLost, false);
    }

    @Test
    void pendingSnapshotGetsTheEndOfALaterGapOrThePositionOfItsTime() {
        long beforeGapMs = shard.timeMs;
        shard.timeMs += 60_000;
        recordGap(RESUMED_TERM, false);
        long gapEndPosition = shard.read(view -> view.getLastGapEndPosition());
        shard.deliverMany(2, "INBOX");
        long expectedPosition = shard.read(view -> view.getPosition());
        long afterGapMs = shard.timeMs + 60_000;
        shard.timeMs += 120_000;
        shard.deliverMany(1, "INBOX");

        shard.control(ControlRequest.newBuilder()
                .setCatchUp(CatchUp.newBuilder()
                        .putSnapshotTimesMs("lost", beforeGapMs)
                        .putSnapshotTimesMs("later", afterGapMs)
                        .addAllPendingSnapshots(List.of("lost", "later"))));

        Map<String, Long> positions = shard.read(view -> view.listSnapshotPositions());
        assertThat(positions).isEqualTo(Map.of("lost", gapEndPosition, "later", expectedPosition));
    }

    @Test
    void timeCorrectionLowersTheTimeOfAGapButNoUidValidity() throws IOException {
        long correctTimeMs = shard.timeMs + 1;
        shard.timeMs += 3_600_000;
        recordGap(RECOVERED_TERM, true);
        List<Long> expected = listUidValidities();

        shard.timeMs = correctTimeMs;
        shard.apply(Command.newBuilder().setCorrectTimeMs(correctTimeMs));
        shard.restart();

        long gapTimeMs = shard.read(view -> view.listGaps().getFirst().timeMs());
        assertThat(gapTimeMs).isEqualTo(correctTimeMs);
        assertThat(listUidValidities()).isEqualTo(expected);
    }

    private boolean recordGap(long term, boolean renewsUidValidity) {
        return (boolean) shard.apply(Command.newBuilder()
                .setRecordGap(RecordGap.newBuilder().setTerm(term).setRenewsUidValidity(renewsUidValidity)));
    }

    private List<Long> listUidValidities() {
        return shard.readMailbox(mailbox -> mailbox.getFolders().listAll().stream()
                .map(Folder::getUidValidity)
                .toList());
    }

    private FolderChanges readChanges(long modseq) {
        return shard.readMailbox(mailbox -> ChangeQuery.read(
                mailbox,
                FolderSync.newBuilder().setFolderId(INBOX).setModseq(modseq).build()));
    }
}
