package org.mailrewind.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.mailrewind.shard.machine.Requests.ADDRESS;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.copy;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.fetch;
import static org.mailrewind.shard.machine.Requests.move;
import static org.mailrewind.shard.machine.Requests.openFolder;
import static org.mailrewind.shard.machine.Requests.select;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.DeliveryCount;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.FindDeliveries;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.GetDeliveryCounts;
import org.mailrewind.client.proto.GetHistory;
import org.mailrewind.client.proto.GetRetention;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.ListAccounts;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.client.proto.Retention;
import org.mailrewind.client.proto.SetAlias;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.client.proto.Watch;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.sieve.SieveScript;

class ShardHostTest {
    private static final long INBOX = 1;
    private static final long JUNK = 2;
    private static final String JUNK_FILTER =
            "require \"fileinto\"; if header :contains \"subject\" \"offer\" { fileinto \"Junk\"; }";

    @AutoClose
    private final UndoService undoService = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());

    @TempDir
    private Path directory;

    private EmbeddedShard shard;

    @BeforeEach
    void openShard() throws IOException {
        shard = new EmbeddedShard(ShardOptions.defaults(directory), undoService);
        shard.createMailbox(ADDRESS, "{PLAIN}secret", 0);
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @Test
    void invalidFilterIsRefusedAndTheActiveOneSurvivesARestart() throws IOException {
        activateFilter(1, JUNK_FILTER);
        assertThatThrownBy(() -> activateFilter(2, "fileinto")).hasCauseInstanceOf(RefusedException.class);
        restart(ShardOptions.defaults(directory));
        call(deliver("offer"));

        assertThat(countMessages("Junk")).isEqualTo(1);
    }

    @Test
    void deliveriesDuringAnActivationCarryTheVersionThatWasActiveWhenTheyApplied() {
        List<CompletableFuture<MailboxResponse>> deliveries = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            deliveries.add(shard.call(deliver("offer" + i).build()));
            if (i == 150) {
                activateFilter(1, JUNK_FILTER);
            }
        }
        deliveries.forEach(CompletableFuture::join);

        long position = control(ControlRequest.newBuilder()
                        .setResolvePoint(Point.newBuilder().setFilterVersion(1)))
                .getPosition();
        assertThat(countMessages("INBOX")).isEqualTo(position);
        assertThat(countMessages("Junk")).isEqualTo(300 - position);
    }

    @Test
    void compressedBodyKeepsItsSizeAndBytes() {
        ByteString email = ByteString.copyFromUtf8("Subject: text\r\n\r\n" + "some text\r\n".repeat(5000));
        MailboxRequest.Builder delivery = deliver("compressed");
        delivery.getDeliverBuilder().getContentBuilder().setData(email);
        call(delivery);

        MailboxRequest.Builder request = fetch(INBOX, UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY);
        request.getFetchMessagesBuilder().setContent(ContentScope.CONTENT_SCOPE_WHOLE);
        MessageInfo message = call(request).getMessages().getMessages(0);
        assertThat(message.getSizeBytes()).isEqualTo(email.size());
        assertThat(message.getContent()).isEqualTo(email);
    }

    @Test
    void fetchThatIsLoggedAfterItsDeadlineIsAnswered() throws IOException {
        AtomicBoolean delaysNextEntry = new AtomicBoolean();
        restart(ShardOptions.defaults(directory).withClock(() -> {
            if (isCalledByProposer() && delaysNextEntry.getAndSet(false)) {
                try {
                    Thread.sleep(ShardClient.MAILBOX_TIMEOUT.plusMillis(100));
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            }
            return Instant.now();
        }));
        call(deliver("slow"));
        delaysNextEntry.set(true);

        MailboxResponse response = call(fetch(INBOX, UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));

        assertThat(response.getMessages().getMessagesCount()).isEqualTo(1);
        assertThat(delaysNextEntry).isFalse();
    }

    private static boolean isCalledByProposer() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(Proposer.class.getName())));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30_000})
    void largeEmailIsFilteredAndReadBackUnchanged(int paddingFieldCount) {
        activateFilter(1, "require [\"body\", \"fileinto\"]; if body :raw :contains \"needle\" { fileinto \"Junk\"; }");
        String header = "X-Padding: 0123456789012345678901234567890123456789\r\n".repeat(paddingFieldCount) + "\r\n";
        ByteString email = ByteString.copyFromUtf8(header + "some text\r\n".repeat(200_000) + "needle\r\n");
        MailboxRequest.Builder delivery = deliver("large");
        delivery.getDeliverBuilder()
                .setContent(EmailUploader.upload(shard, ADDRESS, email.asReadOnlyByteBuffer())
                        .join());
        call(delivery);

        MailboxRequest.Builder request = fetch(JUNK, UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY);
        request.getFetchMessagesBuilder().setContent(ContentScope.CONTENT_SCOPE_WHOLE);
        MessageInfo message = call(request).getMessages().getMessages(0);
        ByteString received = message.getContent();
        while (received.size() < message.getSizeBytes()) {
            ReadEmail.Builder read = ReadEmail.newBuilder()
                    .setEmailId(message.getEmailId())
                    .setOffset(received.size())
                    .setLength(-1);
            received = received.concat(call(Requests.start().setReadEmail(read)).getEmailBytes());
        }
        assertThat(received).isEqualTo(email);
        assertThat(message.getHeaderSizeBytes()).isEqualTo(header.length());
        assertRefused(delivery, FailureCode.FAILURE_CODE_NO_SUCH_EMAIL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"X-Spam: Yes", "x-spam  : Yes", " folded"})
    void emailWithAFieldThatTheFilterWouldNotSeeIsRefused(String hiddenLine) {
        String padding = "X-Spam: " + "x".repeat(SieveScript.MAX_HEADER_BYTES - "X-Spam: \r\n".length()) + "\r\n";
        call(createDelivery("unfiltered", padding + hiddenLine + "\r\n\r\n"));
        activateFilter(1, "if header :is \"X-Spam\" \"Yes\" { discard; }");

        assertRefused(
                createDelivery("padded", padding + hiddenLine + "\r\n\r\n"), FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
        assertRefused(
                createDelivery("beyond the stored header", "no field\r\n".repeat(120_000) + "X-Spam: Yes\r\n\r\n"),
                FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
        call(createDelivery("at the limit", padding + "no field\r\n\r\n" + hiddenLine));
        call(createDelivery("no blank line", "Subject: log\r\n" + "12:00:01 started\r\n".repeat(70_000)));
        assertThat(countMessages("INBOX")).isEqualTo(3);
    }

    private MailboxRequest.Builder createDelivery(String fingerprint, String email) {
        MailboxRequest.Builder delivery = deliver(fingerprint);
        delivery.getDeliverBuilder()
                .setContent(EmailUploader.upload(
                                shard, ADDRESS, ByteString.copyFromUtf8(email).asReadOnlyByteBuffer())
                        .join());
        return delivery;
    }

    @Test
    void fetchIsLoggedOncePerShownLevel() {
        call(deliver("a"));
        for (int level : new int[] {0, 1, 1, 2, 1, 2}) {
            assertThat(call(fetch(INBOX, UidSet.ALL, ShownLevel.forNumber(level)))
                            .getMessages()
                            .getMessagesList())
                    .hasSize(1);
        }

        assertThat(control(ControlRequest.newBuilder()
                                .setGetHistory(GetHistory.newBuilder().setAddress(ADDRESS)))
                        .getHistoryList())
                .extracting(HistoryEntry::getDescription)
                .containsExactly(
                        "from <bob@example.net>: to INBOX (filter version 0)",
                        "metadata of 1 message in INBOX",
                        "body of 1 message in INBOX");
    }

    @Test
    void watchEndsOnlyWithAChangeOfItsFolder() {
        Watch.Builder watch = Watch.newBuilder().setFolderId(JUNK).setModseq(1).setTimeoutMs(600_000);
        CompletableFuture<MailboxResponse> waiting =
                shard.call(Requests.start().setWatch(watch).build());
        call(deliver("a"));
        assertThat(waiting).isNotDone();

        call(move(select(INBOX, UidSet.ALL), "Junk"));
        assertThat(waiting.join().hasFailure()).isFalse();
        assertThat(call(Requests.start().setWatch(watch)).hasFailure()).isFalse();
    }

    @Test
    void selectionWithManyRangesIsAppliedInPages() {
        deliverMany(2600);
        UidSet odd = UidSet.of(LongStream.range(0, 1300).map(i -> 2 * i + 1).toArray());
        long resumeUid = 0;
        do {
            resumeUid = call(addFlags(select(INBOX, odd.startingAt(resumeUid)), "\\Seen"))
                    .getResumeUid();
        } while (resumeUid != 0);

        assertThat(call(openFolder("INBOX")).getOpenedFolder().getStatus().getUnseenCount())
                .isEqualTo(1300);
        assertThat(call(openFolder("INBOX")).getOpenedFolder().getFirstUnseenUid())
                .isEqualTo(2);
    }

    @Test
    void filterTestCountsAMissingFolderAsInbox() {
        activateFilter(1, "require \"fileinto\"; fileinto \"Typo\";");
        call(deliver("a"));

        assertThat(predictMoves("fileinto \"Missing\";")).containsExactly("INBOX -> INBOX");
        assertThat(predictMoves("fileinto \"inbox\";")).containsExactly("INBOX -> INBOX");
        assertThat(predictMoves("fileinto :create \"Missing\";")).containsExactly("INBOX -> Missing");
    }

    private List<String> predictMoves(String action) {
        TestFilter.Builder test = TestFilter.newBuilder().setSource("require [\"fileinto\", \"mailbox\"]; " + action);
        return control(ControlRequest.newBuilder().setTestFilter(test)).getVerdictChangesList().stream()
                .map(change -> change.getOldFolder() + " -> " + change.getNewFolder())
                .toList();
    }

    @Test
    void purgeRemovesOldMailOfEveryMailboxInPages() {
        deliverMany(1200);
        for (int i = 0; i < 5; i++) {
            shard.createMailbox("user" + i + "@example.org", "", 0);
            call(deliver("a").setAddress("user" + i + "@example.org"));
        }

        PurgeRequest.Builder purge =
                PurgeRequest.newBuilder().setOperationId(3).setFolder("inbox").setReceivedBeforeMs(Long.MAX_VALUE - 1);
        List<ControlResponse> pages = readPages(ControlRequest.newBuilder().setPurge(purge));
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(pages.getLast().getCount()).isEqualTo(1205);
        call(deliver("later"));
        assertThat(readPages(ControlRequest.newBuilder().setPurge(purge))
                        .getLast()
                        .getCount())
                .as("the count after a new coordinator leader has repeated the operation")
                .isEqualTo(1205);
        assertThat(countMessages("INBOX")).isEqualTo(1);
    }

    @Test
    void traceFollowsAnEmailThroughLaterVerbs() {
        activateFilter(4, JUNK_FILTER);
        call(deliver("other"));
        call(deliver("offer"));
        call(copy(select(JUNK, UidSet.ALL), "Archive"));
        call(move(select(JUNK, UidSet.ALL), "Trash"));

        List<DeliveryKey> keys = findDeliveries(
                FindDeliveries.newBuilder().setMessageId("offer@example.net").setLimit(10));
        List<MessageTrace> traces = control(ControlRequest.newBuilder()
                        .setTraceMessages(TraceMessages.newBuilder().addAllDeliveries(keys)))
                .getTracesList();
        assertThat(traces)
                .extracting(MessageTrace::getSubject, MessageTrace::getFilterVersion)
                .containsExactly(tuple("offer", 4L));
        assertThat(traces.getFirst().getFoldersList()).containsExactly("Trash", "Archive");
        assertThat(traces.getFirst().getEventsList())
                .extracting(HistoryEntry::getVerb)
                .containsExactly("Copy", "Move");
    }

    @Test
    void traceTruncatesLongHeaderFields() {
        String email = "Subject: %1$s\r\nFrom: %1$s\r\nMessage-ID: %1$s\r\n\r\n".formatted("x".repeat(50_000));
        MailboxRequest.Builder delivery = deliver("long");
        delivery.getDeliverBuilder().getContentBuilder().setData(ByteString.copyFromUtf8(email));
        call(delivery);

        List<DeliveryKey> keys = findDeliveries(FindDeliveries.newBuilder().setLimit(1));
        MessageTrace trace = control(ControlRequest.newBuilder()
                        .setTraceMessages(TraceMessages.newBuilder().addAllDeliveries(keys)))
                .getTraces(0);
        assertThat(List.of(trace.getSubject(), trace.getFrom(), trace.getMessageId()))
                .allSatisfy(text -> assertThat(text.length()).isBetween(1000, 1003));
    }

    @Test
    void largeTraceHasFewerEventsPerDeliveryAndShortFlagLists() {
        call(deliver("traced"));
        MailboxRequest.Builder store = addFlags(select(INBOX, UidSet.ALL), "\\Seen");
        for (int index = 100; index < 300; index++) {
            store.getStoreFlagsBuilder().getFlagsBuilder().addKeywords("k".repeat(250) + index);
        }
        for (int i = 0; i < 8; i++) {
            call(store.clone());
        }

        List<DeliveryKey> keys = findDeliveries(FindDeliveries.newBuilder().setLimit(1));
        MessageTrace trace = control(ControlRequest.newBuilder()
                        .setTraceMessages(TraceMessages.newBuilder()
                                .addAllDeliveries(keys)
                                .setTotalDeliveryCount(10_000)))
                .getTraces(0);
        assertThat(trace.getOmittedEventCount()).isEqualTo(3);
        assertThat(trace.getEventsList())
                .hasSize(5)
                .allSatisfy(event ->
                        assertThat(event.getDescription()).endsWith("k100 and 199 more) on 1 message in INBOX"));
    }

    @Test
    void traceListsRenamesAndTheMailboxDeletionAndCountsOmittedEvents() {
        call(deliver("traced"));
        List.of("Work/Old", "Unrelated").forEach(name -> call(Requests.createFolder(name)));
        call(move(select(INBOX, UidSet.ALL), "Junk"));
        for (int i = 0; i < 210; i++) {
            call(Requests.storeFlags(select(JUNK, UidSet.ALL), FlagOperation.forNumber(i % 2), "\\Flagged"));
        }
        call(move(select(JUNK, UidSet.ALL), "Work/Old"));
        call(Requests.renameFolder("Work", "Job"));
        call(Requests.renameFolder("Unrelated", "Other"));
        call(Requests.renameFolder("Job/Old", "Older"));
        control(ControlRequest.newBuilder()
                .setDeleteMailbox(
                        DeleteMailboxRequest.newBuilder().setAddress(ADDRESS).setOperationId(1)));

        MessageTrace trace = control(ControlRequest.newBuilder()
                        .setTraceMessages(TraceMessages.newBuilder()
                                .addAllDeliveries(findDeliveries(
                                        FindDeliveries.newBuilder().setLimit(1)))))
                .getTraces(0);
        assertThat(trace.getOmittedEventCount()).isEqualTo(15);
        assertThat(trace.getEventsList())
                .hasSize(200)
                .filteredOn(event -> !event.getVerb().equals("SetFlags"))
                .extracting(HistoryEntry::getDescription)
                .containsExactly(
                        "1 message in INBOX to Junk",
                        "1 message in Junk to Work/Old",
                        "Work/Old to Job/Old",
                        "Job/Old to Older",
                        "the mailbox and all its messages");
    }

    @Test
    void pagedReportsCoverEveryDeliveryOnce() {
        deliverMany(6000);

        List<ControlResponse> pages = readPages(ControlRequest.newBuilder()
                .setGetHistory(GetHistory.newBuilder().setAddress(ADDRESS)));
        List<Long> positions = pages.stream()
                .flatMap(page -> page.getHistoryList().stream())
                .map(HistoryEntry::getPosition)
                .toList();
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(positions).hasSize(6000).doesNotHaveDuplicates().isSorted();
        assertThat(findDeliveries(
                        FindDeliveries.newBuilder().setSender("BOB@example.net").setLimit(100)))
                .extracting(DeliveryKey::getPosition)
                .containsExactlyInAnyOrderElementsOf(positions.subList(5900, 6000));
    }

    private List<DeliveryKey> findDeliveries(FindDeliveries.Builder criteria) {
        return readPages(ControlRequest.newBuilder().setFindDeliveries(criteria)).stream()
                .flatMap(page -> page.getDeliveriesList().stream())
                .toList();
    }

    @Test
    void verdictsAreCountedAndCanBeComparedWithAnotherFilter() {
        call(deliver("offer1"));
        activateFilter(1, "discard;");
        call(deliver("offer2"));
        call(deliver("invoice"));

        assertThat(control(ControlRequest.newBuilder().setGetDeliveryCounts(GetDeliveryCounts.getDefaultInstance()))
                        .getDeliveryCountsList())
                .extracting(DeliveryCount::getFilterVersion, DeliveryCount::getFolder, DeliveryCount::getCount)
                .containsExactlyInAnyOrder(tuple(0L, "INBOX", 1L), tuple(1L, "", 2L));
        TestFilter.Builder test = TestFilter.newBuilder()
                .setSource(JUNK_FILTER)
                .setSince(Point.newBuilder().setFilterVersion(1));
        assertThat(control(ControlRequest.newBuilder().setTestFilter(test)).getVerdictChangesList())
                .extracting(VerdictChange::getOldFolder, VerdictChange::getNewFolder, VerdictChange::getCount)
                .containsExactlyInAnyOrder(tuple("", "Junk", 1L), tuple("", "INBOX", 1L));
    }

    @Test
    void aliasNamesItsMailboxAndHoldsNoMail() {
        control(ControlRequest.newBuilder()
                .setSetAlias(SetAlias.newBuilder().setAlias("Info@example.org").setMailbox(ADDRESS)));

        MailboxRequest.Builder lookUp =
                Requests.start().setAddress("info@example.org").setGetAccount(GetAccount.getDefaultInstance());
        assertThat(call(lookUp).getAccount())
                .isEqualTo(Account.newBuilder().setAddress(ADDRESS).build());
        assertRefused(deliver("a").setAddress("info@example.org"), FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
        assertThat(control(ControlRequest.newBuilder()
                                .setListAccounts(ListAccounts.newBuilder().setDomain("Example.org")))
                        .getAccountsList())
                .extracting(Account::getAliasOf, Account::getPasswordHash)
                .containsExactlyInAnyOrder(tuple("", ""), tuple(ADDRESS, ""));
    }

    @Test
    @Timeout(120)
    void leaderReclaimsExpiredHistoryByItself() throws IOException, InterruptedException {
        restart(ShardOptions.defaults(directory).withRetention(Duration.ofMillis(200), Long.MAX_VALUE));
        activateFilter(1, "discard;");
        deliverMany(700);

        Retention retention;
        do {
            Thread.sleep(50);
            retention = control(ControlRequest.newBuilder().setGetRetention(GetRetention.getDefaultInstance()))
                    .getRetention();
        } while (retention.getHistoryBytes() > 0);
        assertThat(retention.getHorizonMs()).isPositive();
        assertRefused(
                Requests.start()
                        .setReadEmail(ReadEmail.newBuilder().setEmailId(1).setLength(1)),
                FailureCode.FAILURE_CODE_NO_SUCH_EMAIL);
    }

    @Test
    @Timeout(120)
    void leaderSetsTheTimeBackOnceTheClockIsCorrected() throws IOException, InterruptedException {
        Instant now = Instant.now();
        AtomicReference<Instant> clock = new AtomicReference<>(now.plus(Duration.ofDays(30)));
        restart(new ShardOptions(
                directory,
                32 << 20,
                Duration.ofDays(7),
                Long.MAX_VALUE,
                Duration.ofDays(7),
                1 << 20,
                clock::get,
                () -> FeatureLevel.LATEST));
        call(deliver("ahead"));
        clock.set(now);

        ControlRequest.Builder resolveNextMillisecond =
                ControlRequest.newBuilder().setResolvePoint(Point.newBuilder().setTimeMs(now.toEpochMilli() + 1));
        while (control(resolveNextMillisecond).getPosition() == 0) {
            Thread.sleep(50);
        }
        clock.set(now.plusSeconds(1));
        call(deliver("corrected"));
        assertThat(control(resolveNextMillisecond).getPosition()).isEqualTo(1);
    }

    @Test
    @Timeout(60)
    void corruptBodyIsNeverServedAndTakesTheReplicaOutOfService() throws Exception {
        byte[] body = new byte[100_000];
        new Random(1).nextBytes(body);
        MailboxRequest.Builder delivery = deliver("a");
        delivery.getDeliverBuilder()
                .getContentBuilder()
                .setData(ByteString.copyFromUtf8("\r\n").concat(ByteString.copyFrom(body)));
        call(delivery);
        shard.close();
        try (Stream<Path> files = Files.walk(directory)) {
            Path segmentFile = files.filter(file -> file.toString().endsWith(".segment"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(segmentFile);
            bytes[bytes.length / 2] ^= 1;
            Files.write(segmentFile, bytes);
        }
        // At this rate the scrub never reaches the body, so the client's read finds the damage.
        shard = new EmbeddedShard(ShardOptions.defaults(directory).withScrubBytesPerSecond(1), undoService);

        assertRefused(
                Requests.start()
                        .setReadEmail(ReadEmail.newBuilder().setEmailId(1).setLength(100)),
                FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        while (shard.call(openFolder("INBOX").build())
                .handle((_, failure) -> failure == null)
                .join()) {
            Thread.sleep(1);
        }
        assertRefused(openFolder("INBOX"), FailureCode.FAILURE_CODE_NOT_LEADER);
    }

    private void restart(ShardOptions options) throws IOException {
        shard.close();
        shard = new EmbeddedShard(options, undoService);
    }

    private void deliverMany(int count) {
        LongStream.range(0, count)
                .mapToObj(i -> shard.call(deliver("m" + i).build()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private long countMessages(String folder) {
        return call(openFolder(folder)).getOpenedFolder().getStatus().getMessageCount();
    }

    private void activateFilter(long version, String source) {
        control(ControlRequest.newBuilder()
                .setActivateFilter(FilterScript.newBuilder().setVersion(version).setSource(source)));
    }

    private List<ControlResponse> readPages(ControlRequest.Builder request) {
        List<ControlResponse> pages = new ArrayList<>();
        do {
            pages.add(control(request));
            request.setPage(pages.getLast().getNextPage());
        } while (!request.getPage().isEmpty());
        return pages;
    }

    private void assertRefused(MailboxRequest.Builder request, FailureCode expectedCode) {
        assertThatThrownBy(() -> call(request))
                .cause()
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }

    private MailboxResponse call(MailboxRequest.Builder request) {
        return shard.call(request.build()).join();
    }

    private ControlResponse control(ControlRequest.Builder request) {
        return shard.call(request.build(), Duration.ofMinutes(2)).join();
    }
}
