package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;

/** In these tests, {@code |} stands for a line ending. */
class RescannerTest {
    private static final String HAM = "{'action': 'no action'}";
    private static final String SPAM = "{'action': 'add header'}";
    private static final String RESULT = "X-Spamd-Result: default: False [5.50 / 6.00]; ";

    private final List<ScanRequest> requests = new ArrayList<>();
    private String mtaName = "mx";
    private String recipient = "ann@example.org";
    private String traceFields = "";
    private String sender = "s@example.org";

    @ParameterizedTest
    @CsvSource({"add header,X-Spam: Yes||", "reject,X-Spam: Yes||", "rewrite subject,|", "no action,|", "greylist,|"})
    void actionDecidesTheSpamField(String action, String expected) throws Exception {
        assertThat(rescan("X-Spam: Yes||", "{'action': '" + action + "'}")).isEqualTo(expected);
    }

    @Test
    void replyReplacesAndRemovesFields() throws Exception {
        String reply = """
                {'action': 'no action', 'milter': {'add_headers': {'B': 'new'},
                  'remove_headers': {'Authentication-Results': 0, 'Received': 1}}}""";
        assertThat(rescan("b: old|Authentication-Results: x|Received: y|X-Spam: Yes||", reply))
                .isEqualTo("B: new|Received: y||");
    }

    @Test
    void headerWithoutABodyGetsABlankLine() throws Exception {
        rescan("Subject: alert|", HAM);
        assertThat(getPostedContent()).isEqualTo("Subject: alert||");
    }

    @Test
    void upstreamFieldsReachTheScannerAndTheFilter() throws Exception {
        String upstream = "X-Spam-Flag: YES|X-Spam-Level: ***|X-Spam-Status: Yes, score=7.1 required=5.0|";
        assertThat(rescan(upstream + RESULT + "SPAM_FLAG(5.00)[]|X-Spam: Yes||", SPAM))
                .isEqualTo("X-Spam: Yes|" + upstream + "|");
        assertThat(getPostedContent()).isEqualTo(upstream + "|");
    }

    @Test
    void upstreamFlagThatTheFirstScanRemovedIsRestored() throws Exception {
        rescan("Subject: a|" + RESULT + "SPAM_FLAG(5.00)[]||text", SPAM);
        assertThat(getPostedContent()).isEqualTo("Subject: a|X-Spam: Yes||text");
    }

    @Test
    void fieldThatTheScannerIsConfiguredToAddIsNotScored() throws Exception {
        String milter = "'milter': {'remove_headers': {'X-Spam-Flag': 0}}}";
        assertThat(rescan(
                        "Subject: a|X-Spam-Flag: YES|X-Spam: Yes||",
                        _ -> "{'action': '" + (getPostedContent().contains("Flag") ? "add header" : "no action") + "', "
                                + milter))
                .isEqualTo("Subject: a||");
    }

    @ParameterizedTest
    @CsvSource({"X-Spam-Flag", "X-Junk"})
    void renamedSpamFieldFollowsTheAction(String name) throws Exception {
        String stored = "Subject: a|X-Rspamd-Action: add header|" + name + ": Yes||";
        assertThat(rescan(stored, SPAM)).isEqualTo(name + ": Yes|Subject: a||");
        assertThat(getPostedContent()).isEqualTo("Subject: a||");
        assertThat(rescan(stored, HAM)).isEqualTo("Subject: a||");
    }

    @Test
    void rewrittenSubjectFollowsTheAction() throws Exception {
        String stored = "To: b|Subject: *** SPAM *** news|From: a|X-Rspamd-Action: rewrite subject||";
        assertThat(rescan(stored, HAM)).isEqualTo("Subject: news|To: b|From: a||");
        assertThat(getPostedContent()).isEqualTo("To: b|Subject: news|From: a||");
        assertThat(rescan(stored, "{'action': 'rewrite subject', 'subject': '*** SPAM *** news'}"))
                .isEqualTo("Subject: *** SPAM *** news|To: b|From: a||");
    }

    @ParameterizedTest
    @CsvSource({
        "Subject: [SPAM] a|X-Rspamd-Action: rewrite subject||",
        "Subject: *** SPAM *** =?UTF-8?Q?=C3=A4?=|X-Rspamd-Action: rewrite subject||",
        "Subject: *** SPAM *** a||",
        "Subject: a|X-Spam-Flag: Yes||"
    })
    void irreversibleChangeIsNotScanned(String stored) {
        assertThatThrownBy(() -> rescan(stored, HAM)).isInstanceOf(UnknownInputException.class);
        assertThat(requests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "R_DKIM_ALLOW,R_DKIM_REJECT",
        "RCVD_COUNT_ZERO,RCVD_COUNT_ONE",
        "FROM_EQ_ENVFROM,FROM_NEQ_ENVFROM",
        "OTHER,FORGED_RECIPIENTS",
        "OTHER,DATE_IN_PAST"
    })
    void symbolOfAnotherInputRejectsTheReply(String firstSymbol, String newSymbol) throws Exception {
        String reply = "{'action': 'add header', 'score': 6.5, 'required_score': 6, 'symbols': {'" + newSymbol
                + "': {'score': 1}}}";
        assertThatThrownBy(() -> rescan(RESULT + firstSymbol + "(0.00)[]||", reply))
                .isInstanceOf(UnknownInputException.class);
        assertThat(rescan(RESULT + newSymbol + "(0.00)[]||", reply)).isEqualTo("X-Spam: Yes||");
    }

