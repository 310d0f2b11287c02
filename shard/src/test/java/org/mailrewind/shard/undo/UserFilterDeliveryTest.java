package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.OutboxService;
import org.mailrewind.shard.outbox.TestRelay;

class UserFilterDeliveryTest extends UserFilterFixture {
    private static final String TO_USER = "To: Ann <ANN+tag@example.org>";

    @Test
    void scriptReplacesTheSiteFiltersInboxTarget() {
        activateFilter("""
                require "imap4flags";
                if header :is "Subject" "spam" { fileinto "Junk"; }
                else { fileinto :copy "Archive"; addflag "$Site"; }""");
        call(Requests.putScript(
                "part", USER_EXTENSIONS + "if body :contains \"Text\" { fileinto :create \"Work\"; }", false));
        activateScript("include \"part\";");
        deliverEmail("spam");
        deliverEmail("ham");
        assertThat(listMessages()).containsExactly("Archive: ham", "Junk: spam", "Work: ham");
        assertThat(readMailbox(Requests.ADDRESS, mailbox -> mailbox.listMessages("Work"))
                        .getFirst()
                        .flags()
                        .getKeywordsList())
                .containsExactly("$Site");
    }

    @ParameterizedTest
    @ValueSource(strings = {FORWARD + " include \"missing\";", "syntax error", "redirect \"ann@example.org\";"})
    void failedScriptFilesIntoInbox(String commands) {
        activateScript(commands);
        deliverEmail("a");
        assertThat(listMessages()).containsExactly("INBOX: a");
        assertThat(countQueuedMail()).isZero();
    }

