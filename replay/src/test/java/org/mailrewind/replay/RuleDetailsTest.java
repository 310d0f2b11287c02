package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.mailrewind.replay.TestVerbs.addFlags;
import static org.mailrewind.replay.TestVerbs.append;
import static org.mailrewind.replay.TestVerbs.copyTo;
import static org.mailrewind.replay.TestVerbs.createFolder;
import static org.mailrewind.replay.TestVerbs.deleteMailbox;
import static org.mailrewind.replay.TestVerbs.expunge;
import static org.mailrewind.replay.TestVerbs.fetchBody;
import static org.mailrewind.replay.TestVerbs.fetchMetadata;
import static org.mailrewind.replay.TestVerbs.moveTo;
import static org.mailrewind.replay.TestVerbs.parseVerdict;
import static org.mailrewind.replay.TestVerbs.renameFolder;
import static org.mailrewind.replay.TestVerbs.setFlags;
import static org.mailrewind.replay.TestVerbs.subscribe;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** The clauses of the rules that no worked example covers. */
class RuleDetailsTest extends ReplayScenario {
    @Test
    void givesEachFolderOneMessageWithItsLastTargetsFlags() {
        mailbox.deliver();
        repairFilter("Missing \\Seen", "New", "inbox \\Flagged $UndoNotice", "New :create \\Draft");
        assertMessages("INBOX \\Flagged", "New \\Draft");
    }

    @Test
    void countsReadingOnlyForASingleMessageWithItsBodyShown() {
        MessageId withoutBody = mailbox.deliver("Junk");
        MessageId first = mailbox.deliver("Junk");
        MessageId second = mailbox.deliver("Junk");
        MessageId inLastPage = mailbox.deliver("Junk");
        mailbox.log(fetchBody(), first, second, inLastPage);
        mailbox.log(addFlags("\\Seen"), withoutBody);
        mailbox.log(addFlags("\\Seen"), first, second);
        Verb.Builder lastPage = addFlags("\\Seen");
        lastPage.getSetFlagsBuilder().setSplit(true);
        mailbox.log(lastPage, inLastPage);
        mailbox.timeMs += 2000;
        List.of(withoutBody, first, second, inLastPage).forEach(this::deleteMessage);
        repairFilter("INBOX");
        assertMessages("INBOX", "INBOX", "INBOX", "INBOX");
    }

    @Test
    void keepsMessagesReadThatWereAlreadyReadWhenTheirFolderWasMarkedRead() {
        mailbox.deliver("Junk \\Seen");
        MessageId excluded = mailbox.deliver("Junk \\Seen");
        mailbox.deliver("Trash \\Seen");
        mailbox.log(TestVerbs.confirmSeen("Junk", excluded));
        mailbox.deliver("Junk \\Seen");

        repairFilter("INBOX");
        assertMessages("INBOX \\Seen", "INBOX", "INBOX", "INBOX");
    }

    @Test
    void keepsDeletionsMadeInInbox() {
        deleteMessage(mailbox.deliver("INBOX"));
        assertRecords(repairFilter("Work"));
    }

    @Test
    void treatsReplacingFlagsAsAddingThem() {
        mailbox.log(setFlags(FlagOperation.FLAG_OPERATION_REPLACE, "\\Deleted", "$Later"), mailbox.deliver("Junk"));
        assertRecords(repairFilter("INBOX $New"), "moved delete-overridden (c)");
        assertMessages("INBOX $Later");
    }

    @Test
    void treatsAnAppendOfTheSameEmailAsACopy() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(TestVerbs.fetchBody(), id);
        mailbox.log(append("INBOX", "\\Seen"), id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"));
        assertMessages("INBOX \\Seen");
    }

    @ParameterizedTest
    @CsvSource({
        "INBOX, Archive, INBOX, Archive INBOX",
        "Archive, Archive, INBOX, Archive",
        "Archive, Work, Archive, Archive",
        "Work, Work, Archive, Work Archive"
    })
    void rescuedMessageDoesNotJoinASecondOneOfItsEmail(
            String destination, String firstTarget, String secondTarget, String expectedFolders) {
        MessageId moved = mailbox.deliver("Junk");
        mailbox.log(moveTo(destination), moved);
        MessageId copied = mailbox.deliver("Junk");
        mailbox.log(copyTo(destination), copied);
        deleteMessage(copied);

        repairFilter(firstTarget, secondTarget);

        assertMessages((expectedFolders + " " + expectedFolders).split(" ", -1));
    }

    @Test
    void movedMessageDoesNotGetTheFlagsOfTheSideCopyThatItReplaces() {
        mailbox.log(moveTo("Archive"), mailbox.deliver("Junk"));
        repairFilter("Archive \\Seen", "INBOX");
        assertMessages("Archive");
    }

