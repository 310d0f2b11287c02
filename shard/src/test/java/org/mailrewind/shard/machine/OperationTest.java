package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.shard.query.PurgeQuery;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.EncodedPart;
import org.mailrewind.store.cutover.PartBuilder;

/** Operators' commands that are repeated or delayed, and the age by which a purge selects messages. */
class OperationTest extends ShardFixture {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private long lastOperationId;

    @Test
    void repeatedPurgeKeepsWhatArrivedAfterItsStart() {
        shard.deliverMany(1, "INBOX");
        shard.deliverMany(3, "Junk");
        PurgeRequest purge = startPurge("Junk", Long.MAX_VALUE);
        assertThat(runPurge(purge)).isEqualTo(3);

        shard.deliverMany(1, "Junk");
        shard.write(Requests.copy(select(INBOX, UidSet.ALL), "Junk"));
        shard.write(Requests.move(select(INBOX, UidSet.ALL), "Junk"));
        shard.apply(Command.newBuilder().setStartPurge(purge));

        assertThat(runPurge(purge)).isEqualTo(3);
        assertThat(shard.listMessages("Junk")).hasSize(3);
    }

    @ParameterizedTest
    @EnumSource
    void purgeThatReachesTheShardLateKeepsWhatArrivedAfterItWasAccepted(FeatureLevel level) throws IOException {
        reopenShardAt(level);
        shard.deliverMany(2, "Junk");
        PurgeRequest purge = createPurge("Junk", Long.MAX_VALUE);
        shard.timeMs++;
        shard.deliverMany(3, "Junk");

        assertThat(runPurge(purge)).isEqualTo(2);
    }

    @Test
    void finishedPurgeIgnoresItsDelayedCommands() {
        shard.deliverMany(2, "Junk");
        PurgeRequest purge = startPurge("Junk", Long.MAX_VALUE);
        List<PurgeMessages> delayed = selectCommands(purge);
        shard.apply(Command.newBuilder().setFinishOperation(purge.getOperationId()));

        shard.apply(Command.newBuilder().setPurge(delayed.getFirst()));

        assertThat(selectCommands(purge)).isEmpty();
        assertThat(shard.listMessages("Junk")).hasSize(2);
    }

