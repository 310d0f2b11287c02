package org.mailrewind.faulttests.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Notice;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.history.Search;
import org.mailrewind.faulttests.history.SettingAccess;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/** Each promise's check fires on a minimal bad record, and stays silent on the nearest good one. Times are in ms. */
class CheckerTest {
    private static final String SUBJECT = "delivered1";

    private final MailboxHistory mailbox = new MailboxHistory("ann@example.com");
    private final List<Interval> forcedRecoveries = new ArrayList<>();
    private final List<UndoHistory> undos = new ArrayList<>();

    @Test
    void acknowledgedDeliveryMustSurvive() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        mailbox.listings().add(new Listing("INBOX", "frontend1", toInterval(20, 21), 1, 0, true, List.of()));
        assertThat(listBrokenPromises()).containsExactly(Promise.DELIVERED_EXACTLY_ONCE);
    }

    @Test
    void acknowledgedFlagMustSurvive() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "red", 10, Outcome.ACKNOWLEDGED);
        mailbox.listings()
                .add(new Listing("INBOX", "frontend1", toInterval(20, 21), 1, 0, true, List.of(toMessage(1, "gen2"))));
        assertThat(listBrokenPromises()).containsExactly(Promise.ACKNOWLEDGED_VERB_SURVIVES);
    }

    @Test
    void deliveryAndCopyMustNotRepeat() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.COPY, "Drafts", 10, Outcome.UNKNOWN);
        addListing("INBOX", 20, toMessage(1, "gen2"), toMessage(2, "gen2"));
        addListing("Drafts", 30, toMessage(1, "gen2"), toMessage(2, "gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.DELIVERED_EXACTLY_ONCE, Promise.VERB_APPLIES_ONCE);
    }

    @Test
    void unknownWriteMayApplyLateButNotRevert() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "red", 10, Outcome.UNKNOWN);
        addListing("INBOX", 20, toMessage(1, "gen2"));
        addListing("INBOX", 30, toMessage(1, "gen2", "red"));
        addListing("INBOX", 31, toMessage(1, "gen2"));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 40, toMessage(1, "gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.READS_ARE_NEVER_STALE);
    }

    @Test
    void refusedDeliveryMustNotAppear() {
        addDelivery(EmailKind.STABLE, Outcome.REFUSED);
        addListing("INBOX", 10);
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 20, toMessage(1, "gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.REFUSED_WRITE_HAS_NO_EFFECT);
    }

    @Test
    void laterWriteMustNotApplyWithoutEarlierWrite() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "red", 10, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "green", 20, Outcome.ACKNOWLEDGED);
        addListing("INBOX", 30, toMessage(1, "gen2", "green"));
        assertThat(listBrokenPromises()).containsExactly(Promise.VERBS_KEEP_THEIR_ORDER);
    }

    @Test
    void noticeEndsTheOldTimelineWhileTheCommitStillRuns() {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addUndo(toInterval(10, 90));
        addListing("INBOX", 20, toMessage(1, "gen2"));
        addListing("INBOX", 30, toNotice(2));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("Junk", 40);
        assertThat(listBrokenPromises()).containsExactly(Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void misfiledMailThatWasDeletedThroughAnotherFolderMustReturnUnread() {
        moveOutOfJunk();
        addWrite(Write.Verb.ADD_FLAG, "\\Seen", 40, Outcome.ACKNOWLEDGED);
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        writes.add(writes.removeLast().withTargetCount(2));
        addDeletion(50);
        addUndo(70, new Repair(Repair.Kind.FULL));
        assertThat(listBrokenPromisesWith("INBOX", 90, toNotice(2), toMessage(3, "gen4")))
                .isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 90, toNotice(2), toMessage(3, "gen4", "\\Seen")))
                .isNotEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 90, toNotice(2))).isNotEmpty();
    }

    @Test
    void deletionAfterACopyMustHold() {
        moveOutOfJunk();
        addWrite(Write.Verb.COPY, "Drafts", 40, Outcome.ACKNOWLEDGED);
        addDeletion(60);
        addUndo(70, new Repair(Repair.Kind.FULL));
        assertThat(listBrokenPromisesWith("INBOX", 90, toNotice(2))).isSubsetOf(Promise.ONE_NOTICE_PER_UNDO);
        assertThat(listBrokenPromisesWith("INBOX", 90, toNotice(2), toMessage(3, "gen4")))
                .contains(Promise.READS_ARE_NEVER_STALE);
    }

    @ParameterizedTest
    @CsvSource({"EXPUNGE", "DELETE_FOLDER"})
    void removalAfterARepairingCutoverMustReturnMailUntilARevert(Write.Verb removal) {
        moveOutOfJunk();
        addUndo(40, new Repair(Repair.Kind.FULL));
        if (removal == Write.Verb.EXPUNGE) {
            addDeletion(60);
        } else {
            addWrite(Write.Verb.MOVE, "Old", 55, Outcome.ACKNOWLEDGED);
            addWrite(removal, "", 60, Outcome.ACKNOWLEDGED);
        }
        assertReturn(true, 90, "gen4");
        addUndo(100, new Repair(Repair.Kind.REVERT));
        assertReturn(false, 120, "gen3");
        assertThat(isStateAccepted("Junk", 120, toMessage(3))).isTrue();
        assertThat(isStateAccepted("Junk", 120, toMessage(3, "gen3"))).isFalse();
    }

    @Test
    void removalAfterARevertMustHoldUntilTheNextRepair() {
        moveOutOfJunk();
        addWrite(Write.Verb.ADD_FLAG, "\\Seen", 35, Outcome.ACKNOWLEDGED);
        addUndo(40, new Repair(Repair.Kind.FULL));
        addUndo(60, new Repair(Repair.Kind.REVERT));
        addDeletion(80);
        assertReturn(false, 90, "gen3");
        addUndo(100, new Repair(Repair.Kind.FULL));
        assertThat(isStateAccepted("INBOX", 120)).isFalse();
        assertThat(isStateAccepted("INBOX", 120, toMessage(3, "gen6"))).isTrue();
        assertThat(isStateAccepted("INBOX", 120, toMessage(3, "gen6", "\\Seen")))
                .isFalse();
        assertThat(checkFollowUps("INBOX", 120, toFollowUp(4, "u2"))).containsExactly(Promise.ONE_NOTICE_PER_UNDO);
    }

    @ParameterizedTest
    @ValueSource(ints = {35, 55})
    void removalMustHoldWhileACopyRemains(long copyStart) {
        moveOutOfJunk();
        addWrite(Write.Verb.COPY, "Drafts", copyStart, Outcome.ACKNOWLEDGED);
        addUndo(40, new Repair(Repair.Kind.FULL));
        addDeletion(60);
        assertReturn(false, 90, "gen4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardedMoveMustProtectUnopenedMail(boolean isUnread) {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addWrite(isUnread ? Write.Verb.REMOVE_FLAG : Write.Verb.ADD_FLAG, "\\Seen", 5, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        addUndo(30, new Repair(Repair.Kind.FULL));
        addMoveFromJunk(50);
        addDeletion(60);
        assertReturn(true, 90, isUnread ? new String[] {"gen4"} : new String[] {"gen4", "\\Seen"});
    }

    @ParameterizedTest
    @CsvSource({"35,JUST_FETCHED_ALONE,false", "55,JUST_FETCHED_ALONE,true", "35,NOT_FETCHED_ALONE,true"})
    void forwardedMoveMustProtectReadMailExactlyIfItIsUnopened(
            long seenStart, Write.BodyState bodyState, boolean isReturned) {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        addWrite(Write.Verb.ADD_FLAG, "\\Seen", seenStart, Outcome.ACKNOWLEDGED);
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        writes.add(writes.removeLast().withSource(new Write.Source("Junk", toInterval(25, 27), bodyState)));
        addUndo(40, new Repair(Repair.Kind.FULL));
        addMoveFromJunk(60);
        addDeletion(70);
        assertReturn(isReturned, 90, "gen4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnMustKeepTheSeenFlagFromBeforeTheGuard(boolean precedesRepair) {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "\\Seen", 5, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        addUndo(30, new Repair(Repair.Kind.FULL));
        addUndo(50, new Repair(Repair.Kind.REVERT));
        addUndo(precedesRepair ? 110 : 70, new Repair(Repair.Kind.FULL));
        addMoveFromJunk(90);
        addDeletion(100);
        assertThat(isStateAccepted("INBOX", 130)).isFalse();
        assertThat(isStateAccepted("INBOX", 130, toMessage(3, "gen6", "\\Seen")))
                .isTrue();
        assertThat(isStateAccepted("INBOX", 130, toMessage(3, "gen6"))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"'', false", "Trash, false", "Drafts, true"})
    void onlyAKeptCopyMayPreventAReturn(String copyDestination, boolean hasRemainingCopy) {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        if (!copyDestination.isEmpty()) {
            addWrite(Write.Verb.COPY, copyDestination, 30, Outcome.ACKNOWLEDGED);
            writes.add(writes.removeLast()
                    .withSource(new Write.Source("Junk", toInterval(25, 27), Write.BodyState.NOT_FETCHED_ALONE)));
        }
        addUndo(40, new Repair(Repair.Kind.FULL));
        addUndo(60, new Repair(Repair.Kind.FULL));
        addWrite(Write.Verb.MOVE, "Archive", 80, Outcome.ACKNOWLEDGED);
        writes.add(writes.removeLast()
                .withSource(new Write.Source("Junk", toInterval(75, 77), Write.BodyState.NOT_FETCHED_ALONE)));
        addUndo(90, new Repair(Repair.Kind.FULL));
        addDeletion(110);
        assertThat(isStateAccepted("INBOX", 140)).isEqualTo(hasRemainingCopy);
        assertThat(checkFollowUps("INBOX", 140).isEmpty()).isEqualTo(hasRemainingCopy);
    }

    /** One cutover returns the marked message to INBOX, and the next puts it back into Archive with a new UID. */
    @ParameterizedTest
    @CsvSource({"37, true, false", "65, true, true", "75, false, true"})
    void expungeAfterTwoCutoversMustRemoveOnlyTheCurrentUid(long listingStart, boolean mayStay, boolean mayBeRemoved) {
        moveOutOfJunk();
        addWrite(Write.Verb.ADD_FLAG, "\\Deleted", 34, Outcome.ACKNOWLEDGED);
        addUndo(40, new Repair(Repair.Kind.FULL));
        addUndo(60, new Repair(Repair.Kind.FULL));
        addWrite(Write.Verb.EXPUNGE, "", 80, Outcome.ACKNOWLEDGED);
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        Interval listing = toInterval(listingStart, listingStart + 1);
        writes.add(writes.removeLast()
                .withSource(new Write.Source("Archive", listing, Write.BodyState.NOT_FETCHED_ALONE)));
        assertThat(isStateAccepted("Archive", 90, toMessage(3, "gen5", "\\Deleted")))
                .isEqualTo(mayStay);
        assertThat(isStateAccepted("Archive", 90)).isEqualTo(mayBeRemoved);
    }

    @Test
    void removalOfPossiblyOpenedMailMayHold() {
        moveOutOfJunk();
        addUndo(40, new Repair(Repair.Kind.FULL));
        addFlagInArchive("\\Seen", 55, Write.BodyState.FETCHED_ALONE);
        addDeletion(60);
        assertThat(isStateAccepted("INBOX", 90)).isTrue();
        assertThat(checkFollowUps("INBOX", 90)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveOutOfInboxMustEndTheGuardUnlessItIsForwarded(boolean isForwarded) {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        List.of(10, 30, 60, 100).forEach(start -> addUndo(start, new Repair(Repair.Kind.FULL)));
        addWrite(Write.Verb.MOVE, "Archive", isForwarded ? 75 : 50, Outcome.ACKNOWLEDGED);
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        writes.add(writes.removeLast()
                .withSource(new Write.Source("INBOX", toInterval(45, 47), Write.BodyState.NOT_FETCHED_ALONE)));
        addDeletion(80);
        assertReturn(isForwarded, 120, "gen6");
    }

    @Test
    void returnNeedsExactlyOneFollowUpOfItsUndoInInbox() {
        addReturnAfterCutover();
        assertThat(checkFollowUps("INBOX", 55)).isEmpty();
        assertThat(checkFollowUps("INBOX", 65)).isEmpty();
        assertThat(checkFollowUps("INBOX", 65, toFollowUp(4, "u2"))).isEmpty();
        assertThat(checkFollowUps("INBOX", 90, toFollowUp(4, "u2"))).isEmpty();
        assertThat(List.of(
                        checkFollowUps("INBOX", 90),
                        checkFollowUps("INBOX", 55, toFollowUp(4, "u2")),
                        checkFollowUps("Junk", 90, toFollowUp(4, "u2")),
                        checkFollowUps("INBOX", 90, toFollowUp(4, "u2"), toFollowUp(5, "u1")),
                        checkFollowUps("INBOX", 90, toFollowUp(4, "u2"), toFollowUp(5, "u2"))))
                .allSatisfy(promises -> assertThat(promises).contains(Promise.ONE_NOTICE_PER_UNDO));
    }

    @Test
    void onlyAFurtherReturnMayReplaceAFollowUp() {
        addReturnAfterCutover();
        addListing("INBOX", 70, toFollowUp(4, "u2"));
        addListing("INBOX", 90, toFollowUp(5, "u2"));
        assertThat(runChecker(new FollowUpChecker())).containsExactly(Promise.IDENTITY_IS_STABLE);
        List<Write> writes =
                new ArrayList<>(mailbox.emailsBySubject().get(SUBJECT).writes());
        writes.set(writes.size() - 1, new Write(Write.Verb.EXPUNGE, "", toInterval(80, 82), Outcome.ACKNOWLEDGED, ""));
        mailbox.emailsBySubject()
                .put("delivered2", new EmailHistory("delivered2", EmailKind.MISFILED, 7, false, writes));
        addListing("INBOX", 81);
        addListing("INBOX", 81, toFollowUp(4, "u2"), toFollowUp(5, "u2"));
        assertThat(runChecker(new FollowUpChecker())).isEmpty();
    }

    @Test
    void followUpMustListExactlyTheReturnsAsCompensations() {
        addReturnAfterCutover();
        mailbox.followUps().add(new Notice("u2", Map.of(SUBJECT, true)));
        assertThat(listBrokenPromises()).isEmpty();
        for (Map<String, Boolean> records : List.<Map<String, Boolean>>of(
                Map.of(), Map.of(SUBJECT, false), Map.of(SUBJECT, true, "delivered2", true))) {
            mailbox.followUps().clear();
            mailbox.followUps().add(new Notice("u2", records));
            assertThat(listBrokenPromises()).containsExactly(Promise.NOTICE_LISTS_EVERY_CHANGE);
        }
    }

    @ParameterizedTest
    @CsvSource({"FETCHED_ALONE, 50, true", "NOT_FETCHED_ALONE, 2040, false"})
    void markingReadPermitsADeletionOnlyIfItOpensTheMessage(
            Write.BodyState bodyState, long deletionStart, boolean mayDelete) {
        moveOutOfJunk();
        addFlagInArchive("\\Seen", 40, bodyState);
        addFlagInArchive("\\Deleted", deletionStart, bodyState);
        addWrite(Write.Verb.EXPUNGE, "", 2500, Outcome.ACKNOWLEDGED);
        addUndo(3000, new Repair(Repair.Kind.FULL));
        assertThat(listBrokenPromisesWith("INBOX", 4000, toNotice(2)).isEmpty()).isEqualTo(mayDelete);
    }

    @Test
    void returnedMailMustOutlastLaterUndos() {
        moveOutOfJunk();
        addDeletion(50);
        addUndo(70, new Repair(Repair.Kind.FULL));
        assertReturn(true, 90, "gen4");
        addUndo(100, new Repair(Repair.Kind.FULL));
        addUndo(120, new Repair(Repair.Kind.FULL));
        assertReturn(true, 140, "gen6");
    }

    @Test
    void unmarkedMailMustFollowTheRepairWithoutAKeyword() {
        addDelivery(EmailKind.UNMARKED_MISFILED, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        assertThat(listBrokenPromisesWith("INBOX", 5, toMessage(1))).isEmpty();
        assertThat(listBrokenPromisesWith("Junk", 30, toMessage(1))).isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1))).containsExactly(Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void oneFetchMayCrossACutoverOnlyForwards() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addSecondDelivery(0);
        addUndo(toInterval(10, 90));
        addListing("INBOX", 20, toMessage(1, "gen2"), toSecondMessage("gen3"));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 21, toMessage(1, "gen3"), toSecondMessage("gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void abortedUndoMustStayInvisible() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(null);
        addListing("INBOX", 20, toMessage(1, "gen3"));
        assertThat(listBrokenPromises()).containsExactly(Promise.UNCOMMITTED_UNDO_IS_INVISIBLE);
    }

    @Test
    void onlyMailThatWasNeverShownMayBeDiscarded() {
        addDelivery(EmailKind.DISCARDED, Outcome.ACKNOWLEDGED);
        addUndo(toInterval(20, 30));
        addListing("Junk", 40);
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 10, toMessage(1, "gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.SHOWN_MESSAGE_SURVIVES);
    }

    @Test
    void changedMailboxNeedsExactlyOneCompleteNotice() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(toInterval(10, 20));
        addListing("INBOX", 30, toMessage(1, "gen3"), toNotice(2));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 40, toMessage(1, "gen3"), toNotice(2), toNotice(3));
        addListing("INBOX", 50, toMessage(1, "gen3"));
        mailbox.notices().add(new Notice("u1", Map.of()));
        assertThat(listBrokenPromises())
                .containsExactly(
                        Promise.ONE_NOTICE_PER_UNDO, Promise.ONE_NOTICE_PER_UNDO, Promise.NOTICE_LISTS_EVERY_CHANGE);
    }

    @Test
    void identityAndBodyMustBeThoseDelivered() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addListing("INBOX", 10, new Listing.Message(1, "M2", SUBJECT, Set.of("gen2"), 8L, null));
        assertThat(listBrokenPromises()).containsExactly(Promise.IDENTITY_IS_STABLE, Promise.BYTES_ARE_INTACT);
    }

    @ParameterizedTest
    @CsvSource({
        "15, 1, 2, 2, true",
        "20, 1, 1, 2, true",
        "5, 1, 2, 2, false",
        "25, 1, 2, 2, false",
        "15, 2, 1, 1, false",
        "15, 1, 2, 1, false",
        "20, 1, 2, 3, false"
    })
    void uidValidityMayRiseOnceInAForcedRecovery(
            long recoveryMillis, long firstValue, long secondValue, long thirdValue, boolean isValid) {
        forcedRecoveries.add(toInterval(recoveryMillis, recoveryMillis + 1));
        long startMillis = 0;
        for (long uidValidity : List.of(firstValue, secondValue, thirdValue)) {
            startMillis += 10;
            mailbox.listings()
                    .add(new Listing(
                            "INBOX",
                            "frontend1",
                            toInterval(startMillis, startMillis + 1),
                            uidValidity,
                            1,
                            false,
                            List.of()));
        }
        assertThat(listBrokenPromises().contains(Promise.UID_VALIDITY_IS_CONSTANT))
                .isEqualTo(!isValid);
    }

    @Test
    void uidsMustAscendUnderOneValidity() {
        addDelivery(EmailKind.STABLE, Outcome.UNKNOWN);
        mailbox.listings().add(new Listing("INBOX", "frontend1", toInterval(10, 11), 2, 5, false, List.of()));
        addListing("INBOX", 20, toMessage(4, "gen2"));
        assertThat(listBrokenPromises()).containsExactly(Promise.UID_VALIDITY_IS_CONSTANT, Promise.UIDS_ASCEND);
    }

    @Test
    void attemptsMustNotBounceOrFailDuringAnUndo() {
        addUndo(toInterval(10, 20));
        mailbox.attempts().add(new Attempt(true, toInterval(1, 2), Outcome.BOUNCED, "550"));
        mailbox.attempts().add(new Attempt(true, toInterval(11, 2000), Outcome.REFUSED, "451"));
        mailbox.attempts().add(new Attempt(true, toInterval(11, 3000), Outcome.ACKNOWLEDGED, "250"));
        mailbox.attempts().add(new Attempt(false, toInterval(11, 12), Outcome.REFUSED, "NO"));
        assertThat(listBrokenPromises())
                .containsExactly(
                        Promise.REFUSALS_ARE_RETRYABLE, Promise.AVAILABLE_DURING_UNDO, Promise.AVAILABLE_DURING_UNDO);
    }

    @Test
    void renamedFolderMustKeepItsNewNameAndItsMessage() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.CREATE_FOLDER, SUBJECT + "-1", 10, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.MOVE, SUBJECT + "-1", 20, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.RENAME_FOLDER, SUBJECT + "-3", 30, Outcome.ACKNOWLEDGED);
        addFolderList(31, SUBJECT + "-1");
        addFolderList(40, SUBJECT + "-3");
        addListing(SUBJECT + "-3", 40, toMessage(1, "gen2"));
        assertThat(listBrokenPromises()).isEmpty();
        addListing(SUBJECT + "-3", 50);
        addFolderList(50, SUBJECT + "-1");
        addFolderList(60, SUBJECT + "-3", "unknown");
        assertThat(listBrokenPromises())
                .containsExactly(
                        Promise.READS_ARE_NEVER_STALE, Promise.FOLDER_VERB_SURVIVES, Promise.FOLDER_VERB_SURVIVES);
    }

    @Test
    void cancelledPurgeMustHoldUntilTheCommitAndNotAfterIt() {
        addDelivery(EmailKind.TRASHED, Outcome.ACKNOWLEDGED);
        mailbox.emailsBySubject()
                .get(SUBJECT)
                .writes()
                .add(new Write(Write.Verb.PURGE, "", toInterval(3, 4), Outcome.ACKNOWLEDGED, "op1").cancelFrom(3));
        addUndo(toInterval(20, 30));
        addListing("Trash", 10);
        addListing("Trash", 40, toMessage(2));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("Trash", 13, toMessage(2));
        addListing("Trash", 50);
        assertThat(listBrokenPromises())
                .containsExactly(Promise.UNCOMMITTED_UNDO_IS_INVISIBLE, Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void unansweredWriteMustApplyToAllOfItsMessagesOrNone() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addSecondDelivery(0);
        Write write = new Write(Write.Verb.ADD_FLAG, "red", toInterval(10, 12), Outcome.UNKNOWN, "").withTargetCount(2);
        mailbox.emailsBySubject().values().forEach(email -> email.writes().add(write));
        addListing("INBOX", 20, toMessage(1, "gen2"), toSecondMessage("gen2"));
        addListing("INBOX", 30, toMessage(1, "gen2"), toSecondMessage("gen2", "red"));
        assertThat(listBrokenPromises()).isEmpty();
        addListing("INBOX", 40, toMessage(1, "gen2"), toSecondMessage("gen2", "red"));
        assertThat(listBrokenPromises()).containsExactly(Promise.MULTI_MESSAGE_WRITE_IS_ATOMIC);
        Write pagedWrite = write.withTargetCount(Write.MAX_ATOMIC_MESSAGE_COUNT + 1);
        mailbox.emailsBySubject().values().forEach(email -> email.writes().set(1, pagedWrite));
        assertThat(listBrokenPromises()).isEmpty();
    }

    @Test
    void cacheMustHaveEveryChangeFromBeforeItsUpdate() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "red", 10, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.MOVE, "Archive", 30, Outcome.ACKNOWLEDGED);
        addCache(Listing.Source.IDLE, 20, toMessage(1, "gen2", "red"));
        addCache(Listing.Source.QRESYNC, 50);
        assertThat(listBrokenPromises()).isEmpty();
        addCache(Listing.Source.IDLE, 21, toMessage(1, "gen2"));
        addCache(Listing.Source.QRESYNC, 40, toMessage(1, "gen2", "red"));
        assertThat(listBrokenPromises())
                .containsExactly(Promise.CLIENT_CACHE_CONVERGES, Promise.CLIENT_CACHE_CONVERGES);
    }

    @Test
    void scopedUndoMustLeaveOtherMailboxesUnchanged() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.SCOPED, Repair.BEGINNING, Repair.NEVER, Set.of(mailbox.address())));
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1, "gen2"))).isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1, "gen3"), toNotice(2)))
                .containsExactly(Promise.UNDO_STAYS_IN_SCOPE, Promise.ONE_NOTICE_PER_UNDO);
    }

    @Test
    void scopedUndoMustRepairItsMailboxesWithoutActivatingItsFilter() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.SCOPED));
        addSecondDelivery(25);
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1, "gen3"), toNotice(2), toSecondMessage("gen2")))
                .isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1, "gen2"), toNotice(2), toSecondMessage("gen3")))
                .containsExactlyInAnyOrder(Promise.TIMELINE_NEVER_REGRESSES, Promise.UNDO_STAYS_IN_SCOPE);
    }

    @Test
    void rewindToATimeMustRepairExactlyTheLaterMail() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addSecondDelivery(10);
        addUndo(20, new Repair(Repair.Kind.SINCE_TIME, toInterval(5, 6), Repair.NEVER, Set.of()));
        assertThat(listBrokenPromisesWith("INBOX", 40, toMessage(1, "gen2"), toSecondMessage("gen3"), toNotice(6)))
                .isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 40, toMessage(1, "gen3"), toSecondMessage("gen2"), toNotice(6)))
                .containsExactlyInAnyOrder(Promise.UNDO_STAYS_IN_SCOPE, Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void boundedRepairMustLeaveLaterMailUnchanged() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addSecondDelivery(10);
        addUndo(20, new Repair(Repair.Kind.BOUNDED, Repair.BEGINNING, toInterval(5, 6), Set.of()));
        assertThat(listBrokenPromisesWith("INBOX", 40, toMessage(1, "gen3"), toSecondMessage("gen2"), toNotice(6)))
                .isEmpty();
        assertThat(listBrokenPromisesWith("INBOX", 40, toMessage(1, "gen3"), toSecondMessage("gen3"), toNotice(6)))
                .containsExactly(Promise.UNDO_STAYS_IN_SCOPE);
    }

    @Test
    void revertMustRestoreEarlierVerdictsAndKeepLaterOnes() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        addSecondDelivery(25);
        addUndo(30, new Repair(Repair.Kind.REVERT));
        Listing.Message notice = new Listing.Message(6, "M10", "Your mailbox was repaired", Set.of(), null, "u2");
        assertThat(listBrokenPromisesWith(
                        "INBOX", 50, toMessage(1, "gen2"), toNotice(2), toSecondMessage("gen3"), notice))
                .isEmpty();
        for (String keyword : List.of("gen2", "gen3")) {
            assertThat(listBrokenPromisesWith(
                            "INBOX", 50, toMessage(1, keyword), toNotice(2), toSecondMessage(keyword), notice))
                    .containsOnly(Promise.TIMELINE_NEVER_REGRESSES);
        }
    }

    @Test
    void revertMustApplyACancelledPurgeAgain() {
        addDelivery(EmailKind.TRASHED, Outcome.ACKNOWLEDGED);
        mailbox.emailsBySubject()
                .get(SUBJECT)
                .writes()
                .add(new Write(Write.Verb.PURGE, "", toInterval(3, 4), Outcome.ACKNOWLEDGED, "op1").cancelFrom(3));
        addUndo(10, new Repair(Repair.Kind.FULL));
        addUndo(30, new Repair(Repair.Kind.REVERT));
        assertThat(listBrokenPromisesWith("Trash", 50)).isEmpty();
        assertThat(listBrokenPromisesWith("Junk", 50, toMessage(2))).isEmpty();
        assertThat(listBrokenPromisesWith("Junk", 25, toMessage(2)))
                .containsExactly(Promise.UNCOMMITTED_UNDO_IS_INVISIBLE);
        assertThat(listBrokenPromisesWith("Trash", 50, toMessage(2))).containsExactly(Promise.TIMELINE_NEVER_REGRESSES);
    }

    @Test
    void replacedRepairMustStayInvisible() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        String keyword = EmailKind.getGenerationKeyword(3 + EmailKind.REPLACED_FILTER_OFFSET);
        assertThat(listBrokenPromisesWith("INBOX", 30, toMessage(1, keyword), toNotice(2)))
                .containsExactly(Promise.REPLACED_REPAIR_IS_INVISIBLE);
    }

    @Test
    void searchMustFindExactlyTheCurrentMatches() {
        addDelivery(EmailKind.STABLE, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.ADD_FLAG, "red", 10, Outcome.ACKNOWLEDGED);
        mailbox.searches().add(new Search("INBOX", "frontend1", toInterval(11, 13), SUBJECT, "red", 0));
        mailbox.searches().add(new Search("INBOX", "frontend1", toInterval(20, 21), SUBJECT, "red", 1));
        assertThat(listBrokenPromises()).isEmpty();
        mailbox.searches().add(new Search("INBOX", "frontend1", toInterval(20, 21), SUBJECT, "red", 0));
        mailbox.searches().add(new Search("Junk", "frontend1", toInterval(20, 21), SUBJECT, "red", 1));
        assertThat(listBrokenPromises()).containsExactly(Promise.SEARCH_IS_CURRENT, Promise.SEARCH_IS_CURRENT);
    }

    @Test
    void settingMustHaveItsLastAcknowledgedValue() {
        addSettingAccess(true, true, 10, Outcome.ACKNOWLEDGED);
        addSettingAccess(true, false, 20, Outcome.REFUSED);
        addSettingAccess(true, false, 40, Outcome.UNKNOWN);
        addSettingAccess(false, false, 11, Outcome.ACKNOWLEDGED);
        addSettingAccess(false, true, 50, Outcome.ACKNOWLEDGED);
        addSettingAccess(false, false, 60, Outcome.ACKNOWLEDGED);
        assertThat(listBrokenPromises()).isEmpty();
        addSettingAccess(false, false, 30, Outcome.ACKNOWLEDGED);
        assertThat(listBrokenPromises()).containsExactly(Promise.SETTING_SURVIVES);
    }

    private void addSettingAccess(boolean write, boolean value, long start, Outcome outcome) {
        mailbox.settingAccesses()
                .add(new SettingAccess("over quota", write, value, toInterval(start, start + 2), outcome));
    }

    private void addCache(Listing.Source source, long start, Listing.Message... messages) {
        mailbox.listings()
                .add(new Listing(
                        "INBOX", "frontend1", toInterval(start, start + 2), 1, 0, false, List.of(messages), source));
    }

    /** Undo u1 misfiles the email, and the user moves it to Archive at 30 ms. */
    private void moveOutOfJunk() {
        addDelivery(EmailKind.MISFILED, Outcome.ACKNOWLEDGED);
        addUndo(10, new Repair(Repair.Kind.FULL));
        addMoveFromJunk(30);
    }

    /** The UID comes from a listing at 25 ms. */
    private void addMoveFromJunk(long start) {
        Write move = new Write(Write.Verb.MOVE, "Archive", toInterval(start, start + 2), Outcome.ACKNOWLEDGED, "");
        mailbox.emailsBySubject()
                .get(SUBJECT)
                .writes()
                .add(move.withSource(new Write.Source("Junk", toInterval(25, 27), Write.BodyState.NOT_FETCHED_ALONE)));
    }

    /** Undo u2 leaves a guard, which overrides the EXPUNGE at 64 ms. */
    private void addReturnAfterCutover() {
        moveOutOfJunk();
        addUndo(40, new Repair(Repair.Kind.FULL));
        addDeletion(60);
    }

    /** Requires that INBOX is accepted only with the email if {@code isReturned}, and otherwise only without it. */
    private void assertReturn(boolean isReturned, long readStart, String... flags) {
        assertThat(isStateAccepted("INBOX", readStart, toMessage(3, flags))).isEqualTo(isReturned);
        assertThat(isStateAccepted("INBOX", readStart)).isEqualTo(!isReturned);
    }

    private boolean isStateAccepted(String folder, long start, Listing.Message... messages) {
        replaceListings(folder, start, messages);
        return runChecker(new MessageStateChecker()).isEmpty();
    }

    private List<Promise> checkFollowUps(String folder, long start, Listing.Message... messages) {
        replaceListings(folder, start, messages);
        return runChecker(new FollowUpChecker());
    }

    private static Listing.Message toFollowUp(long uid, String undoId) {
        return new Listing.Message(uid, "M10" + uid, "Follow-up", Set.of("$UndoNotice"), null, undoId, true);
    }

    private void addFlagInArchive(String flag, long start, Write.BodyState bodyState) {
        addWrite(Write.Verb.ADD_FLAG, flag, start, Outcome.ACKNOWLEDGED);
        List<Write> writes = mailbox.emailsBySubject().get(SUBJECT).writes();
        writes.add(writes.removeLast().withSource(new Write.Source("Archive", toInterval(35, 37), bodyState)));
    }

    private void addDeletion(long start) {
        addWrite(Write.Verb.ADD_FLAG, "\\Deleted", start, Outcome.ACKNOWLEDGED);
        addWrite(Write.Verb.EXPUNGE, "", start + 4, Outcome.ACKNOWLEDGED);
    }

    private void addSecondDelivery(long start) {
        mailbox.addEmail(
                "delivered2",
                EmailKind.STABLE,
                7,
                new Write(Write.Verb.CREATE, "SMTP", toInterval(start, start + 2), Outcome.ACKNOWLEDGED, ""));
    }

    private static Listing.Message toSecondMessage(String... flags) {
        return new Listing.Message(5, "M2", "delivered2", Set.of(flags), 7L, null);
    }

    private void addFolderList(long start, String... privateFolders) {
        Set<String> names = new HashSet<>(List.of("INBOX", "Junk", "Trash", "Sent", "Drafts", "Archive"));
        names.addAll(List.of(privateFolders));
        mailbox.folderLists().add(new FolderList("frontend1", toInterval(start, start + 2), names));
    }

    private List<Promise> listBrokenPromises() {
        return Stream.concat(Checker.SAFETY.stream(), Stream.of(new AvailabilityChecker()))
                .flatMap(checker -> runChecker(checker).stream())
                .toList();
    }

    private List<Promise> runChecker(Checker checker) {
        List<Promise> promises = new ArrayList<>();
        checker.check(
                mailbox,
                new Timelines(2, undos, forcedRecoveries).restrictTo(mailbox.address()),
                violation -> promises.add(violation.promise()));
        return promises;
    }

    private void addDelivery(EmailKind kind, Outcome outcome) {
        mailbox.addEmail(
                SUBJECT,
                kind,
                7,
                new Write(Write.Verb.CREATE, "SMTP", toInterval(0, 2), outcome, "250 Accepted as M1"));
    }

    private void addWrite(Write.Verb verb, String argument, long start, Outcome outcome) {
        mailbox.emailsBySubject()
                .get(SUBJECT)
                .writes()
                .add(new Write(verb, argument, toInterval(start, start + 2), outcome, ""));
    }

    private void addListing(String folder, long start, Listing.Message... messages) {
        mailbox.listings()
                .add(new Listing(folder, "frontend1", toInterval(start, start + 2), 1, 0, false, List.of(messages)));
    }

    private void addUndo(Interval commit) {
        undos.add(new UndoHistory("u1", 3, toInterval(5, 100), commit, true, new Repair(Repair.Kind.FULL), 4));
    }

    /** Adds the undo after the last one, whose commit lasts 10 ms. */
    private void addUndo(long commitStart, Repair repair) {
        Interval commit = toInterval(commitStart, commitStart + 10);
        undos.add(new UndoHistory("u" + (undos.size() + 1), undos.size() + 3, commit, commit, false, repair, 4));
    }

    private List<Promise> listBrokenPromisesWith(String folder, long start, Listing.Message... messages) {
        replaceListings(folder, start, messages);
        return listBrokenPromises();
    }

    private void replaceListings(String folder, long start, Listing.Message... messages) {
        mailbox.listings().clear();
        addListing(folder, start, messages);
    }

    private static Listing.Message toMessage(long uid, String... flags) {
        return new Listing.Message(uid, "M1", SUBJECT, Set.of(flags), 7L, null);
    }

    private static Listing.Message toNotice(long uid) {
        return new Listing.Message(uid, "M9", "Your mailbox was repaired", Set.of("$UndoNotice"), null, "u1");
    }

    private static Interval toInterval(long startMillis, long endMillis) {
        return new Interval(startMillis * 1_000_000, endMillis * 1_000_000);
    }
}
