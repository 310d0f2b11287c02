package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.machine.Requests;

/** The Sieve tests that read the mailbox, {@code duplicate} and {@code mailboxexists}, across timelines. */
class MailboxTestsReplayTest extends UndoFixture {
    private static final String MESSAGE_ID = "Message-ID: <1@example.org>";
    private static final String DISCARD_DUPLICATES = "if duplicate { discard; }";
    private static final String DISCARD_SPAM = "if header :contains \"Subject\" \"spam\" { discard; stop; } ";
    private static final String REQUIRE_WORK = "if mailboxexists \"Work\" { fileinto \"Work\"; } else { discard; }";

    @Test
    void mailDuringTheCommitSeesTheRepairedFolders() {
        String repaired = "if header :is \"Subject\" \"first\" { fileinto :create \"Work\"; stop; } " + REQUIRE_WORK;
        deliverEmail("first");

        commitWithRacingDelivery(repaired, "second");

        assertThat(listMessages()).containsExactly("Work: first", "Work: second");
    }

    @Test
    void mailDuringTheCommitSeesTheRepairedIds() {
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail("spam", MESSAGE_ID);

        commitWithRacingDelivery(DISCARD_SPAM + DISCARD_DUPLICATES, "good", MESSAGE_ID);

        assertThat(listMessages()).containsExactly("INBOX: good");
    }

