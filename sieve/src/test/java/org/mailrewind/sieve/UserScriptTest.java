package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;

class UserScriptTest {
    static final String EMAIL = """
            Received: from b.example (a; b) by c.example; Mon, 1 Mar 2027 00:30:00 +0000
            Received: from a.example by b.example; Sun, 28 Feb 2027 23:45:10 +0000
            Date: Sun, 28 Feb 2027 18:44:59 -0500
            From: ann@a.example
            To: bob@c.example
            Cc: carl@c.example
            Subject: Invoice 17

            The total is 12 euros.
            """;

    static final Map<String, String> INCLUDED_SCRIPTS = Map.of(
            "files", "if address \"cc\" \"carl@c.example\" { fileinto \"Included\"; }",
            "returns", "return; fileinto \"Unreachable\";",
            "stops", "stop;",
            "counts", "global \"n\"; set \"n\" \"${n}x\"; set \"local\" \"inner\";",
            "body", "if body :contains \"euros\" { fileinto \"Euros\"; }",
            "recurses", "include \"recurses\";");

    /** A script, or a test that files into Yes, and its sorted actions. {@link DovecotAgreementTest} runs them too. */
    static final Map<String, String> ACTIONS_BY_SCRIPT =
            """
            redirect "x@example.org";                                            | x@example.org
            redirect :copy "X Y <x@example.org>"; redirect :copy "x@example.org"; | INBOX x@example.org
            redirect "x@example.org"; fileinto "A";                              | A x@example.org
            reject "No.";                                                        | reject
            ereject "No."; discard;                                              | reject
            vacation "Away.";                                                    | INBOX vacation
            vacation :seconds 90000 "Away."; redirect "x@example.org";           | vacation x@example.org
            anyof (header :contains "subject:" "", exists "a b", header :index 1 :contains "to " "") | INBOX
            header :contains ["", "subject"] "17"                                | Yes
            date :originalzone "date" "iso8601" "2027-02-28T18:44:59-05:00"      | Yes
            date :zone "+0000" "date" "iso8601" "2027-02-28T23:44:59Z"           | Yes
            date :zone "+0530" "date" "date" "2027-03-01"                        | Yes
            date :zone "+0530" "date" "std11" "Mon, 01 Mar 2027 05:14:59 +0530"  | Yes
            date :originalzone "date" "weekday" "0"                              | Yes
            date :originalzone "date" "julian" "61464"                           | Yes
            date :originalzone "date" "zone" "-0500"                             | Yes
            date :originalzone :value "ge" "date" "HOUR" "19"                    | INBOX
            date :originalzone "received" "time" "00:30:00"                      | Yes
            date :matches "subject" "year" "*"                                   | INBOX
            date :count "eq" "received" "year" "1"                               | Yes
            header :index 1 :last :contains "received" "from a.example"                | Yes
            header :index 1 :contains "received" "from a.example"                | INBOX
            header :index 3 :last :contains "received" ""                        | INBOX
            address :index 1 :localpart "cc" "carl"                              | Yes
            include "files";                                                     | Included
            if exists "to" { include "files"; } if header :contains "subject" "17" { keep; } | INBOX Included
            include "returns"; fileinto "A";                                     | A
            include "stops"; fileinto "A";                                       | INBOX
            return; fileinto "A";                                                | INBOX
            include :optional "missing"; fileinto "A";                           | A
            include "counts"; include "counts"; fileinto "A${global.n}${n}${local}"; | Axx
            global "n"; set "n" "y"; include "counts"; include :once "counts"; fileinto "${n}"; | yx
            """.lines().map(line -> line.split(" *\\| ", 2)).collect(toMap(cells -> cells[0], cells -> cells[1]));

    static String completeScript(String text) {
        return UserScript.listExtensions(true).stream()
                        .filter(name -> !name.equals("spamtest"))
                        .collect(joining("\", \"", "require [\"", "\"];\n"))
                + (text.endsWith(";") || text.endsWith("}") ? text : "if " + text + " { fileinto \"Yes\"; }");
    }