    @Test
    void signatureFailureAfterALineBreakRejectsTheReply() throws Exception {
        String reply = "{'action': 'add header', 'symbols': {'R_DKIM_REJECT': {'score': 1}}}";
        assertThatThrownBy(() -> rescan("A: b||" + "x".repeat(998) + "| x|", reply))
                .isInstanceOf(UnknownInputException.class);
        assertThat(rescan("A: b||" + "x".repeat(997) + "| x|", reply)).startsWith("X-Spam: Yes|");
    }

    @Test
    void ageOfTheEmailIsSubtractedFromTheScore() throws Exception {
        String reply = """
                {'action': 'add header', 'score': 9, 'required_score': 6, 'symbols': {'DATE_IN_PAST': {'score': 1}},
                 'milter': {'add_headers': {'X-Spamd-Result': 'default: False [9.00 / 6.00]'}}}""";
        assertThat(rescan(RESULT + "||", reply))
                .isEqualTo("X-Spam: Yes|X-Spamd-Result: default: False [8.00 / 6.00]||");
    }

    @Test
    void possiblyExemptRecipientRejectsTheReply() {
        assertThatThrownBy(() -> rescan(
                        "Cc: abuse@example.org||",
                        request -> request.headers().contains(Map.entry("Rcpt", "abuse@example.org")) ? HAM : SPAM))
                .hasMessageContaining("To and Cc");
        assertThatThrownBy(() -> rescan(
                        "Subject: a||", "{'action': 'add header', 'milter': {'add_headers': {'X-Spamd-Result': 'x'}}}"))
                .hasMessageContaining("exempt");
    }

    @ParameterizedTest
    @CsvSource({"X-Spam-Flag: YES|", "X-Spam-Level: ********|", "'X-Spam-Status: Yes, score=12.00|'"})
    void upstreamFieldStaysAlthoughTheFirstScanEndedBeforeScoringIt(String upstream) throws Exception {
        assertThat(rescan(upstream + RESULT + "FAULTY(7.00)[]|X-Spam: Yes||", HAM))
                .isEqualTo(upstream + "|");
    }

    @Test
    void levelAndStatusWithTheFirstScoreAreRemoved() throws Exception {
        assertThat(rescan("A: b|" + RESULT + "|X-Spam-Level: *****|X-Spam-Status: No, score=5.50||", HAM))
                .isEqualTo("A: b||");
    }

    @Test
    void symbolThatASpamScanMayHaveSkippedIsNoDifference() throws Exception {
        String reply = "{'action': 'no action', 'symbols': {'FORGED_RECIPIENTS': {'score': 2}}}";
        assertThat(rescan("A: b|" + RESULT + "FAULTY(7.00)[]|X-Spam: Yes||", reply))
                .isEqualTo("A: b||");
    }

    @ParameterizedTest
    @ValueSource(strings = {"OLD", "NEW"})
    void emailWithAnUnknownRecipientDoesNotBecomeSpam(String symbol) throws Exception {
        String stored = RESULT + "OLD(5.50)[]||";
        String reply = "{'action': 'add header', 'symbols': {'" + symbol + "': {'score': 5.5}}}";

        mtaName = "mx (Postfix)";
        assertThatThrownBy(() -> rescan(stored, reply)).hasMessageContaining("unknown recipient");
        assertThat(rescan("To: bob@example.org, carol@example.org|" + stored, reply))
                .startsWith("X-Spam: Yes|");
        // That address may be the MTA's alias of the known recipient.
        assertThatThrownBy(() -> rescan("To: bob@example.org|" + stored, reply))
                .hasMessageContaining("unknown recipient");
        traceFields = "X-Original-To: ann@example.org\r\n";
        assertThat(rescan("To: bob@example.org|" + stored, reply)).startsWith("X-Spam: Yes|");
        traceFields = "";
        mtaName = "mx (Postfix) for <ann@example.org>; 1 Jan 2020 00:00:00 +0000";
        assertThat(rescan(stored, reply)).startsWith("X-Spam: Yes|");
    }

    @ParameterizedTest
    @CsvSource({
        "Ann@EXAMPLE.org,ann@example.org",
        "ann+tag@example.org,ann@example.org",
        "ann@example.org,\"ann\"@example.org",
        "ann@bücher.example,ann@xn--bcher-kva.example",
        "ann@xn--bcher-kva.example,ann@bücher.example"
    })
    void anotherSpellingIsNoSecondRecipient(String address, String envelopeAddress) {
        recipient = envelopeAddress;
        mtaName = "mx (Postfix)";
        assertThatThrownBy(() -> rescan("To: " + address + "|" + RESULT + "||", SPAM))
                .hasMessageContaining("unknown recipient");
    }