    /** The larger count needs a staged cutover. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void cutoverRemovesIdsThatOnlyTheOldTimelineTracked(int emailCount) {
        activateFilter(DISCARD_DUPLICATES);
        deliverEmails("spam", emailCount);
        runUndo(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES));

        deliverEmails("good", emailCount);
        deliverEmails("late", emailCount);

        assertThat(listMessages()).hasSize(emailCount).allMatch(message -> message.contains("good"));
        assertThat(runUndo(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES))
                        .getChanges())
                .isZero();
    }

    @Test
    void cutoverAddsIdsThatOnlyTheRepairedTimelineTrackedAndARevertRemovesThem() {
        activateFilter(DISCARD_SPAM + DISCARD_DUPLICATES);
        deliverEmails("spam", 2);
        runUndo(createFilterRepair(DISCARD_DUPLICATES));

        deliverEmails("second", 1);
        assertThat(listMessages()).containsExactly("INBOX: spam 0", "INBOX: spam 1");

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        deliverEmails("third", 2);
        assertThat(listMessages()).containsExactly("INBOX: second 0", "INBOX: third 1");
    }

    @Test
    void filterTestDoesNotTakeARepairedEmailForItsOwnDuplicate() {
        call(Requests.createFolder("Work"));
        deliverEmails("letter", 2);
        runUndo(createFilterRepair(DISCARD_DUPLICATES));

        ControlResponse response = call(ControlRequest.newBuilder()
                .setTestFilter(TestFilter.newBuilder().setSource(EXTENSIONS + DISCARD_DUPLICATES)));

        assertThat(response.getVerdictChangesList())
                .map(VerdictChange::getNewFolder)
                .containsExactly("INBOX");
    }

    @Test
    void filterTestSeesAnOriginalThatAnUndoRestoredBeforeItsRange() {
        activateFilter(DISCARD_SPAM);
        deliverEmail("spam", MESSAGE_ID);
        Point since = createSnapshot();
        deliverEmail("unrelated");
        runUndo(createFilterRepair(DISCARD_DUPLICATES));
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail("second", MESSAGE_ID);

        ControlResponse response = call(ControlRequest.newBuilder()
                .setTestFilter(TestFilter.newBuilder().setSince(since).setSource(EXTENSIONS + DISCARD_DUPLICATES)));

        assertThat(response.getVerdictChangesList())
                .hasSize(2)
                .allMatch(change -> change.getOldFolder().equals(change.getNewFolder()));
    }

    @ParameterizedTest
    @CsvSource({"keep;, INBOX: spam", "discard;, INBOX: second"})
    void duplicateOfARestoredOriginalReturnsOnlyIfThatIsDiscarded(String commands, String expectedMessage) {
        activateFilter(DISCARD_SPAM);
        deliverEmail("spam", MESSAGE_ID);
        runUndo(createFilterRepair(DISCARD_DUPLICATES));
        activateFilter(DISCARD_DUPLICATES);
        Point until = createSnapshot();
        deliverEmail("second", MESSAGE_ID);

        runUndo(createFilterRepair(commands).setUntil(until));

        assertThat(listMessages()).containsExactly(expectedMessage);
    }

    @Test
    void undoThatStartsInsideAVersion2RangeSeesThatRepairsIds() {
        featureLevel = FeatureLevel.RELEASE_0_2;
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail("spam", MESSAGE_ID);
        Point between = createSnapshot();
        deliverEmail("good", MESSAGE_ID);
        runUndoAcrossUpgrade(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES));

        runUndo(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES).setSince(between));

        assertThat(listMessages()).containsExactly("INBOX: good");
    }

    @Test
    void duplicateInAVersion2RangeReturnsIfALaterUndoDiscardsItsOriginal() {
        featureLevel = FeatureLevel.RELEASE_0_2;
        deliverEmail("spam", MESSAGE_ID);
        Point between = createSnapshot();
        deliverEmail("good", MESSAGE_ID);
        runUndoAcrossUpgrade(createFilterRepair(DISCARD_DUPLICATES));

        runUndo(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES).setUntil(between));

        assertThat(listMessages()).containsExactly("INBOX: good");
    }

    @Test
    void unrelatedUndoKeepsTheTrackedIds() {
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail("first", MESSAGE_ID);
        runUndo(Repair.newBuilder());

        deliverEmail("second", MESSAGE_ID);

        assertThat(listMessages()).containsExactly("INBOX: first");
    }

    @ParameterizedTest
    @EnumSource(names = {"RELEASE_0_2", "RELEASE_0_3"})
    void boundedUndoLeavesALaterDuplicateDiscarded(FeatureLevel firstLevel) {
        featureLevel = firstLevel;
        deliverEmail("first", MESSAGE_ID);
        Point between = createSnapshot();
        deliverEmail("second", MESSAGE_ID);
        runUndoAcrossUpgrade(createFilterRepair(DISCARD_DUPLICATES));

        runUndo(createFilterRepair(DISCARD_DUPLICATES).setUntil(between));

        assertThat(listMessages()).containsExactly("INBOX: first");
    }

    @ParameterizedTest
    @EnumSource(names = {"RELEASE_0_2", "RELEASE_0_3"})
    void boundedUndoLeavesLaterMailRestored(FeatureLevel firstLevel) {
        featureLevel = firstLevel;
        String repaired = "if header :is \"Subject\" \"second\" { " + DISCARD_DUPLICATES + " }";
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail("first", MESSAGE_ID);
        Point between = createSnapshot();
        deliverEmail("second", MESSAGE_ID);
        runUndoAcrossUpgrade(createFilterRepair(repaired));

        runUndo(createFilterRepair(repaired).setUntil(between));

        assertThat(listMessages()).containsExactly("INBOX: first", "INBOX: second");
    }

    @ParameterizedTest
    @CsvSource({"spam, INBOX: good", "letter, INBOX: letter"})
    void duplicateAfterTheRangeReturnsOnlyIfItsOriginalIsDiscarded(String firstSubject, String expectedMessage) {
        activateFilter(DISCARD_DUPLICATES);
        deliverEmail(firstSubject, MESSAGE_ID);
        Point between = createSnapshot();
        deliverEmail("good", MESSAGE_ID);

        runUndo(createFilterRepair(DISCARD_SPAM).setUntil(between));

        assertThat(listMessages()).containsExactly(expectedMessage);
    }

    @Test
    void rangeThatStartsWithARepeatSeesTheIdsBeforeIt() {
        activateFilter(DISCARD_SPAM + DISCARD_DUPLICATES);
        deliverEmail("spam");
        deliverEmail("first", MESSAGE_ID);
        Point since = createSnapshot();
        deliverEmail("spam");
        deliverEmail("second", MESSAGE_ID);

        runUndo(createFilterRepair(DISCARD_SPAM + DISCARD_DUPLICATES).setSince(since));

        assertThat(listMessages()).containsExactly("INBOX: first");
    }

    @Test
    void cancelledFolderDeletionRestoresTheMailThatWasDiscardedForIt() {
        activateFilter(REQUIRE_WORK);
        call(Requests.createFolder("Work"));
        call(Requests.deleteFolder("Work").setClientAddress("192.0.2.66"));
        deliverEmail("invoice");

        runUndo(Repair.newBuilder().addCancelledClients("192.0.2.66"));

        assertThat(listMessages()).containsExactly("Work: invoice");
    }

    @Test
    void cancelledFolderCreationDiscardsNoMail() {
        activateFilter(REQUIRE_WORK);
        call(Requests.createFolder("Work").setClientAddress("192.0.2.66"));
        deliverEmail("invoice");

        runUndo(Repair.newBuilder().addCancelledClients("192.0.2.66"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void concurrentDuplicatesAreStoredOnce() {
        activateFilter(DISCARD_DUPLICATES);

        List<CompletableFuture<MailboxResponse>> responses = IntStream.range(0, 200)
                .mapToObj(index -> {
                    MailboxRequest.Builder request = Requests.deliver("copy " + index);
                    request.getDeliverBuilder().setContent(createContent("copy", "Message-ID: <" + index / 4 + "@x>"));
                    return shard.call(request.build());
                })
                .toList();
        responses.forEach(CompletableFuture::join);

        assertThat(listMessages()).hasSize(50);
    }

    private void deliverEmails(String subject, int count) {
        for (int index = 0; index < count; index++) {
            deliverEmail(subject + " " + index, "Message-ID: <" + index + "@example.org>");
        }
    }

    /** The email arrives after the commit has activated the repair's filter, and before the mailbox's cutover. */
    private void commitWithRacingDelivery(String commands, String subject, String... fields) {
        replayUndo(createFilterRepair(commands));
        assignFilterVersion(commands);
        engine.racingWrites.add(() -> deliverEmail(subject, fields));
        runStep(UndoStep.UNDO_STEP_COMMIT);
        assertThat(engine.racingWrites).isEmpty();
        verifyUndo();
    }
}
