package org.mailrewind.shard.undo;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.sieve.UserScript;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** The limits of one delivery, across the scripts that it includes. */
class UserFilterLimitTest extends UserFilterFixture {
    private static final String FURTHER_EXTENSIONS = "require [\"regex\", \"variables\"];";
    private static final String ARCHIVE = "fileinto \"Archive\";";
    private static final String LONG_VARIABLE = "set \"a\" \"" + ".".repeat(4096) + "\";";

    @Test
    void includedScriptsShareTheLimitOnTheCompiledSize() {
        for (int index = 0; index < 3; index++) {
            String prefix = "\"" + index + "x";
            putScript(
                    "part" + index,
                    "if header :regex \"Subject\" [" + repeat(80, key -> prefix + key + "(abcdefghij){300}\",")
                            + "\"z\"] {}");
        }
        activateScript("include \"part0\"; include \"part1\";" + ARCHIVE);
        deliverWithRetries("a");
        activateScript("include \"part0\"; include \"part1\"; include \"part2\";" + ARCHIVE);
        deliverWithRetries("b");

        assertThat(listMessages()).containsExactly("Archive: a", "INBOX: b");
        assertThat(readLastRun().getError()).contains("64 MiB");
    }

    @Test
    void mailboxTestsAreLimitedAcrossIncludes() {
        assertIncludesFail(repeat(20, index -> "if mailboxexists \"" + index + "\" {}"), "1024 'mailboxexists'");
        assertIncludesFail(repeat(5, index -> "if duplicate :uniqueid \"" + index + "\" {}"), "256 'duplicate'");
        assertIncludesFail(repeat(5, index -> "if mailboxexists \"" + "x".repeat(1000) + "\" {}"), "262144 characters");
    }

    @Test
    void keywordsOfAllTargetsAreLimited() {
        activateScript("addflag \"" + repeat(250, index -> index + "k".repeat(200) + " ") + "\";"
                + repeat(8, index -> "fileinto :create \"F" + index + "\";"));
        deliverWithRetries("a");

        assertThat(listMessages()).containsExactly("INBOX: a");
        assertThat(readLastRun().getError()).contains("262144 characters");
    }

    @Test
    void runTimePatternsCountAsMemory() {
        putScript(
                "main",
                "set \"r\" \"(abcdefghij){300}\"; if string :regex \"a\" [" + "\"${r}\",".repeat(100) + "\"a\"] {}"
                        + ARCHIVE);
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("a");

        assertThat(listMessages()).containsExactly("INBOX: a");
        assertThat(readLastRun().getError()).contains("32 MiB of memory");
    }

    @Test
    void expansionsCountAsSteps() {
        assertIncludesFail(LONG_VARIABLE + ("set \"b\" \"" + "${a}".repeat(47) + "\";").repeat(6), "500000000 steps");
    }

    @Test
    void includedScriptReleasesItsMemory() {
        putScript("part", "if header :is \"X-Long\" \"x\" {}");
        activateScript("include \"part\";".repeat(UserScript.MAX_INCLUDE_COUNT) + ARCHIVE);
        deliverWithRetries("a", "X-Long: a\r\n".repeat(10_000) + "X-Long: b");

        assertThat(listMessages()).containsExactly("Archive: a");
    }

    @Test
    void failedRunTracksNoId() {
        activateScript(
                "if duplicate :uniqueid \"id\" { discard; } elsif header :is \"Subject\" \"a\" { include \"missing\"; }");
        deliverWithRetries("a");
        deliverWithRetries("b");
        deliverWithRetries("c");

        assertThat(listMessages()).containsExactly("INBOX: a", "INBOX: b");
    }

    @Test
    void includeOnceSkipsTheActiveScript() {
        putScript("part", "include :once \"main\";");
        activateScript("include :once \"part\"; vacation \"Away\";" + ARCHIVE);
        deliverWithRetries("a");

        assertThat(listMessages()).containsExactly("Archive: a");
    }

    @Test
    void deliveryBelowLevel5ReplaysWithItsOwnLimits() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        activateScript(repeat(UserScript.MAX_FOLDER_TEST_COUNT + 1, _ -> "if mailboxexists \"A\" {}") + ARCHIVE);
        deliverWithRetries("old");
        featureLevel = FeatureLevel.LATEST;
        createSnapshot();
        deliverWithRetries("new");
        assertThat(listMessages()).containsExactly("Archive: old", "INBOX: new");