    @Test
    void flagsOfAMisfiledMessageGoToInboxAndNotToASideCopy() {
        mailbox.log(addFlags("\\Flagged"), mailbox.deliver("Junk"));
        repairFilter("Archive", "INBOX");
        assertMessages("Archive", "INBOX \\Flagged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Deleted Items", "deleted messages", "INBOX/Trash", "Gelöschte Elemente"})
    void movingUnreadMisfiledMailToAProgramsOwnTrashIsADeletion(String trash) {
        mailbox.log(TestVerbs.createFolder(trash));
        mailbox.log(moveTo(trash), mailbox.deliver("Junk"));
        MessageId copied = mailbox.deliver("Junk");
        mailbox.log(copyTo(trash), copied);
        deleteMessage(copied);

        assertRecords(repairFilter("INBOX"), "moved delete-overridden (c)", "moved delete-overridden (c)");
        assertMessages("INBOX", "INBOX");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatAnEarlierRepairCreatedStaysOnceTheOtherIsDeleted(boolean reverts) {
        MessageId id = mailbox.deliver("Junk");
        repairFilter("INBOX", "Archive");
        openMessage(id);
        deleteMessage(id);

        assertRecords(reverts ? mailbox.runUndo(mailbox.createRevertRepair(1)) : repairFilter("INBOX"));
        assertMessages("Archive");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledCopyStaysIfItsSourceIsDeleted(boolean isAppend) {
        MessageId id = mailbox.deliver("INBOX");
        mailbox.log(fetchBody(), id);
        HistoryRecord copy = mailbox.log(isAppend ? append("Work") : copyTo("Work"), id);
        deleteMessage(id);

        assertRecords(mailbox.runUndo(mailbox.createCancelRepair(start, copy)));
        assertMessages("Work");
    }

    @Test
    void secondMessageOfAnEarlierRepairIsRemovedIfOnlyListed() {
        MessageId id = mailbox.deliver("Junk");
        repairFilter("INBOX", "Archive");
        mailbox.log(fetchMetadata(), MessageId.of(id.getPosition(), 1));

        assertRecords(repairFilter("INBOX"), "removed filter (c)");
        assertMessages("INBOX");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedCopyDoesNotReturnBesideItsSource(boolean deletesSource) {
        MessageId source = mailbox.deliver("Junk");
        deleteMessage(MessageId.of(mailbox.log(copyTo("Work"), source).getPosition(), 0));
        if (deletesSource) {
            deleteMessage(source);
        }

        repairFilter("INBOX");

        assertMessages("INBOX");
    }

    @ParameterizedTest
    @CsvSource({
        "cutover deleteLast, INBOX",
        "cutover deleteLast deleteSource, INBOX",
        "copy deleteLast, INBOX Work",
        "copy cutover deleteFirst deleteLast, INBOX",
        "deleteSource copy deleteLast, Work",
        "deleteSource copy deleteLast deleteFirst, INBOX",
        "moveSource deleteLast, Sent",
        "moveSource deleteLast deleteSource, INBOX"
    })
    void deletedCopyReturnsOnlyIfNoSourceRemains(String steps, String expectedFolders) {
        MessageId source = mailbox.deliver("Junk");
        MessageId first = MessageId.of(mailbox.log(copyTo("Work"), source).getPosition(), 0);
        MessageId last = first;
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "cutover" -> mailbox.runUndo(Repair.createEmpty(mailbox.getNextUndo(), start));
                case "copy" ->
                    last = MessageId.of(mailbox.log(copyTo("Archive"), last).getPosition(), 0);
                case "moveSource" -> mailbox.log(moveTo("Sent"), source);
                case "deleteSource" -> deleteMessage(source);
                case "deleteFirst" -> deleteMessage(first);
                default -> deleteMessage(last);
            }
        }

        repairFilter("INBOX");

        assertMessages(expectedFolders.split(" ", -1));
    }

    @Test
    void mailThatWasFetchedAfterItWasMarkedReadReturnsUnread() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(addFlags("\\Seen"), id);
        mailbox.log(fetchBody(), id);
        deleteMessage(id);
        repairFilter("INBOX");
        assertMessages("INBOX");
    }

    @ParameterizedTest
    @CsvSource({"V1, Bin, false", "V2, Bin, true", "V1, Work, true"})
    void newRepairUsesTheLatestRulesBeforeAnEarlierVersionsCutover(
            RulesVersion version, String trash, boolean coversDelivery) {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo(trash), id);
        mailbox.runEarlierUndo(
                version,
                coversDelivery ? mailbox.createFilterRepair(start, "Junk") : Repair.createEmpty(1, start),
                false);
        if (trash.equals("Work")) {
            deleteMessage(id);
        }

        repairFilter("INBOX");

