package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.OutboxService;
import org.mailrewind.shard.recovery.KeptData;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** An email whose forward or rejection is not sent goes to INBOX, exactly if the timeline in force has no other copy. */
class UnsentMailTest extends UserFilterFixture {
    private static final String COPY_AND_FLAG =
            "require \"imap4flags\"; fileinto :copy \"Archive\"; addflag \"$Phishing\";";

    @ParameterizedTest
    @ValueSource(strings = {FORWARD, FORWARD + " redirect \"work@example.com\";", "reject \"no\";"})
    void refusalRestoresTheSiteFiltersInboxTarget(String commands) {
        activateFilter(COPY_AND_FLAG);
        activateScript(commands);
        deliverEmail("a");
        refuseQueuedMail();

        assertThat(listMessages()).containsExactly("Archive: a", "INBOX: a");
        assertThat(listInboxKeywords()).containsExactly("$Phishing");
        assertThat(runUndo(createFilterRepair(COPY_AND_FLAG)).getMailboxesChanged())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {FORWARD, "redirect :copy \"home@example.com\";"})
    void repairDiscardsAnEmailWhoseForwardWasRefused(String commands) {
        activateScript(commands);
        deliverEmail("phishing");
        refuseQueuedMail();

        runUndo(createFilterRepair("discard;"));
        assertThat(listMessages()).isEmpty();
        revertLastUndo();
        assertThat(listMessages()).containsExactly("INBOX: phishing");
    }

    @Test
    void entriesOfTheEarlierLevelFollowLaterRepairs() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        activateScript("if header :is \"Subject\" \"rejected\" { reject \"no\"; } else { " + FORWARD + " }");
        deliverEmail("refused");
        refuseQueuedMail();
        deliverEmail("forwarded");
        deliverEmail("rejected");
        assertThat(this.<FeatureLevel>readMailbox(
                        Requests.ADDRESS, mailbox -> mailbox.getShard().getFeatureLevel()))
                .isEqualTo(FeatureLevel.RELEASE_0_4);
        featureLevel = FeatureLevel.LATEST;
        refuseQueuedMail();
        assertThat(listMessages()).containsExactly("INBOX: forwarded", "INBOX: refused", "INBOX: rejected");