    @Test
    void purgeKeepsAFolderThatGotItsNameLater() {
        shard.deliverMany(2, "Work");
        PurgeRequest purge = startPurge("Old", Long.MAX_VALUE);
        shard.write(Requests.renameFolder("Work", "Old"));

        assertThat(runPurge(purge)).isZero();
        assertThat(runPurge(startPurge("Old", Long.MAX_VALUE))).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void purgeKeepsMessagesWhoseCutoverWasComputedBeforeItAndAppliedAfter(int maxDirectChangeCount) {
        shard.deliverMany(1, "INBOX");
        shard.deliverMany(2, "Junk");
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        shard.listMessages("Junk").forEach(message -> diff.addChanges(TestShard.describeMove(message, "INBOX")));
        FixedDiff source = new FixedDiff(diff.build());
        EncodedPart part = source.buildNextPart(shard, 1, new PartBuilder(maxDirectChangeCount, 1));
        PurgeRequest purge = startPurge("INBOX", Long.MAX_VALUE);
        shard.execute(transaction -> transaction.applyPart(MAILBOX, 1, part.data()));

        assertThat(runPurge(purge)).isEqualTo(1);
        assertThat(shard.listMessages("Junk")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void ageCountsFromTheArrivalInTheFolder(FeatureLevel storingLevel) throws IOException {
        reopenShardAt(storingLevel);
        shard.deliverMany(2, "INBOX");
        shard.deliverMany(1, "Trash");
        shard.timeMs += 40 * DAY_MS;
        shard.write(Requests.move(select(INBOX, UidSet.ALL), "Trash"));
        shard.write(Requests.addFlags(select(TestShard.TRASH, UidSet.ALL), "\\Seen"));
        shard.featureLevel = FeatureLevel.LATEST;

        assertThat(purgeTrashOlderThan(30)).isEqualTo(1);
        shard.timeMs += 30 * DAY_MS;
        assertThat(purgeTrashOlderThan(30)).isEqualTo(2);
    }

    @Test
    void messageOfTheFirstReleaseStaysWhileReclaimedHistoryHidesItsArrival() throws IOException {
        reopenShardAt(FeatureLevel.RELEASE_0_1);
        shard.deliverMany(2, "INBOX");
        shard.timeMs += 40 * DAY_MS;
        shard.write(Requests.move(select(INBOX, UidSet.ALL), "Trash"));
        shard.timeMs += 10 * DAY_MS;
        advanceHorizon();
        shard.featureLevel = FeatureLevel.LATEST;

        assertThat(purgeTrashOlderThan(30)).isZero();
        shard.timeMs += 30 * DAY_MS;
        advanceHorizon();
        assertThat(purgeTrashOlderThan(30)).isEqualTo(2);
    }

    @Test
    void repeatedOperationsLeaveARestoredMailboxAlone() {
        shard.deliverMany(2, "Junk");
        assertThat(deleteMailbox(10).hasFailure()).isFalse();
        assertThat(deleteMailbox(11).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
        PurgeRequest purge = startPurge("Junk", Long.MAX_VALUE);
        shard.execute(transaction -> transaction.cutOver(MAILBOX, 1, MailboxDiff.getDefaultInstance(), null));

        assertThat(deleteMailbox(10).hasFailure()).isFalse();
        assertThat(deleteMailbox(11).hasFailure()).isTrue();
        assertThat(runPurge(purge)).isZero();
        assertThat(shard.readMailbox(StoredMailbox::isDeleted)).isFalse();
    }

    @Test
    void refusedAccountUpdateStaysRefused() {
        ControlRequest.Builder update = ControlRequest.newBuilder()
                .setRequestId(RequestId.newBuilder().setClient(7).setSequence(1))
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress("bob@example.org").setQuotaBytes(1));
        ControlResponse refusal = shard.control(update);
        shard.createMailbox("bob@example.org");

        assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
        assertThat(shard.control(update)).isEqualTo(refusal);
    }

    /** Replaces the fixture's shard, because a shard's level never falls. */
    private void reopenShardAt(FeatureLevel level) throws IOException {
        shard.getMachine().reset();
        shard.featureLevel = level;
        shard.createMailbox(ADDRESS);
    }

    private void advanceHorizon() {
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(100 * DAY_MS).setWindowMs(7 * DAY_MS)));
    }

    private ControlResponse deleteMailbox(long operationId) {
        return shard.control(ControlRequest.newBuilder()
                .setDeleteMailbox(
                        DeleteMailboxRequest.newBuilder().setAddress(ADDRESS).setOperationId(operationId)));
    }

    private long purgeTrashOlderThan(int dayCount) {
        return runPurge(startPurge("Trash", shard.timeMs - dayCount * DAY_MS));
    }

    private PurgeRequest createPurge(String folder, long receivedBeforeMs) {
        return PurgeRequest.newBuilder()
                .setOperationId(++lastOperationId)
                .setFolder(folder)
                .setReceivedBeforeMs(receivedBeforeMs)
                .setAcceptedMs(shard.timeMs)
                .build();
    }

    private PurgeRequest startPurge(String folder, long receivedBeforeMs) {
        PurgeRequest purge = createPurge(folder, receivedBeforeMs);
        shard.apply(Command.newBuilder().setStartPurge(purge));
        return purge;
    }

    private List<PurgeMessages> selectCommands(PurgeRequest purge) {
        return shard.read(view -> PurgeQuery.selectPage(view, purge, ByteString.EMPTY))
                .commands();
    }

    /** Returns the number of messages that all runs of {@code purge} have removed. */
    private long runPurge(PurgeRequest purge) {
        selectCommands(purge)
                .forEach(command -> shard.apply(Command.newBuilder().setPurge(command)));
        return shard.read(view -> view.getOperation(purge.getOperationId())).removedCount();
    }
}