    @Test
    void spamWithoutExtendedFieldsFollowsTheCorrectedScanner() throws Exception {
        assertThat(rescan("A: b|X-Spam: Yes||", _ -> getPostedContent().contains("X-Spam") ? SPAM : HAM))
                .isEqualTo("A: b||");
    }

    @ParameterizedTest
    @CsvSource({
        "c.d@googlemail.com,cd@gmail.com",
        "c.d@gmail.com,c.d@GoogleMail.com",
        "'\"a,b\"@example.org','a,b@example.org'"
    })
    void scannersSpellingOfTheSenderIsNoRewriting(String envelopeSender, String reportedSender) throws Exception {
        sender = envelopeSender;
        assertThat(rescan(RESULT + "FROM_NEQ_ENVFROM(0.00)[a@example.net," + reportedSender + "]||", HAM))
                .isEqualTo("|");
    }

    /** The reason goes to the node's log, and a sender can write the fields that the milter does not replace. */
    @Test
    void reasonForAKeptVerdictQuotesNoHeaderText() {
        assertThatThrownBy(() -> rescan(
                        RESULT + "RCVD_COUNT_SECRET(0.00)[]||",
                        "{'action': 'no action', 'symbols': {'RCVD_COUNT_ZERO': {'score': 0}}}"))
                .hasMessageContaining("RCVD_COUNT_ZERO")
                .hasMessageNotContaining("SECRET");
        assertThatThrownBy(() -> rescan(
                        RESULT + "UPSTREAM(7.00)[]|SECRET: Yes||",
                        _ -> getPostedContent().contains("SECRET")
                                ? "{'action': 'add header', 'symbols': {'UPSTREAM': {'score': 7}}}"
                                : HAM))
                .hasMessageContaining("upstream")
                .hasMessageNotContaining("SECRET");
    }

    @Test
    void spamStaysIfARemovedUpstreamFlagExplainsTheFirstScan() throws Exception {
        Function<ScanRequest, String> scoreFlag = _ -> getPostedContent().contains("X-Spam: Yes|")
                ? "{'action': 'add header', 'symbols': {'UPSTREAM': {'score': 7}}}"
                : HAM;

        assertThatThrownBy(() -> rescan("A: b|" + RESULT + "UPSTREAM(7.00)[]|X-Spam: Yes||", scoreFlag))
                .hasMessageContaining("upstream X-Spam");
        assertThat(rescan("A: b|" + RESULT + "FAULTY(7.00)[]|X-Spam: Yes||", scoreFlag))
                .isEqualTo("A: b||");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RESULT + "FROM_NEQ_ENVFROM(0.00)[a@example.net,|\t%s]||",
                "From: %s|" + RESULT + "FROM_EQ_ENVFROM(0.00)[]||"
            })
    void localPartThatTheMtaRewroteRejectsTheReply(String stored) throws Exception {
        assertThatThrownBy(() -> rescan(stored.formatted("root@example.org"), HAM))
                .hasMessageContaining("another local part");
        // rspamd reports a sender without its tag and quotes, and at some domains without its dots.
        sender = "\"Ro.ot+tag\"@example.org";
        assertThat(rescan(stored.formatted("root@example.org"), HAM)).doesNotContain("X-Spam");
    }

    @Test
    void senderThatTheMtaRewroteRejectsTheReply() throws Exception {
        String reply = "{'action': 'no action', 'symbols': {'FROM_NEQ_ENVFROM': {'score': 0}}}";
        String stored = RESULT + "FROM_HAS_DN(0.00)[]; FROM_NEQ_ENVFROM(0.00)[a@example.net,s@%s]||";

        assertThat(rescan(stored.formatted("Example.org"), reply)).isEqualTo("|");
        assertThatThrownBy(() -> rescan(stored.formatted("example.net"), reply)).hasMessageContaining("another domain");
        assertThatThrownBy(() -> rescan(RESULT + "FROM_HAS_DN(0.00)[]||", reply))
                .hasMessageContaining("no valid envelope");
    }

    private String getPostedContent() {
        return requests.getLast().content().toStringUtf8().replace("\r\n", "|");
    }

    private String rescan(String stored, String reply) throws Exception {
        return rescan(stored, _ -> reply);
    }

    /** Returns the email as a replay's filter sees it. */
    private String rescan(String stored, Function<ScanRequest, String> createReply) throws Exception {
        String content = stored.replace("|", "\r\n");
        ScanInput input = ScanInput.parse(
                sender,
                (traceFields + "Received: from a (a [192.0.2.1]) by " + mtaName + "\r\n" + content).getBytes(UTF_8));
        ScanAnswer answer = Rescanner.rescan(input, recipient, request -> {
            requests.add(request);
            return RspamdReplies.parse(RspamdRepliesTest.markReply(createReply.apply(request)));
        });
        return new String(ScannerFields.replace(content.getBytes(UTF_8), answer), UTF_8).replace("\r\n", "|");
    }
}