    @Test
    void forwardIsSentOnceDespiteRepeats() {
        activateScript(FORWARD);
        deliverEmail("a", "Return-Path: <bob@example.net>", "X-Note: b\n.\r\n.c");
        deliverEmail("a");
        sendQueuedMail();
        deliverEmail("a");
        sendQueuedMail();
        assertThat(relay.acceptedMail)
                .containsExactly(
                        new TestRelay.Mail(
                                "bob@example.net",
                                "home@example.com",
                                "X-Sieve-Redirected-From: ann@example.org\r\nX-Note: b\r\n..\r\n..c\r\nSubject: a\r\n\r\nText\r\n"));
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void forwardingLoopEndsInInbox() {
        activateScript(FORWARD);
        deliverEmail("a", "X-Sieve-Redirected-From: Ann@example.org");
        deliverEmail("b", "Delivered-To: ann@example.org", "Delivered-To: ann@example.org");
        deliverEmail("c", "Received: x\r\n".repeat(50) + "Received: x");
        deliverEmail("d", "Delivered-To: ann@example.org", "X-Sieve-Redirected-From: other@example.org");
        String hop = "Delivered-To: ann@example.org\r\nReceived: x";
        deliverEmail("e", hop, hop);
        deliverEmail("f", hop, hop, hop);
        assertThat(listMessages()).containsExactly("INBOX: a", "INBOX: b", "INBOX: c", "INBOX: f");
        assertThat(sendQueuedMail()).containsExactly("home@example.com: d", "home@example.com: e");
    }

    @Test
    void refusedForwardGoesToInboxUnlessACopyWasKept() {
        hijackScript(FORWARD + " if header :is \"Subject\" \"b\" { fileinto \"Archive\"; }");
        deliverEmail("a");
        deliverEmail("b");
        relay.recipientReply = "550 unknown user";
        assertThat(sendQueuedMail()).isEmpty();
        assertThat(listMessages()).containsExactly("Archive: b", "INBOX: a");

        assertThat(runUndo(createFilterRepair("keep;")).getMailboxesChanged()).isZero();
        runUndo(cancelHijacker());
        assertThat(listMessages()).containsExactly("INBOX: a", "INBOX: b");
        assertThat(revertLastUndo().getLateForwards()).isZero();
        assertThat(listMessages()).containsExactly("Archive: b", "INBOX: a");
    }

    @Test
    void mailIsRepeatedOnlyAfterADeferralOrALostAnswer() {
        activateScript(FORWARD);
        deliverEmail("a");
        relay.greeting = "554 no service";
        relay.finalReply = List.of("451 later", "", "250 queued").iterator()::next;
        try (OutboxService outbox = startOutbox(Duration.ZERO)) {
            waitUntil(() -> outbox.getAge().toMillis() > 500);
            assertThat(outbox.getEntryCount()).isOne();
            relay.greeting = "220 ready";
            waitUntil(() -> countQueuedMail() == 0);
        }
        assertThat(relay.acceptedMail).hasSize(2);
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void competingSendersSendEachEntryOnce() {
        activateScript(FORWARD);
        IntStream.range(0, 100).forEach(index -> deliverEmail("m" + index));
        try (var _ = startOutbox(Duration.ZERO)) {
            sendQueuedMail();
        }
        assertThat(relay.acceptedMail).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void vacationRepliesOncePerPeriod() {
        activateScript("vacation :from \"Änn <ann@example.org>\" \"Zurück im Mai\";");
        deliverEmail("Grüße", TO_USER, "Message-ID: <1@example.net>", "Auto-Submitted: no");
        deliverEmail("b", TO_USER);
        assertThat(sendQueuedMail()).containsExactly("bob@example.net: Auto: Grüße");
        assertThat(relay.acceptedMail.getFirst().sender()).isEmpty();
        assertThat(relay.acceptedMail.getFirst().data())
                .contains(
                        "From: =?UTF-8?B?w4Rubg==?=\r\n <ann@example.org>",
                        "In-Reply-To: <1@example.net>",
                        "Auto-Submitted: auto-replied",
                        "\r\n\r\nZurück im Mai");
        assertThat(listMessages()).hasSize(2);
    }

    @Test
    void vacationIgnoresListsBouncesAndSpam() {
        activateScript("vacation \"away\"; if exists \"X-Spam\" { fileinto \"Junk\"; }");
        for (String field : List.of(
                "List-Id: <l.example.net>", "Precedence: Bulk", "Auto-Submitted: auto-replied", "X-Spam: Yes")) {
            deliverEmail(field, TO_USER, field);
        }
        deliverEmail("no recipient");
        for (String sender : List.of("", "MAILER-DAEMON@example.net", "list-request@example.net", Requests.ADDRESS)) {
            MailboxRequest.Builder request = Requests.deliver("from " + sender);
            request.getDeliverBuilder()
                    .setContent(createContent("a", TO_USER))
                    .getEnvelopeBuilder()
                    .setSender(sender);
            call(request);
        }
        assertThat(listMessages()).hasSize(9);
        assertThat(countQueuedMail()).isZero();
    }

    @Test
    void vacationCountsAliasesAsOwnAddresses() {
        ControlRequest.Builder alias = ControlRequest.newBuilder();
        alias.getSetAliasBuilder().setAlias("sales@example.org").setMailbox(Requests.ADDRESS);
        call(alias);
        activateScript("vacation \"away\";");
        deliverEmail("blind copy", "To: other@example.org");
        deliverEmail("alias 1", "Cc: other@example.org, Sales+x@example.org");
        deliverEmail("alias 2", "To: sales@example.org");
        assertThat(sendQueuedMail()).singleElement().asString().startsWith("bob@example.net: Auto: alias");
    }

    @Test
    void rejectionWaitsForItsDelay() {
        activateScript("if header :is \"Subject\" \"a\" { reject \"No thanks\"; } else { " + FORWARD + " }");
        deliverEmail("a");
        deliverEmail("b");
        try (var _ = startOutbox(Duration.ofHours(1))) {
            waitUntil(() -> countQueuedMail() < 2);
        }
        assertThat(relay.acceptedMail).extracting(TestRelay.Mail::recipient).containsExactly("home@example.com");
        assertThat(sendQueuedMail()).containsExactly("bob@example.net: Rejected: a", "home@example.com: b");
        assertThat(relay.acceptedMail.getLast().data()).contains("No thanks", "report-type=disposition-notification");
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void scriptRunsOnMailWhoseSiteFolderIsMissing() {
        activateFilter("fileinto \"Lists\";");
        activateScript("redirect :copy \"home@example.com\"; fileinto \"Archive\";");
        deliverEmail("a");
        call(Requests.createFolder("Lists").setClientAddress(HIJACKER));
        deliverEmail("b");
        assertThat(listMessages()).containsExactly("Archive: a", "Lists: b");
        assertThat(sendQueuedMail()).containsExactly("home@example.com: a");

        runUndo(cancelHijacker());
        assertThat(listMessages()).containsExactly("Archive: a", "Archive: b");
    }

    @Test
    void siteFolderBeyondTheFolderLimitStandsForInbox() {
        Verdict verdict = Verdict.newBuilder()
                .addTargets(Target.newBuilder().setFolder("Lists").setCreate(true))
                .build();
        assertThat(Deliveries.resolveMissingFolders(verdict, FolderNames.FILTER_FOLDER_LIMIT - 1, _ -> false))
                .isEqualTo(verdict);
        assertThat(Deliveries.resolveMissingFolders(verdict, FolderNames.FILTER_FOLDER_LIMIT, _ -> false))
                .isEqualTo(Deliveries.KEEP);
    }
}