    static SieveInput createInput(String email) {
        ByteBuffer bytes = ByteBuffer.wrap(email.replace("\n", "\r\n").getBytes(UTF_8));
        return new SieveInput("ann@a.example", "bob@c.example", bytes.limit(), bytes, () -> bytes, _ -> false);
    }

    private static ScriptResult runScript(String text, SieveInput input) throws SieveSyntaxException {
        Map<String, UserScript> scripts = new HashMap<>();
        for (Map.Entry<String, String> script : INCLUDED_SCRIPTS.entrySet()) {
            scripts.put(script.getKey(), UserScript.compile(completeScript(script.getValue())));
        }
        long timeMs = Instant.parse("2027-03-01T00:30:05Z").toEpochMilli();
        return UserScript.compileNew(completeScript(text), true, FeatureLevel.LATEST, _ -> {})
                .evaluate(
                        input,
                        new UserScript.Context(timeMs, DecodingVersion.LATEST, FeatureLevel.LATEST, "", scripts::get),
                        _ -> {},
                        _ -> {});
    }

    private static ScriptResult runScript(String text) throws SieveSyntaxException {
        return runScript(text, createInput(EMAIL));
    }

    @Test
    void severalBodyTransformsFitTheMemoryLimit() throws SieveSyntaxException {
        SieveInput input = createInput("Content-Type: text/html; charset=tis-620\n\n" + "\u00a1".repeat(4 << 20));

        assertThat(runScript("anyof (body :text \"x\", body :raw \"x\", body :content \"\" \"x\")", input)
                        .error())
                .isNull();
    }

    private static String describeActions(ScriptResult result) {
        return Stream.concat(
                        result.targets().stream().map(SieveTarget::folder),
                        result.outboundActions().stream().map(action -> switch (action) {
                            case OutboundAction.Redirect redirect -> redirect.address();
                            case OutboundAction.Reject _ -> "reject";
                            case OutboundAction.Vacation _ -> "vacation";
                        }))
                .sorted()
                .collect(joining(" "));
    }

    private static void assertRuntimeError(ScriptResult result, String expectedError) {
        assertThat(result.error()).contains(expectedError);
        assertThat(describeActions(result)).isEqualTo("INBOX");
    }

    @Test
    void scriptsTakeTheirActions() throws Exception {
        for (Map.Entry<String, String> expected : ACTIONS_BY_SCRIPT.entrySet()) {
            ScriptResult result = runScript(expected.getKey());
            assertThat(result.error()).as(expected.getKey()).isNull();
            assertThat(describeActions(result)).as(expected.getKey()).isEqualTo(expected.getValue());
        }
    }

    /** As in the example of RFC 5260 6.1. Dovecot 2.3.19 does not match here. */
    @Test
    void dateReadsTheFieldAtItsIndex() throws Exception {
        assertThat(describeActions(runScript("date :index 2 :originalzone \"received\" \"time\" \"23:45:10\"")))
                .isEqualTo("Yes");
    }