        runUndo(createFilterRepair("discard;"));
        assertThat(listMessages()).isEmpty();
        revertLastUndo();
        assertThat(listMessages()).hasSize(3);
    }

    @Test
    void refusalFollowsTheTimelineInForce() {
        activateScript(FORWARD);
        hijackScript("redirect :copy \"home@example.com\";");
        deliverEmail("a");
        runUndo(createFilterRepair(COPY_AND_FLAG).addCancelledClients(HIJACKER));
        assertThat(listMessages()).containsExactly("Archive: a");

        refuseQueuedMail();
        assertThat(listMessages()).containsExactly("Archive: a", "INBOX: a");
        assertThat(listInboxKeywords()).containsExactly("$Phishing");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void writesToTheInboxMessageSurviveAChangeOfTheSiteCopies(boolean hasCopyLive, boolean cancelsForward) {
        String copy = "fileinto :copy \"Archive\";";
        activateFilter(hasCopyLive ? copy : "keep;");
        hijackScript(FORWARD);
        deliverEmail("a");
        refuseQueuedMail();
        emptyFolder("INBOX");

        Repair.Builder repair = createFilterRepair(hasCopyLive ? "keep;" : copy);
        runUndo(cancelsForward ? repair.addCancelledClients(HIJACKER) : repair);
        assertThat(listMessages()).doesNotContain("INBOX: a").hasSizeLessThan(2);
        assertThat(hasCopyLive || listMessages().contains("Archive: a")).isTrue();
        revertLastUndo();
        assertThat(listMessages()).isEqualTo(hasCopyLive ? List.of("Archive: a") : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {FORWARD, "keep;"})
    void writeToARepairsCopySurvivesAFurtherCopy(String commands) {
        String copy = "fileinto :copy \"Archive\";";
        activateScript(commands);
        deliverEmail("a");
        refuseQueuedMail();
        runUndo(createFilterRepair(copy));
        emptyFolder("Archive");

        runUndo(createFilterRepair(copy + "fileinto :copy \"Drafts\";"));
        assertThat(listMessages()).containsExactly("Drafts: a", "INBOX: a");
    }

    @Test
    void refusedForwardOfARepeatHasTheRepeatsFlags() {
        activateScript(FORWARD);
        deliverEmail("a");
        sendQueuedMail();
        relay.acceptedMail.clear();
        activateScript("redirect \"work@example.com\";");
        activateFilter("require \"imap4flags\"; addflag \"$Phishing\";");
        deliverEmail("a");
        refuseQueuedMail();

        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
        assertThat(listInboxKeywords()).containsExactly("$Phishing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entryOfTheEarlierLevelGetsTheSiteFiltersInboxTarget(boolean isRepaired) {
        featureLevel = FeatureLevel.RELEASE_0_4;
        activateFilter(isRepaired ? "keep;" : COPY_AND_FLAG);
        activateScript(FORWARD);
        deliverEmail("a");
        featureLevel = FeatureLevel.LATEST;
        if (isRepaired) {
            runUndo(createFilterRepair(COPY_AND_FLAG));
        }
        refuseQueuedMail();

        assertThat(listMessages()).containsExactly("Archive: a", "INBOX: a");
        assertThat(listInboxKeywords()).containsExactly("$Phishing");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_5, RELEASE_0_5", "RELEASE_0_4, RELEASE_0_5", "RELEASE_0_4, RELEASE_0_4"})
    void secondRefusalAfterAnUndoReturnsNoDeletedEmail(FeatureLevel deliveryLevel, FeatureLevel refusalLevel) {
        featureLevel = deliveryLevel;
        activateScript(FORWARD);
        hijackScript("redirect \"hijacker@example.com\"; " + FORWARD);
        deliverEmail("a");
        MailboxRequest.Builder refusal = Requests.start();
        refusal.getUpdateOutboxBuilder()
                .setEmailId(readMailbox(Requests.ADDRESS, StoredMailbox::getVersion))
                .setEvent(OutboxEvent.OUTBOX_EVENT_REFUSED)
                .getActionBuilder()
                .setRecipient("hijacker@example.com");
        featureLevel = refusalLevel;
        call(refusal);
        assertThat(listMessages()).containsExactly("INBOX: a");
        emptyFolder("INBOX");

        featureLevel = FeatureLevel.LATEST;
        runUndo(cancelHijacker());
        refuseQueuedMail();
        assertThat(listMessages()).isEmpty();
        revertLastUndo();
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void repeatInTrashIsNoKeptCopy() {
        activateFilter("if duplicate { fileinto \"Trash\"; }");
        activateScript(FORWARD);
        deliverEmail("a", "Message-ID: <1@x>");
        deliverEmail("a", "Message-ID: <1@x>");
        refuseQueuedMail();
        assertThat(listMessages()).containsExactly("INBOX: a", "Trash: a");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    @Test
    void repeatOfADiscardedEmailSharesTheEarlierRefusal() {
        activateScript(FORWARD);
        deliverEmail("a");
        refuseQueuedMail();
        runUndo(createFilterRepair("discard;"));

        deliverEmail("a");
        assertThat(listMessages()).containsExactly("INBOX: a");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();
    }

    @Test
    void repeatIsKeptIfTheRejectionOfItsFirstDeliveryIsWithdrawn() {
        activateScript("reject \"first\";");
        deliverEmail("a");
        Repair.Builder repair = createFilterRepair("discard;").setUntil(createSnapshot());
        activateScript("reject \"second\";");
        deliverEmail("a");
        assertThat(runUndo(Repair.newBuilder()).getMailboxesChanged()).isZero();

        assertThat(runUndo(repair).getWithdrawnMail()).isOne();
        assertThat(listMessages()).containsExactly("INBOX: a");
    }

    @Test
    void deletedMailboxHoldsItsMail() {
        activateScript(FORWARD);
        deliverEmail("held");
        deleteMailbox();
        shard.createMailbox("other@example.org", "", 0);
        call(Requests.putScript("main", FORWARD, true).setAddress("other@example.org"));
        call(Requests.deliver("other").setAddress("other@example.org"));
        try (OutboxService outbox = startOutbox(Duration.ZERO)) {
            waitUntil(() -> countQueuedMail() < 2 && outbox.getAge().isZero());
        }
        assertThat(relay.acceptedMail).hasSize(1);

        runUndo(Repair.newBuilder().addCancelledOperations(1));
        assertThat(sendQueuedMail()).contains("home@example.com: held");
    }

    @Test
    void lossyGapEndsOnlyEarlierEntries() {
        activateScript("if header :is \"Subject\" \"rejected\" { reject \"no\"; } else { " + FORWARD + " }");
        deliverEmail("forwarded");
        deliverEmail("rejected");
        recoverShard();
        deliverEmail("later");
        try (var _ = startOutbox(Duration.ofHours(1))) {
            waitUntil(() -> listMessages().size() == 2);
        }

        assertThat(sendQueuedMail()).containsExactly("home@example.com: later");
        assertThat(listMessages()).containsExactly("INBOX: forwarded", "INBOX: rejected");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoThatWasOpenAtAGapForwardsOnlyLaterMail(boolean hasShardMissedUndo) {
        activateFilter("discard;");
        activateScript(FORWARD);
        deliverEmail("earlier");
        if (hasShardMissedUndo) {
            directive.setCommitStartedMs(1);
            recoverShard();
        }
        replayUndo(createFilterRepair("keep;"));
        if (!hasShardMissedUndo) {
            recoverShard();
        }
        deliverEmail("later");
        runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();

        assertThat(sendQueuedMail()).containsExactly("home@example.com: later");
        assertThat(listMessages()).containsExactly("INBOX: earlier", "INBOX: later");
        directive.clearCommitStartedMs();
        revertLastUndo();
        assertThat(revertLastUndo().getLateForwards()).isZero();
    }

    @Test
    void undoThatWasOpenAtAGapBeforeTheUpgradeForwardsOnlyLaterMail() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        activateFilter("discard;");
        activateScript(FORWARD);
        deliverEmail("earlier");
        replayUndo(createFilterRepair("keep;"));
        recoverShard();
        featureLevel = FeatureLevel.LATEST;
        deliverEmail("later");
        directive.setReplaySequence(directive.getSequence() + 1);
        runStep(UndoStep.UNDO_STEP_REPLAY);
        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(sendQueuedMail()).containsExactly("home@example.com: later");
        assertThat(listMessages()).containsExactly("INBOX: earlier", "INBOX: later");
    }

    @Test
    void discardedReplicaKeepsAQueuedForwardInInbox(@TempDir Path root) throws IOException {
        activateScript("if header :is \"Subject\" \"spam\" { discard; } else { " + FORWARD + " }");
        deliverEmail("a");
        deliverEmail("spam");
        assertThat(keepMail(root, 0)).containsExactly(Requests.ADDRESS, Requests.ADDRESS + ".discarded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardedReplicaKeepsOlderMailThatHasReturned(boolean isRepeat, @TempDir Path root) throws IOException {
        activateFilter("if header :is \"Subject\" \"a\" { discard; }");
        deliverEmail("shared");
        deliverEmail("a");
        long position = readMailbox(Requests.ADDRESS, StoredMailbox::getVersion);
        if (isRepeat) {
            activateFilter("keep;");
            deliverEmail("a");
        } else {
            runUndo(createFilterRepair("keep;"));
        }
        assertThat(keepMail(root, position)).containsExactly(Requests.ADDRESS);
        try (Stream<Path> files = Files.walk(root)) {
            assertThat(files.filter(file -> file.getParent().endsWith("cur"))
                            .findFirst()
                            .orElseThrow())
                    .content()
                    .startsWith("Subject: a");
        }
    }

    /** Returns the name of each kept message's Maildir. */
    private List<String> keepMail(Path root, long position) throws IOException {
        try (ShardView view = engine.context.openView()) {
            new KeptData(root).keepMailAfter(0, view, position, 0);
        }
        try (Stream<Path> files = Files.walk(root)) {
            return files.map(Path::getParent)
                    .filter(directory -> directory.endsWith("cur"))
                    .map(directory -> directory.getParent().getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    private void refuseQueuedMail() {
        relay.recipientReply = "550 unknown user";
        assertThat(sendQueuedMail()).isEmpty();
    }

    private void recoverShard() {
        shard.forceRecovery();
        for (boolean isComplete : List.of(false, true)) {
            call(ControlRequest.newBuilder().setCatchUp(CatchUp.newBuilder().setIsComplete(isComplete)));
        }
    }

    private List<String> listInboxKeywords() {
        return readMailbox(Requests.ADDRESS, mailbox -> mailbox.listMessages("INBOX")).stream()
                .flatMap(message -> message.flags().getKeywordsList().stream())
                .filter(keyword -> !keyword.equals("$UndoNotice"))
                .toList();
    }
}