        assertMessages("INBOX");
        assertRecords(mailbox.runUndo(Repair.createEmpty(3, start)));
    }

    @Test
    void earlierVersionsUndoKeepsItsResultUntilItIsRevertedAndRepeated() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("Work"), id);
        deleteMessage(id);
        mailbox.runEarlierUndo(RulesVersion.V1, mailbox.createFilterRepair(start, "INBOX"), false);
        assertRecords(repairFilter("INBOX"));

        mailbox.runUndo(mailbox.createRevertRepair(1));

        assertMessages("INBOX");
    }

    @Test
    void copyThatANewRepairCancelsBeforeAVersion2CutoverIsAFallback() {
        MessageId id = mailbox.deliver("INBOX");
        HistoryRecord copy = mailbox.log(copyTo("Work"), id);
        deleteMessage(id);
        mailbox.runEarlierUndo(RulesVersion.V2, Repair.createEmpty(1, start), false);

        mailbox.runUndo(mailbox.createCancelRepair(start, copy));

        assertMessages("Work");
    }

    @Test
    void emailOfAVersion2RepairSurvivesTheDeletionOfOneMessage() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.runEarlierUndo(RulesVersion.V2, mailbox.createFilterRepair(start, "INBOX", "Archive"), true);
        mailbox.runEarlierUndo(RulesVersion.V2, Repair.createEmpty(2, start), false);
        deleteMessage(id);

        repairFilter("INBOX");
        assertMessages("INBOX");
    }

    @Test
    void movedMessageReplacesASideCopyAfterAnUnrelatedCutover() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.runUndo(Repair.createEmpty(mailbox.getNextUndo(), start));
        mailbox.log(moveTo("Archive"), id);

        repairFilter("Archive", "INBOX");

        assertMessages("Archive");
    }

    @Test
    void restoredMailboxReportsWhatTheRepairRemovesFromIt() {
        mailbox.deliver("INBOX");
        HistoryRecord deletion = mailbox.log(deleteMailbox());
        repairFilter();

        MailboxDiff diff = mailbox.runUndo(mailbox.createCancelRepair(deletion.getPosition() - 1, deletion));

        assertThat(diff.getChangesList()).map(ChangeRecord::getKind).containsExactly(ChangeKind.CHANGE_KIND_REMOVED);
        assertMessages();
    }

    @Test
    void ignoresARepeatOfMailThatAnUndoRestored() {
        long first = mailbox.deliver(parseVerdict(), 0);
        repairFilter("INBOX");
        deleteMessage(MessageId.of(first, 0));
        mailbox.deliver(parseVerdict("INBOX"), first);
        assertMessages();
        assertThat(mailbox.history.getLast().getVerb().getDeliver().getDuplicate())
                .isTrue();
    }

    @Test
    void filtersARepeatOfDiscardedMailUnderTheFirstId() {
        long first = mailbox.deliver(parseVerdict(), 0);
        mailbox.deliver(parseVerdict("Work"), first);
        assertThat(mailbox.state.getMessage(MessageId.of(first, 0)).folder()).isEqualTo("Work");
        assertRecords(repairFilter("INBOX"), "moved filter");
        assertMessages("INBOX");
    }

    @Test
    void keepsTheSkipOfAForwardedDeletionWhenTheUndoIsReverted() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchMetadata(), id);
        repairFilter("INBOX");
        Verb recorded = mailbox.logForwarded(addFlags("\\Deleted"), id, "Junk").getVerb();
        assertThat(recorded.getMessages(0).getSkipped()).isTrue();
        assertMessages("INBOX");
        mailbox.runUndo(mailbox.createRevertRepair(1));
        assertMessages("Junk");
    }

    @Test
    void returnsAfterAForwardedDeletionDespiteAForwardedSeenFlag() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchBody(), id);
        repairFilter("INBOX");
        mailbox.logForwarded(addFlags("\\Seen"), id, "Junk");
        mailbox.timeMs += 2000;
        mailbox.logForwarded(moveTo("Trash"), id, "Junk");
        assertMessages("INBOX");
    }

    @Test
    void protectsAgainstAForwardedDeletionThatWasNotSkippedLive() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchMetadata(), id);
        repairFilter("Trash");
        mailbox.log(addFlags("\\Deleted")
                .addMessages(mailbox.nameMessage(id).toBuilder()
                        .setObservedFolder("Junk")
                        .setForwarded(true)));
        mailbox.logForwarded(expunge(), id, "Junk");
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
    }

    @Test
    void ignoresARepairedSpellingOfAKeyword() {
        MessageId id = mailbox.deliver("INBOX $Later");
        assertRecords(mailbox.computeDiff(mailbox.createFilterRepair(start, "INBOX $later")));
        HistoryRecord marking = mailbox.log(addFlags("\\Seen"), id);
        Repair filter = mailbox.createFilterRepair(start, "INBOX $later");
        Repair cancel = mailbox.createCancelRepair(start, marking);
        mailbox.runUndo(new Repair(
                1,
                start,
                Repair.OPEN,
                filter.filterRange(),
                Set.of(),
                cancel.cancelledClients(),
                cancel.clientRange(),
                Set.of()));
        assertMessages("INBOX $Later");
    }

    @Test
    void revertsARevert() {
        mailbox.deliver("Junk");
        repairFilter("INBOX");
        assertRecords(mailbox.runUndo(mailbox.createRevertRepair(1)), "moved verb-cancelled");
        assertMessages("Junk");
        mailbox.runUndo(mailbox.createRevertRepair(2));
        assertMessages("INBOX");
    }

    @Test
    void refusesToRevertAnUnknownUndo() {
        mailbox.runUndo(Repair.createEmpty(1, start));
        Repair revert = mailbox.createRevertRepair(1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ReplayPlan(List.of(), revert, false))
                .withMessageContaining("undo 1");
    }

    @Test
    void restoresADeletedMailbox() {
        mailbox.deliver("Work");
        mailbox.log(subscribe("Work", true));
        HistoryRecord deletion = mailbox.log(deleteMailbox());
        MailboxDiff diff = mailbox.runUndo(mailbox.createCancelRepair(deletion.getPosition() - 1, deletion));
        assertRecords(
                diff,
                "restored verb-cancelled",
                "Archive created",
                "Drafts created",
                "INBOX created",
                "Junk created",
                "Sent created",
                "Trash created",
                "Work created",
                "Work subscribed");
        assertThat(mailbox.isDeleted()).isFalse();
        assertMessages("Work");
    }

    @Test
    void reinstatedNoticeKeepsItsKeyword() {
        mailbox.deliver("Junk");
        repairFilter("Work");
        MessageId noticeId = MessageId.of(mailbox.position, 0);
        HistoryRecord purge = mailbox.log(TestVerbs.purge(), noticeId);
        Repair cancellation = mailbox.createCancelRepair(purge.getPosition() - 1, purge);
        mailbox.runUndo(cancellation);
        mailbox.log(fetchMetadata(), noticeId);
        mailbox.runUndo(mailbox.createRevertRepair(cancellation.undo()));
        assertThat(mailbox.state.getMessage(noticeId).folder()).isEqualTo("Junk");
        assertThat(mailbox.state.getMessage(noticeId).flags().getKeywordsList()).containsExactly("$UndoNotice");
        assertMessages("Work");
    }

    @Test
    void costsNothingPerMessageThatTheRepairDoesNotChange() {
        for (int index = 0; index < 1000; index++) {
            openMessage(mailbox.deliver("Work"));
        }
        mailbox.log(renameFolder("Work", "Old"));
        mailbox.log(createFolder("Work"));
        mailbox.deliver("Junk");
        MailboxReplay replay = mailbox.replay(mailbox.createFilterRepair(start, "Work"));
        assertRecords(replay.computeDiff(mailbox), "moved filter");
        assertThat(replay.getTrackedMessageCount()).isEqualTo(1);
        assertThat(mailbox.visitedMessageCount).isZero();
        assertThat(mailbox.historyScanCount).isEqualTo(1);
    }

    @Test
    void updatesOnlyTheRecordsThatNewVerbsChanged() {
        mailbox.deliver("Junk");
        MessageId flagged = mailbox.deliver("Junk");
        MessageId rescued = mailbox.deliver("Junk");
        MailboxReplay replay = mailbox.replay(mailbox.createFilterRepair(start, "INBOX"));
        assertThat(replay.listChangedIds()).hasSize(3);
        assertThat(replay.takeTouchedIds()).isNull();
        mailbox.log(addFlags("\\Flagged"), flagged);
        mailbox.log(moveTo("INBOX"), rescued);
        mailbox.catchUp(replay);
        long[] touchedIds = replay.takeTouchedIds();
        assertThat(touchedIds).containsExactlyInAnyOrder(flagged.value(), rescued.value());
        assertRecords(replay.computeChanges(touchedIds), "moved filter (c)");
    }

    @Test
    void rewindsToEachEarlierState() {
        MessageId id = mailbox.deliver("INBOX");
        HistoryRecord move = mailbox.log(moveTo("Work"), id);
        mailbox.log(addFlags("\\Seen"), id);
        assertThat(List.of(move.getPosition() - 1, move.getPosition(), move.getPosition() + 1))
                .map(position -> MailboxTimelines.rewind(mailbox, mailbox.listHistory(position)))
                .map(timeline -> MailboxContents.of(timeline).messages().get(id))
                .map(placement -> placement.folder() + placement.flags())
                .containsExactly("INBOX[]", "Work[]", "Work[\\seen]");
    }
}
