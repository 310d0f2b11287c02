package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ImportRequest;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.TestRelay;

class UserFilterUndoTest extends UserFilterFixture {
    private static final String MISFILE = "fileinto \"Junk\";";

    @Test
    void rescuedMailFollowsTheScriptOfItsTime() {
        activateFilter(MISFILE);
        deliverEmail("a");
        activateScript("fileinto :create \"First\";");
        deliverEmail("b");
        activateScript("if body :contains \"Text\" { fileinto :create \"Second\"; }");
        deliverEmail("c");
        call(Requests.start().setActivateScript(""));
        deliverEmail("d");
        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages()).containsExactly("First: b", "INBOX: a", "INBOX: d", "Second: c");
        revertLastUndo();
        assertThat(listMessages()).hasSize(4).allMatch(message -> message.startsWith("Junk"));
    }

    @Test
    void editedFilterLeavesTheOtherResultsOfAnEarlierScript() {
        activateScript("fileinto :create \"Work\";");
        directive.setRewindPoint(createSnapshot());
        activateFilter("if header :is \"Subject\" \"a\" { " + MISFILE + " }");
        List.of("a", "b", "c").forEach(this::deliverEmail);
        assertThat(runUndo(createFilterRepair("if header :is \"Subject\" \"c\" { " + MISFILE + " }"))
                        .getChanges())
                .isEqualTo(2);
        assertThat(listMessages()).containsExactly("Junk: c", "Work: a", "Work: b");
    }

    @Test
    void duplicateTestsFollowTheRepairedTimeline() {
        activateFilter("if header :is \"Subject\" \"a\" { " + MISFILE + " }");
        activateScript("if duplicate { fileinto \"Archive\"; }");
        deliverEmail("a", "Message-ID: <1@x>");
        deliverEmail("b", "Message-ID: <1@x>");
        deliverEmail("c", "Message-ID: <2@x>");
        runUndo(createFilterRepair("if header :is \"Subject\" \"c\" { " + MISFILE + " }"));
        deliverEmail("d", "Message-ID: <1@x>");
        deliverEmail("e", "Message-ID: <2@x>");
        assertThat(listMessages()).containsExactly("Archive: b", "Archive: d", "INBOX: a", "INBOX: e", "Junk: c");
        verifyUndo();
    }

    @Test
    void cancellingAClientCancelsItsForward() {
        activateScript("fileinto \"Archive\";");
        ScriptSet original = listScripts();
        hijackScript(FORWARD);
        deliverEmail("sent");
        sendQueuedMail();
        deliverEmail("queued");

        UndoTotals totals = runUndo(cancelHijacker());
        assertThat(List.of(totals.getScriptChanges(), totals.getAlreadySentMail(), totals.getWithdrawnMail()))
                .containsOnly(1L);
        assertThat(readNotice())
                .contains(
                        "* \"main\" was changed back.",
                        "cannot be recalled: 1\r\n* \"sent\"\r\n  Forward to \"home@example.com\".",
                        "before they were sent: 1\r\n* \"queued\"");
        assertThat(listScripts()).isEqualTo(original);
        deliverEmail("later");
        assertThat(listMessages()).containsExactly("Archive: later", "Archive: queued", "Archive: sent");
        assertThat(countQueuedMail()).isZero();
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();

        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(listMessages()).containsExactly("Archive: later", "INBOX: queued");
        assertThat(sendQueuedMail()).containsExactly("home@example.com: queued", "home@example.com: sent");
    }

    @Test
    void cancelledScriptChangeAloneIsACutover() {
        hijackScript(FORWARD);
        assertThat(runUndo(cancelHijacker()).getMailboxesChanged()).isOne();
        assertThat(listScripts())
                .isEqualTo(ScriptSet.newBuilder().setHasLocalChoice(true).build());
    }

    /** A rule editor saves all rules of the active script, and so the hijacker's forward too. */
    @Test
    void cancellationDeactivatesAHijackersScriptThatTheUserHasSaved() {
        hijackScript(FORWARD);
        call(Requests.putScript("main", USER_EXTENSIONS + FORWARD + " fileinto \"Archive\";", false));
        deliverEmail("queued");

        runUndo(cancelHijacker());
        deliverEmail("later");

        assertThat(countQueuedMail()).isZero();
        assertThat(listScripts().getScriptsCount()).isOne();
        assertThat(listScripts().getActiveName()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ownersActivationOutlastsACancelledImportThatALaterOneConfirms(boolean isActivatedByOwner) {
        PutScript put = PutScript.newBuilder()
                .setName("main")
                .setSource("require \"fileinto\"; fileinto \"Archive\";")
                .build();
        startImport(1);
        call(Requests.start().setOperationId(1).setPutScript(put));
        call(
                isActivatedByOwner
                        ? Requests.start().setActivateScript("main")
                        : Requests.start().setOperationId(1).setActivateImportedScript("main"));
        startImport(2);
        call(Requests.start().setOperationId(2).setPutScript(put));
        deliverEmail("a");

        runUndo(Repair.newBuilder().addCancelledOperations(1));

        assertThat(listScripts().getActiveName()).isEqualTo(isActivatedByOwner ? "main" : "");
        assertThat(listMessages()).containsExactly(isActivatedByOwner ? "Archive: a" : "INBOX: a");
        verifyUndo();
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    private void startImport(long operationId) {
        call(ControlRequest.newBuilder()
                .setStartImport(
                        ImportRequest.newBuilder().setOperationId(operationId).setAddress(ADDRESS)));
    }

    @Test
    void cancellationDiscardsNothing() {
        activateScript("discard;");
        hijackScript("keep;");
        deliverEmail("a");
        runUndo(cancelHijacker());
        assertThat(listMessages()).containsExactly("INBOX: a");
    }

    /** The larger count needs a staged cutover. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void preventedForwardIsSentOnceAcrossUndosAndReverts(int emailCount) {
        activateFilter(MISFILE);
        activateScript(FORWARD);
        IntStream.range(0, emailCount).forEach(index -> deliverEmail("m" + index));
        assertThat(replayUndo(createFilterRepair("keep;")).getLateForwards()).isEqualTo(emailCount);
        assertThat(countQueuedMail()).isZero();
        runStep(UndoStep.UNDO_STEP_COMMIT);
        assertThat(revertLastUndo().getWithdrawnMail()).isEqualTo(emailCount);
        assertThat(revertLastUndo().getLateForwards()).isEqualTo(emailCount);
        sendQueuedMail();
        assertThat(revertLastUndo().getAlreadySentMail()).isEqualTo(emailCount);
        assertThat(runUndo(createFilterRepair("keep;")).getLateForwards()).isZero();
        assertThat(sendQueuedMail()).hasSize(emailCount).doesNotHaveDuplicates();
        assertThat(relay.acceptedMail).extracting(TestRelay.Mail::sender).containsOnly("bob@example.net");
        assertThat(listMessages()).hasSize(emailCount).allMatch(message -> message.startsWith("INBOX"));
    }

    @Test
    void outdatedForwardsRepliesAndRejectionsAreNotSentLate() {
        activateFilter(MISFILE);
        activateScript(FORWARD);
        deliverEmail("a");
        activateScript("vacation \"away\";");
        deliverEmail("b", "To: ann@example.org");
        activateScript("reject \"no\";");
        deliverEmail("c");
        runUndo(createFilterRepair("keep;"));
        assertThat(countQueuedMail()).isZero();
        assertThat(listMessages()).containsExactly("INBOX: a", "INBOX: b", "INBOX: c");
    }

    @Test
    void withdrawnVacationReplyStartsNoPeriod() {
        activateScript("vacation \"away\";");
        deliverEmail("a", "To: ann@example.org");
        assertThat(runUndo(createFilterRepair(MISFILE)).getWithdrawnMail()).isOne();
        deliverEmail("b", "To: ann@example.org");
        assertThat(sendQueuedMail()).containsExactly("bob@example.net: Auto: b");
    }

    @Test
    void mailThatAwaitsTheRelaysAnswerCountsAsSent() {
        hijackScript(FORWARD);
        deliverEmail("a");
        CompletableFuture<Boolean> hasArrived = new CompletableFuture<>();
        CompletableFuture<String> answer = new CompletableFuture<>();
        relay.finalReply = () -> {
            hasArrived.complete(true);
            return answer.join();
        };
        try (var _ = startOutbox(Duration.ZERO)) {
            waitUntil(hasArrived::isDone);
            assertThat(runUndo(cancelHijacker()).getAlreadySentMail()).isOne();
            assertThat(revertLastUndo().getLateForwards()).isZero();
            answer.complete("250 queued");
        }
        assertThat(sendQueuedMail()).hasSize(1);
        assertThat(listMessages()).containsExactly("INBOX: a");
        verifyUndo();
    }

    @Test
    void repeatedCommitReplacesTheScriptAlsoAfterTheLostOne() {
        activateScript("discard;");
        deliverEmail("early");
        Repair.Builder repair = Repair.newBuilder()
                .setUserFilterSource("keep;")
                .setUntil(createSnapshot())
                .setIsUntilCommitEnd(true);
        deliverEmail("after the recovery");

        runUndo(repair);
        deliverEmail("new");

        assertThat(listMessages()).containsExactly("INBOX: after the recovery", "INBOX: early", "INBOX: new");
    }

    @Test
    void userFilterRepairsABadRuleAndBecomesActive() {
        activateScript("if header :is \"Subject\" \"a\" { reject \"no\"; } else { discard; }");
        ScriptSet original = listScripts();
        deliverEmail("a");
        deliverEmail("b");
        Repair.Builder repair = Repair.newBuilder().setUserFilterSource(EXTENSIONS + "fileinto \"Archive\";");
        assertThat(runUndo(repair).getWithdrawnMail()).isOne();
        ScriptSet repaired = listScripts();
        assertThat(repaired.getActiveName()).isEqualTo("repaired-u1");
        assertThat(listMessages()).containsExactly("Archive: a", "Archive: b");

        revertLastUndo();
        assertThat(listScripts()).isEqualTo(original);
        revertLastUndo();
        assertThat(listScripts()).isEqualTo(repaired);
        deliverEmail("c");
        assertThat(runUndo(repair).getMailboxesChanged()).isZero();
        assertThat(listMessages()).containsExactly("Archive: a", "Archive: b", "Archive: c");
        assertThat(countQueuedMail()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void userFilterBecomesActiveInADormantMailbox(boolean hasScript) {
        if (hasScript) {
            activateScript("discard;");
        }
        ScriptSet original = listScripts();
        directive.setRewindPoint(createSnapshot());

        assertThat(replayUndo(Repair.newBuilder().setUserFilterSource(EXTENSIONS + "fileinto \"Archive\";"))
                        .getMailboxesChanged())
                .isOne();
        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getMailboxesChanged())
                .isOne();
        verifyUndo();

        assertThat(listScripts().getActiveName()).isEqualTo("repaired-u1");
        deliverEmail("a");
        assertThat(listMessages()).containsExactly("Archive: a");
        revertLastUndo();
        assertThat(listScripts()).isEqualTo(original);
    }

    @Test
    void revertKeepsTheScriptOfALaterEqualRepair() {
        activateScript("discard;");
        Repair.Builder repair = Repair.newBuilder().setUserFilterSource("keep;");
        runUndo(repair);
        runUndo(repair);
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        deliverEmail("a");
        assertThat(listScripts().getActiveName()).isEqualTo("repaired-u2");
        assertThat(listMessages()).containsExactly("INBOX: a");
    }

    @Test
    void revertLeavesTheMailAndTheEditsAfterTheRepair() {
        activateScript("fileinto \"Trash\"; " + FORWARD);
        deliverEmail("earlier");
        sendQueuedMail();
        runUndo(Repair.newBuilder().setUserFilterSource("keep;"));
        deliverEmail("later");
        revertLastUndo();
        assertThat(listMessages()).containsExactly("INBOX: later", "Trash: earlier");
        assertThat(countQueuedMail()).isZero();

        revertLastUndo();
        call(Requests.putScript("repaired-u1", EXTENSIONS + "fileinto \"Archive\";", false));
        deliverEmail("last");
        revertLastUndo();
        assertThat(listScripts().getActiveName()).isEqualTo("repaired-u1");
        assertThat(listMessages()).containsExactly("Archive: last", "INBOX: later", "Trash: earlier");
    }

    @ParameterizedTest
    @CsvSource({
        "vacation :seconds 0, RELEASE_0_5",
        "reject, RELEASE_0_5",
        "vacation :seconds 0, RELEASE_0_4",
        "reject, RELEASE_0_4"
    })
    void cancellationWithdrawsRepliesWithAnotherText(String command, FeatureLevel deliveryLevel) {
        featureLevel = deliveryLevel;
        String start = "require \"vacation-seconds\"; " + command;
        activateScript(start + " \"Write to the office\";");
        hijackScript(start + " \"Pay my new account\";");
        deliverEmail("sent", "To: ann@example.org");
        sendQueuedMail();
        deliverEmail("queued", "To: ann@example.org");
        featureLevel = FeatureLevel.LATEST;

        UndoTotals totals = runUndo(cancelHijacker());
        assertThat(List.of(totals.getAlreadySentMail(), totals.getWithdrawnMail()))
                .containsOnly(1L);
        assertThat(countQueuedMail()).isZero();
        assertThat(listMessages()).containsExactly("INBOX: queued", "INBOX: sent");
        assertThat(revertLastUndo().getAlreadySentMail()).isZero();
    }

    @Test
    void deletedMailboxWithdrawsMailAndReportsItWhenItReturns() {
        hijackScript(FORWARD);
        deliverEmail("sent");
        sendQueuedMail();
        deliverEmail("queued");
        deleteMailbox();

        assertThat(runUndo(cancelHijacker()).getWithdrawnMail()).isOne();
        assertThat(countQueuedMail()).isZero();
        runUndo(Repair.newBuilder().setUserFilterSource(EXTENSIONS + "fileinto \"Archive\";"));
        runUndo(Repair.newBuilder().addCancelledOperations(1));
        assertThat(readNotice())
                .contains("cannot be recalled: 1\r\n* \"sent\"", "before they were sent: 1\r\n* \"queued\"");
        assertThat(listScripts().getActiveName()).isEqualTo("repaired-u2");
        assertThat(listMessages()).containsExactly("Archive: queued", "Archive: sent");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    @Test
    void tooManyLateForwardsMakeTheMailboxOversized() {
        activateFilter("discard;");
        activateScript(IntStream.range(0, 16)
                .mapToObj(index -> "redirect \"m" + index + "@example.com\";")
                .collect(Collectors.joining()));
        IntStream.range(0, 626).forEach(index -> deliverEmail("m" + index));
        directive.setUndo(1).setSequence(1).setStep(UndoStep.UNDO_STEP_REPLAY).setRepair(createFilterRepair("keep;"));
        ControlRequest.Builder request = ControlRequest.newBuilder().setDirectUndo(directive);
        waitUntil(() -> call(request).getUndoProgress().getErrorsCount() > 0);
        assertThat(call(request).getUndoProgress().getErrors(0).getOversized()).isTrue();
    }

    /** No filter discards, so each email must be in the mailbox or have reached the relay. Each undo is verified. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void randomHistoryLosesNothingAndSendsNothingTwice(long seed) {
        Random random = new Random(seed);
        List<String> scripts = List.of(
                FORWARD,
                FORWARD,
                "redirect :copy \"work@example.com\";",
                "fileinto :create \"Work\";",
                FORWARD + " redirect \"work@example.com\";",
                "reject \"no\";",
                "reject \"never\";",
                "if duplicate { fileinto \"Archive\"; }",
                "if mailboxexists \"Work\" { " + FORWARD + " }");
        List<String> siteActions = List.of(MISFILE, MISFILE, "fileinto :copy \"Drafts\";", "fileinto \"Work\";");
        List<String> subjects = new ArrayList<>();
        for (int step = 0; step < 80; step++) {
            String script = scripts.get(random.nextInt(scripts.size()));
            String filter = "if header :contains \"Subject\" [\"" + random.nextInt(10) + "\", \"" + random.nextInt(10)
                    + "\"] { " + siteActions.get(random.nextInt(siteActions.size())) + " }";
            switch (random.nextInt(16)) {
                case 0 -> activateScript(script);
                case 1 -> hijackScript(script);
                case 2 -> activateFilter(filter);
                case 3 -> runUndo(createFilterRepair(filter));
                case 4 -> runUndo(cancelHijacker());
                case 5 -> runUndo(Repair.newBuilder().setUserFilterSource(USER_EXTENSIONS + script));
                case 6, 7 ->
                    runUndo(
                            directive.getUndo() == 0
                                    ? Repair.newBuilder()
                                    : Repair.newBuilder().addRevertedUndos(1 + random.nextLong(directive.getUndo())));
                case 8, 9 -> {
                    relay.recipientReply = random.nextBoolean() ? "250 ok" : "550 no";
                    sendQueuedMail();
                }
                default -> {
                    subjects.add(subjects.isEmpty() || random.nextInt(5) > 0 ? "m" + step : subjects.getLast());
                    deliverEmail(subjects.getLast(), "Message-ID: <" + random.nextInt(3) + "@x>");
                }
            }
        }
        List<String> outcomes = new ArrayList<>(sendQueuedMail());
        assertThat(outcomes).doesNotHaveDuplicates();
        // The site filter's copy does not replace the user's.
        listMessages().stream().filter(message -> !message.startsWith("Drafts")).forEach(outcomes::add);
        assertThat(subjects)
                .allMatch(subject -> outcomes.stream().anyMatch(outcome -> outcome.endsWith(": " + subject)));
    }
}