        runUndo(createFilterRepair("fileinto :copy \"Drafts\";"));
        assertThat(listMessages()).containsExactly("Archive: old", "Drafts: new", "Drafts: old", "INBOX: new");
    }

    @Test
    void fullOutboxKeepsTheEmailInsteadOfRejectingIt() {
        int textLength = 180_000;
        activateScript("reject \"" + "x".repeat(textLength) + "\";");
        long maxCount = FilterUsage.MAX_BYTES / textLength + 1;
        for (int index = 0; index <= maxCount; index++) {
            deliverWithRetries("email" + index);
        }

        assertThat(countQueuedMail()).isEqualTo(maxCount);
        assertThat(listMessages()).containsExactly("INBOX: email" + maxCount);
        assertThat(runUndo(createFilterRepair("keep;")).getChanges()).isZero();
    }

    @Test
    void repeatOfAStoredEmailGetsTheResultOfItsLongRun() {
        putScript("main", "require \"date\";" + createSlowRules(40));
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("a");
        long firstRunTimeMs = readLastRun().getTimeMs();
        long firstVersion = readMailbox(Requests.ADDRESS, StoredMailbox::getVersion);
        deliverWithRetries("a");

        assertThat(readMailbox(Requests.ADDRESS, StoredMailbox::getVersion)).isGreaterThan(firstVersion);
        assertThat(readLastRun().getTimeMs()).isEqualTo(firstRunTimeMs).isPositive();
    }

    @Test
    void retryWithAnotherSignatureGetsTheResultOfALongRunWhileItsDuplicateTestHolds() {
        putScript(
                "main",
                "require \"date\"; if duplicate :uniqueid \"id\" :seconds 3600 {" + createSlowRules(40) + ARCHIVE
                        + "}");
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("first");
        deliverSignedEmail("1");
        long firstRunTimeMs = readLastRun().getTimeMs();

        deliverSignedEmail("2");
        assertThat(readLastRun().getTimeMs()).isEqualTo(firstRunTimeMs).isPositive();

        clockOffset = Duration.ofHours(2);
        deliverSignedEmail("2");
        assertThat(readLastRun().getTimeMs()).isGreaterThan(firstRunTimeMs);
    }

    @Test
    void repeatOfAForwardedEmailGetsTheResultOfItsLongRun() {
        putScript("main", "require \"date\";" + createSlowRules(35) + FORWARD);
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("a");
        long firstRunTimeMs = readLastRun().getTimeMs();
        deliverWithRetries("a");

        assertThat(listMessages()).isEmpty();
        assertThat(readLastRun().getTimeMs()).isEqualTo(firstRunTimeMs).isPositive();
    }

    @Test
    void repeatOfARejectedEmailIsFilteredAsOfItsOwnTime() {
        putScript("main", "require [\"date\", \"reject\"];" + createSlowRules(35) + "reject \"closed\";");
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("a");
        long firstRunTimeMs = readLastRun().getTimeMs();
        deliverWithRetries("a");

        assertThat(readLastRun().getTimeMs()).isGreaterThan(firstRunTimeMs);
    }

    @Test
    void repeatOfADiscardedEmailIsFilteredWithItsOwnReceivedField() {
        putScript("main", createSlowRules(35) + "if header :contains \"Received\" \"Monday\" { discard; }");
        call(Requests.start().setActivateScript("main"));
        deliverWithRetries("a", "Received: by server; Monday");
        deliverWithRetries("a", "Received: by server; Friday");

        assertThat(listMessages()).containsExactly("INBOX: a");
    }

    private void deliverSignedEmail(String signature) {
        MailboxRequest.Builder request = Requests.deliver(signature);
        request.getDeliverBuilder().setContent(createContent("signed", "DKIM-Signature: " + signature));
        callWithRetries(() -> call(request));
    }

    @Test
    void replayTracksNoIdOfAMailboxAtItsLimit() {
        activateScript("if duplicate :uniqueid \"id\" { discard; }");
        Command.Builder command = Requests.createCommand(Requests.deliver("a"), "INBOX");
        command.getMailboxBuilder()
                .setScriptPosition(
                        readMailbox(Requests.ADDRESS, mailbox -> new ScriptTable(mailbox).getCurrentPosition()))
                .setUserFilter(UserFilterRun.newBuilder().setReadsMailbox(true).setIsTrackingDisabled(true));
        shard.submitCommand(command);
        deliverWithRetries("b");

        runUndo(createFilterRepair("fileinto :copy \"Drafts\";"));
        assertThat(listMessages()).containsExactly("Drafts: a", "Drafts: b", "INBOX: a", "INBOX: b");
    }

    @Test
    void stoppedReplayCancelsTheScript() {
        putScript("main", createSlowRules(1));
        call(Requests.start().setActivateScript("main"));
        activateFilter("discard;");
        deliverEmail("a");
        ResolvedRepair repair = ResolvedRepair.newBuilder()
                .setUndo(1)
                .setLastFilterVersion(1)
                .setRulesVersion(
                        RulesVersion.forFeatureLevel(FeatureLevel.LATEST).getStoredNumber())
                .setRepair(createFilterRepair("keep;"))
                .build();

        assertThatThrownBy(() -> readMailbox(
                        Requests.ADDRESS,
                        mailbox -> new MailboxReplayer(
                                        ShardPlan.createForRepair(mailbox.getShard(), repair),
                                        new Address(Requests.ADDRESS),
                                        mailbox)
                                .catchUp(mailbox, () -> true)))
                .isInstanceOf(CancellationException.class);
    }

    /** Each rule takes about 10 million steps. */
    private static String createSlowRules(int count) {
        return "set \"a\" \"" + "a".repeat(4096) + "\";" + "if string :regex \"${a}\" \"a.{0,800}b\" {}".repeat(count);
    }

    private void assertIncludesFail(String commands, String expectedError) {
        putScript("part", commands);
        activateScript("include \"part\";".repeat(UserScript.MAX_INCLUDE_COUNT) + ARCHIVE);
        deliverWithRetries(expectedError);

        assertThat(listMessages()).contains("INBOX: " + expectedError);
        assertThat(readLastRun().getError()).contains(expectedError);
    }

    private void putScript(String name, String commands) {
        call(Requests.putScript(name, USER_EXTENSIONS + FURTHER_EXTENSIONS + commands, false));
    }

    private void deliverWithRetries(String subject, String... fields) {
        callWithRetries(() -> deliverEmail(subject, fields));
    }

    /** A delivery is refused while its filter is running. */
    private static void callWithRetries(Runnable delivery) {
        waitUntil(() -> {
            try {
                delivery.run();
                return true;
            } catch (CompletionException e) {
                assertThat(((RefusedException) e.getCause()).getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVERLOADED);
                return false;
            }
        });
    }

    private UserFilterRun readLastRun() {
        return readMailbox(
                Requests.ADDRESS,
                mailbox -> mailbox.getHistory()
                        .find(mailbox.getVersion())
                        .getVerb()
                        .getDeliver()
                        .getUserFilter());
    }

    private static String repeat(int count, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(joining());
    }
}