    @Test
    void currentDateIsTheGivenTimeInUtcByDefault() throws Exception {
        assertThat(describeActions(runScript("currentdate \"iso8601\" \"2027-03-01T00:30:05Z\"")))
                .isEqualTo("Yes");
        assertThat(describeActions(runScript("currentdate :zone \"-0100\" :value \"le\" \"date\" \"2027-02-28\"")))
                .isEqualTo("Yes");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fileinto "A"; reject "No.";                           | conflicts with
            reject "No."; vacation "Away.";                       | conflicts with
            vacation "A"; vacation "B";                           | only once
            redirect "x@example.org"; include "missing";          | "missing" does not exist
            discard; include "recurses";                          | includes itself
            set "a" "x@example.org> NOTIFY=NEVER"; redirect "${a}"; | expected one address
            """)
    void runtimeErrorKeepsTheEmailAndSendsNothing(String script, String expectedError) throws Exception {
        assertRuntimeError(runScript(script), expectedError);
    }

    @Test
    void limitsAreRuntimeErrors() throws Exception {
        String redirects = IntStream.range(0, UserScript.MAX_REDIRECT_COUNT)
                .mapToObj(index -> "redirect \"u" + index + "@example.org\";")
                .collect(joining());
        assertThat(runScript(redirects).outboundActions()).hasSize(UserScript.MAX_REDIRECT_COUNT);
        assertRuntimeError(runScript(redirects + "redirect \"x@example.org\";"), "more than 16 addresses");
        assertRuntimeError(runScript("include \"files\";".repeat(UserScript.MAX_INCLUDE_COUNT + 1)), "may include 64");
        assertRuntimeError(
                runScript("body :raw :regex \"(a?){900}b\"", createInput(EMAIL + "a".repeat(1 << 20))), "steps");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            redirect "nobody";                         | expected one address
            redirect "a@example.org, b@example.org";   | expected one address
            vacation :from "Bob" "Away.";              | expected one address
            vacation :days 1 :seconds 1 "Away.";       | only one of
            currentdate :zone "CET" "hour" "1"         | expected a time zone
            currentdate :originalzone "hour" "1"       | does not take
            currentdate "week" "1"                     | unknown date part
            header :last "received" "a"                | needs ':index'
            header :index 0 "received" "a"             | the index 1
            include :global "shared";                  | no global scripts
            include "${name}";                         | must not contain a variable
            """)
    void invalidScriptIsRefused(String script, String expectedError) {
        assertThatThrownBy(() -> runScript(script))
                .isInstanceOf(SieveSyntaxException.class)
                .hasMessageContaining(expectedError);
    }

    @Test
    void outboundActionsNeedARelay() {
        assertThat(UserScript.listExtensions(false)).contains("date").doesNotContain("vacation", "reject");
        for (String script : List.of("redirect \"x@example.org\";", "require \"vacation\";")) {
            assertThatThrownBy(() -> UserScript.compileNew(script, false, FeatureLevel.LATEST, _ -> {}))
                    .hasMessageContaining("relay.address");
        }
    }

    @Test
    void vacationHandleIgnoresTheValuesOfVariables() throws Exception {
        String script = """
                if header :matches "subject" "*" {
                  vacation :days 0 :subject "Re: ${1}" :from "Bob <bob@c.example>" :addresses ["b@C.example"] "Away.";
                }""";
        OutboundAction.Vacation first =
                (OutboundAction.Vacation) runScript(script).outboundActions().getFirst();
        assertThat(runScript(script, createInput("Subject: =?utf-8?q?a=0D=0ABcc:_x?=\n\n"))
                        .outboundActions())
                .containsExactly(new OutboundAction.Vacation(
                        "Away.",
                        false,
                        "Re: a Bcc: x",
                        "Bob <bob@c.example>",
                        List.of("b@c.example"),
                        Duration.ofDays(1),
                        first.handle()));
        OutboundAction.Vacation edited = (OutboundAction.Vacation) runScript(script.replace("Away.", "Back soon."))
                .outboundActions()
                .getFirst();
        assertThat(edited.handle()).isNotEqualTo(first.handle());
    }

    @Test
    void includedScriptsShareOneReadOfTheBody() throws Exception {
        ByteBuffer email = createInput(EMAIL).headers();
        AtomicInteger readCount = new AtomicInteger();
        SieveInput input = new SieveInput(
                "",
                "",
                email.limit(),
                email,
                () -> {
                    readCount.incrementAndGet();
                    return email;
                },
                _ -> false);
        assertThat(describeActions(runScript("include \"body\"; if body :contains \"total\" { keep; }", input)))
                .isEqualTo("Euros INBOX");
        assertThat(readCount).hasValue(1);
    }
}
