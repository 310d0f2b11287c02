package org.mailrewind.shard.undo.rescan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Rescan;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.RelayOptions;
import org.mailrewind.shard.outbox.TestRelay;
import org.mailrewind.shard.proto.RescanCommand;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;

/** One shard's rescans, against a scanner whose verdict the test sets. */
@Timeout(120)
class RescanTest {
    private static final String ANN = "ann@example.org";
    private static final String BOB = "bob@example.org";
    private static final String RECEIVED = "Received: from helo.test (host.test [192.0.2.1]) by mx (Postfix)\r\n";
    private static final String ALIAS = "team@example.org";
    private static final String RECEIVED_FOR_ALIAS = RECEIVED.replace("\r\n", " for <" + ALIAS + ">; date\r\n");

    private final List<Headers> requests = new CopyOnWriteArrayList<>();
    private final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setRewindPoint(Point.newBuilder().setFilterVersion(0))
            .setWaitMs(10);
    private volatile String action = "no action";
    private volatile boolean isHanging;
    private volatile String addedFields = "{}";
    private volatile FeatureLevel featureLevel;
    private HttpServer scanner;
    private UndoService service;
    private EmbeddedShard shard;
    private ShardContext context;
    private int deliveryCount;

    @BeforeEach
    void startShard(@TempDir Path directory, TestInfo test) throws IOException {
        featureLevel = test.getTags().contains("upgrade") ? FeatureLevel.RELEASE_0_3 : FeatureLevel.LATEST;
        scanner = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/checkv2", this::answerScan);
        scanner.start();
        ScannerOptions options = new ScannerOptions(getScannerUrl(), 2, Duration.ofMinutes(1), List.of());
        service = new UndoService(UndoOptions.defaults(), options, new SimpleMeterRegistry());
        shard = new EmbeddedShard(
                ShardOptions.defaults(directory).withClusterFeatureLevel(() -> featureLevel), created -> {
                    context = created;
                    return service.create(created);
                });
        shard.createMailbox(ANN, "", 0);
        shard.createMailbox(BOB, "", 0);
        activateFilter("Junk");
    }

    @AfterEach
    void closeShard() {
        shard.close();
        service.close();
        scanner.stop(0);
    }

    @Test
    void lateForwardHasTheFieldsOfTheRescan() throws Exception {
        shard.call(Requests.putScript("main", "redirect \"home@example.com\";", true)
                        .build())
                .join();
        deliver(ANN, RECEIVED_FOR_ALIAS, "invoice");
        addedFields = "{'X-Rspamd-Score': '1.00'}";
        setRepair(createRescan(""));
        commit();

        try (TestRelay relay = new TestRelay();
                var _ = shard.startOutbox(new RelayOptions(relay.getAddress(), Duration.ZERO, Duration.ofMillis(20)))) {
            while (relay.acceptedMail.isEmpty()) {
                Thread.sleep(5);
            }
            assertThat(relay.acceptedMail.getFirst().data())
                    .containsOnlyOnce("X-Rspamd-Score: 1.00\r\n")
                    .containsOnlyOnce(RECEIVED_FOR_ALIAS)
                    .containsOnlyOnce("invoice")
                    .doesNotContain("X-Spam:");
        }
    }

    @Test
    void lateForwardKeepsAuthenticationFieldsAndFoldsLongLines() throws Exception {
        shard.call(Requests.putScript("main", "redirect \"home@example.com\";", true)
                        .build())
                .join();
        String storedFields = "ARC-Seal: i=1; d=list.test\r\nAuthentication-Results: list.test; spf=pass\r\n";
        deliver(ANN, RECEIVED_FOR_ALIAS + storedFields, "invoice");
        String longValue = " word".repeat(400);
        addedFields = "{'arc-seal': 'i=2', 'Authentication-Results': 'rescan.test', 'X-Long': 'a" + longValue + "'}";
        setRepair(createRescan(""));
        commit();

        try (TestRelay relay = new TestRelay();
                var _ = shard.startOutbox(new RelayOptions(relay.getAddress(), Duration.ZERO, Duration.ofMillis(20)))) {
            while (relay.acceptedMail.isEmpty()) {
                Thread.sleep(5);
            }
            String forward = relay.acceptedMail.getFirst().data();
            assertThat(forward).containsOnlyOnce(storedFields).doesNotContain("i=2", "rescan.test");
            assertThat(forward.lines()).allMatch(line -> line.length() <= 998);
            assertThat(forward.replace("\r\n ", " ")).contains("X-Long: a" + longValue + "\r\n");
        }
    }

    @Test
    void equalEmailsShareAScanAndOthersDoNot() {
        deliver(ANN, RECEIVED_FOR_ALIAS, "same");
        deliver(BOB, RECEIVED_FOR_ALIAS, "same");
        deliver(BOB, RECEIVED_FOR_ALIAS, "diff");
        deliver(BOB, "", "unknown client");
        setRepair(createRescan(""));
        deliver(BOB, RECEIVED, "after the repair");

        UndoProgress progress = commit();

        assertThat(listMoves(progress)).containsExactly("3 from Junk to INBOX");
        assertThat(progress.getRescan().getSelectedDeliveries()).isEqualTo(3);
        assertThat(progress.getRescan().getUnknownClientDeliveries()).isEqualTo(1);
        assertThat(requests)
                .map(request -> Set.copyOf(request.get("Rcpt")))
                .containsExactlyInAnyOrder(Set.of(ALIAS), Set.of(ALIAS));
        assertThat(requests.getFirst().getFirst("IP")).isEqualTo("192.0.2.1");
    }

    @Test
    @Tag("upgrade")
    void rescannedScoreHasTheSpamScaleOfItsUndo() {
        directive
                .getActiveFilterBuilder()
                .setVersion(2)
                .setSource("require [\"fileinto\", \"spamtest\"]; if spamtest \"10\" { fileinto \"Junk\"; }");
        runStep(UndoStep.UNDO_STEP_ABORT, UndoProgress::getDone);
        deliver(ANN, RECEIVED_FOR_ALIAS + "X-Rspamd-Score: 30\r\n", "before the upgrade");
        featureLevel = FeatureLevel.LATEST;
        deliver(ANN, RECEIVED_FOR_ALIAS + "X-Rspamd-Score: 30\r\n", "after the upgrade");
        addedFields = "{'X-Spamd-Result': 'default: False [16.00 / 20.00]', 'X-Rspamd-Score': '16.00'}";
        setRepair(createRescan(""));

        assertThat(listMoves(commit())).containsExactly("2 from Junk to INBOX");
        assertThat(listMoves(runStep(UndoStep.UNDO_STEP_VERIFY, UndoProgress::getDone)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, X-Score, ''",
        "true, false, X-Score, Junk",
        "true, false, Received, ''",
        "false, true, X-Score, ''",
        "true, true, X-Score, INBOX"
    })
    void laterFilterDiscardsNothingOnRescoredFieldsAlone(
            boolean isRescored, boolean isUserFilter, String testedField, String expectedFolder) {
        activateFilter("INBOX");
        deliver(ANN, RECEIVED, "receipt");
        isHanging = true;
        setRepair(createRescan(""));
        ScannedEmail.Builder scanned = ScannedEmail.newBuilder();
        try (ShardView view = context.openView()) {
            scanned.addEmailIds(view.getPosition());
        }
        scanned.getAnswerBuilder()
                .setAddedFields(ByteString.copyFromUtf8("X-Score: 12\r\n"))
                .setIsRescored(isRescored);
        RescanCommand.Builder rescan = RescanCommand.newBuilder().setRescanId(directive.getUndo());
        context.propose(UndoCommand.newBuilder()
                        .setRescan(rescan.setScanned(scanned))
                        .build()
                        .toByteString())
                .join();
        rescan.getFinishBuilder();
        context.propose(UndoCommand.newBuilder().setRescan(rescan).build().toByteString())
                .join();
        commit();
        String script = "if exists \"" + testedField + "\" { discard; }";

        setRepair(
                isUserFilter
                        ? Repair.newBuilder().setUserFilterSource(script)
                        : Repair.newBuilder().setFilterSource(script));

        assertThat(listMoves(commit()))
                .isEqualTo(expectedFolder.equals("INBOX") ? List.of() : List.of("1 from INBOX to " + expectedFolder));
    }

    @Test
    void lostCommitChangesNoDeliveryAfterTheRecovery() {
        deliver(ANN, RECEIVED, "before the recovery");
        shard.forceRecovery();
        for (boolean isComplete : List.of(false, true)) {
            CatchUp.Builder catchUp = CatchUp.newBuilder().setIsComplete(isComplete);
            shard.call(ControlRequest.newBuilder().setCatchUp(catchUp).build(), Duration.ofMinutes(1))
                    .join();
        }
        deliver(ANN, RECEIVED, "after the recovery");
        directive.setCommitStartedMs(1);
        setRepair(createRescan(""));

        assertThat(listMoves(commit())).containsExactly("1 from Junk to INBOX");
    }

    @Test
    void repeatedCommitReturnsItsCountsAfterAVerification() {
        deliver(ANN, RECEIVED, "text");
        directive.setCommitStartedMs(1);
        setRepair(createRescan(""));
        UndoProgress expected = commit();
        runStep(UndoStep.UNDO_STEP_VERIFY, UndoProgress::getDone);

        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT, UndoProgress::getDone).getRescan())
                .isEqualTo(expected.getRescan());
    }

    @Test
    void duplicateTestOfTheRecordedFilterSeesTheNewAnswers() {
        directive
                .getActiveFilterBuilder()
                .setVersion(2)
                .setSource("require \"duplicate\"; if anyof (header :is \"X-Spam\" \"Yes\", duplicate) { discard; }");
        runStep(UndoStep.UNDO_STEP_ABORT, UndoProgress::getDone);
        deliver(ANN, RECEIVED + "Message-ID: <1@example.org>\r\n", "direct copy");
        deliver(ANN, RECEIVED + "Message-ID: <1@example.org>\r\n", "list copy");
        setRepair(createRescan(""));

        assertThat(listMoves(commit())).containsExactly("1 from  to INBOX");
    }

    @Test
    void deliveryWithUnknownInputKeepsItsVerdictAndIsCounted() {
        deliver(ANN, RECEIVED.replace("(Postfix)", "(Postfix) with ESMTPSA"), "login unknown");
        deliver(ANN, RECEIVED + "Subject: *** SPAM *** a\r\n", "unknown subject");
        deliver(ANN, RECEIVED.replace("(Postfix)", "(Postfix) for <abuse@example.org>; date"), "alias");
        setRepair(createRescan(""));

        UndoProgress progress = commit();

        assertThat(listMoves(progress)).containsExactly("1 from Junk to INBOX");
        assertThat(progress.getRescan().getSelectedDeliveries()).isEqualTo(1);
        assertThat(progress.getRescan().getUnknownClientDeliveries()).isEqualTo(2);
        assertThat(requests).map(request -> request.get("Rcpt")).containsExactly(List.of("abuse@example.org"));
        for (InspectUndo.Builder query : List.of(
                InspectUndo.newBuilder(),
                InspectUndo.newBuilder().setAddress(ANN),
                InspectUndo.newBuilder().setUnchangedReason("not-rescanned"))) {
            assertThat(listUnchanged(query))
                    .containsExactly(
                            "not-rescanned [Junk] " + SmtpClient.UNKNOWN_REASON,
                            "not-rescanned [Junk] no X-Rspamd-Action field shows which scanner rewrote its subject");
        }
        assertThat(listUnchanged(InspectUndo.newBuilder().setUnchangedReason("flagged")))
                .isEmpty();
    }

    @Test
    void recipientsDoNotDependOnTheOtherDeliveriesInTheShard() {
        List<String> aliases = LongStream.range(0, 120)
                .mapToObj(index -> "alias" + index + "@example.org")
                .toList();
        deliver(ANN, "Envelope-to: " + String.join(",\r\n ", aliases) + "\r\nDelivery-date: 1\r\n" + RECEIVED, "same");
        deliver(BOB, "Envelope-to: " + BOB + "\r\nDelivery-date: 2\r\n" + RECEIVED, "same");
        setRepair(createRescan(""));

        assertThat(listMoves(commit())).containsExactly("2 from Junk to INBOX");
        assertThat(requests).map(request -> request.get("Rcpt")).containsExactlyInAnyOrder(aliases, List.of(BOB));
    }

    @Test
    void filterInForceAndLatestAnswerDecide() {
        deliver(ANN, RECEIVED, "first");
        activateFilter("Trash");
        deliver(ANN, RECEIVED, "second");
        action = "add header";
        setRepair(createRescan(""));
        assertThat(listMoves(commit())).as("each recorded version").isEmpty();

        setRepair(Repair.newBuilder().setFilterSource(createFilter("Archive")));
        commit();
        setRepair(createRescan(""));
        assertThat(listMoves(commit())).as("the latest repair's filter").isEmpty();

        action = "no action";
        setRepair(createRescan("body :raw :contains \"first\""));
        assertThat(listMoves(commit())).containsExactly("1 from Archive to INBOX");
        setRepair(createRescan("false").setFilterSource(createFilter("Junk")));
        assertThat(listMoves(commit())).as("the earlier answers").containsExactly("1 from Archive to Junk");
        assertThat(listMoves(runStep(UndoStep.UNDO_STEP_VERIFY, UndoProgress::getDone)))
                .isEmpty();
        assertThat(requests).hasSize(5);
        assertThat(findDeletion()).isNull();
    }

    @Test
    void failingScannerPausesTheReplayUntilItAnswers() {
        deliver(ANN, RECEIVED, "first");
        action = "soft reject";
        setRepair(createRescan(""));

        UndoProgress paused = runStep(UndoStep.UNDO_STEP_REPLAY, _ -> true);
        assertThat(paused.getRescan().getError()).contains("soft reject", ANN);
        assertThat(paused.getDone() || paused.getBlocked()).isFalse();

        action = "no action";
        assertThat(listMoves(commit())).containsExactly("1 from Junk to INBOX");
    }

    @Test
    void skippedMailboxIsNotScanned() {
        deliver(ANN, RECEIVED, "first");
        action = "soft reject";
        setRepair(createRescan(""));

        directive.addSkippedAddresses(ANN);

        assertThat(listMoves(commit())).isEmpty();
    }

    @Test
    void unfinishedReplyTimesOut() {
        isHanging = true;
        try (RspamdClient client =
                new RspamdClient(getScannerUrl(), Duration.ofMillis(100), new RecordKeys(List.of()))) {
            ScanRequest request = ScanRequest.fromEnvelope(
                    "joerg@example.org",
                    new SmtpClient("192.0.2.1", "helo.test", "", "", false),
                    List.of("joerg@bücher.example"),
                    ByteString.EMPTY);
            assertThatThrownBy(() -> client.scan(request)).hasMessageContaining("no reply within 100 ms");
            assertThatThrownBy(() ->
                            client.scan(new ScanRequest(List.of(Map.entry("Helo", "a\r\nUser: b")), ByteString.EMPTY)))
                    .isInstanceOf(UnknownInputException.class);
        }
    }

    @Test
    void answersOfAnAbortedUndoAreDeleted() {
        deliver(ANN, RECEIVED, "first");
        setRepair(createRescan(""));
        runStep(UndoStep.UNDO_STEP_REPLAY, UndoProgress::getDone);
        assertThat(findDeletion()).isNull();
        assertThat(countAnswers()).isEqualTo(1);

        runStep(UndoStep.UNDO_STEP_ABORT, UndoProgress::getDone);
        for (UndoCommand deletion = findDeletion(); deletion != null; deletion = findDeletion()) {
            context.propose(deletion.toByteString()).join();
        }

        assertThat(countAnswers()).isZero();
    }

    @Test
    void boundedPassesFindEachGroupOnce() {
        for (int index = 0; index < 20; index++) {
            deliver(ANN, RECEIVED_FOR_ALIAS + "Subject: " + index + "\r\n", "body");
            deliver(BOB, RECEIVED_FOR_ALIAS + "Subject: " + index + "\r\n", "body");
            for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
                deliver(BOB, "", "unknown client");
            }
        }
        setRepair(createRescan(""));
        List<Long> excludedIds = new ArrayList<>();
        List<List<Selection.Delivery>> groups = new ArrayList<>();
        try (ShardView view = context.openView()) {
            for (long startHash = 0; startHash < Selection.HASH_LIMIT; ) {
                Selection pass = new Selection(UndoRows.findState(view, directive.getUndo()), startHash, 7)
                        .read(context, () -> false);
                assertThat(pass.getGroups()).hasSizeLessThanOrEqualTo(3);
                groups.addAll(pass.getGroups());
                pass.listExclusions().forEach(exclusion -> excludedIds.addAll(exclusion.getEmailIdsList()));
                startHash = pass.getEndHash();
            }
        }
        assertThat(excludedIds).hasSize(60).doesNotHaveDuplicates();
        assertThat(groups).hasSize(20).doesNotHaveDuplicates().allMatch(group -> group.size() == 2);
    }

    private List<String> listUnchanged(InspectUndo.Builder query) {
        ControlRequest request = ControlRequest.newBuilder()
                .setInspectUndo(query.setUndo(directive.getUndo()))
                .build();
        return shard.call(request, Duration.ofMinutes(1)).join().getUndoMailbox().getUnchangedList().stream()
                .map(email -> email.getReason() + " " + email.getFoldersList() + " " + email.getDetail())
                .toList();
    }

    private URI getScannerUrl() {
        return URI.create("http://127.0.0.1:" + scanner.getAddress().getPort());
    }

    private void answerScan(HttpExchange exchange) throws IOException {
        requests.add(exchange.getRequestHeaders());
        exchange.sendResponseHeaders(200, 0);
        if (!isHanging) {
            exchange.getResponseBody()
                    .write(RspamdRepliesTest.markReply(
                            "{'action': '" + action + "', 'milter': {'add_headers': " + addedFields + "}}"));
            exchange.close();
        }
    }

    private @Nullable UndoCommand findDeletion() {
        try (ShardView view = context.openView()) {
            return RescanRows.planDeletion(view);
        }
    }

    private long countAnswers() {
        try (ShardView view = context.openView()) {
            return LongStream.rangeClosed(1, view.getPosition())
                    .filter(emailId -> RescanRows.hasAnswer(view, directive.getUndo(), emailId))
                    .count();
        }
    }

    private void deliver(String address, String fields, String body) {
        MailboxRequest.Builder request =
                Requests.deliver("email " + ++deliveryCount).setAddress(address);
        request.getDeliverBuilder().getEnvelopeBuilder().setRecipient(address);
        request.getDeliverBuilder()
                .setContent(EmailContent.newBuilder()
                        .setData(ByteString.copyFromUtf8(
                                "Delivered-To: " + address + "\r\n" + fields + "X-Spam: Yes\r\n\r\n" + body)));
        shard.call(request.build()).join();
    }

    private static String createFilter(String folder) {
        return "require \"fileinto\"; if header :is \"X-Spam\" \"Yes\" { fileinto \"" + folder + "\"; }";
    }

    private void activateFilter(String folder) {
        directive
                .getActiveFilterBuilder()
                .setVersion(directive.getActiveFilter().getVersion() + 1)
                .setSource(createFilter(folder));
        runStep(UndoStep.UNDO_STEP_ABORT, UndoProgress::getDone);
    }

    private Repair.Builder createRescan(String condition) {
        return Repair.newBuilder()
                .setRescan(Rescan.newBuilder().setId(directive.getUndo() + 1).setCondition(condition));
    }

    private void setRepair(Repair.Builder repair) {
        directive.setUndo(directive.getUndo() + 1).setRepair(repair);
        runStep(UndoStep.UNDO_STEP_REWIND, UndoProgress::getDone);
    }

    private UndoProgress commit() {
        runStep(UndoStep.UNDO_STEP_REPLAY, UndoProgress::getDone);
        return runStep(UndoStep.UNDO_STEP_COMMIT, UndoProgress::getDone);
    }

    private UndoProgress runStep(UndoStep step, Predicate<UndoProgress> isReached) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        ControlRequest request =
                ControlRequest.newBuilder().setDirectUndo(directive).build();
        UndoProgress progress;
        do {
            progress = shard.call(request, Duration.ofMinutes(1)).join().getUndoProgress();
            assertThat(progress.getErrorsList()).isEmpty();
        } while (!isReached.test(progress));
        return progress;
    }

    private static List<String> listMoves(UndoProgress progress) {
        return progress.getTotals().getChangeTotalsList().stream()
                .map(total -> total.getCount() + " from " + total.getFromFolder() + " to " + total.getToFolder())
                .toList();
    }
}
