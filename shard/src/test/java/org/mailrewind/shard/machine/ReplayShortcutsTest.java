package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextSummary;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.store.LostContent;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TextIndexBuilder;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.text.TextIndex;

/** Compares replays from segments and with detectors with the plain replay that a verification runs. */
class ReplayShortcutsTest extends ShardFixture {
    private static final List<String> TESTS = List.of(
            "header :is \"X-Score\" \"#\"",
            "address :domain :is \"from\" \"d#.example\"",
            "header :contains \"Received\" \"by relay#\"",
            "header :contains \"DKIM-Signature\" \"s=#\"",
            "envelope :localpart :is \"from\" \"sender#\"",
            "spamtest :value \"ge\" :comparator \"i;ascii-numeric\" \"#\"",
            "anyof (size :over 19#, not exists \"Subject\")",
            "header :regex \"Subject\" \"#$\"");
    private static final List<String> RARE_TESTS =
            List.of("body :contains \"word#\"", "mailboxexists \"Work\"", "hasflag \"$Label\"");
    private static final List<String> ACTIONS = List.of(
            "discard; stop;", "fileinto \"Junk\"; stop;", "fileinto :create \"Work\"; keep;", "addflag \"$Label\";");

    private Random random = new Random(0);
    private String activeSource = "";
    private long activeVersion;
    private int distinctEmailCount = 200;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("shortcuts.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shortcutsMatchThePlainReplay(long seed) throws IOException {
        random = new Random(seed);
        RandomWrites writes = new RandomWrites(random);
        List<String> rules = new ArrayList<>();
        while (rules.size() < 10) {
            rules.add(generateRule());
        }
        for (int round = 0; round < 12; round++) {
            if (round % 4 == 0) {
                activateFilter(editScript(rules));
            }
            for (int count = random.nextInt(25); count > 0; count--) {
                shard.apply(random.nextBoolean() ? createDelivery() : createClientWrite(writes));
            }
            disturbSegments();
            String source = editScript(new ArrayList<>(rules));
            long rewindPosition = random.nextLong(shard.read(ShardView::getPosition) + 1);

            assertThat(replay(source, rewindPosition, true)).isEqualTo(replay(source, rewindPosition, false));
        }
    }

    @Test
    void segmentsIdentifyEditions() throws IOException {
        for (String fields :
                List.of("<a@example.org>\r\nX-Score: 9", "<b@example.org>\r\nX-Score: 9", "<a@example.org>")) {
            MailboxRequest.Builder request = Requests.deliver(fields);
            request.getDeliverBuilder()
                    .getContentBuilder()
                    .setData(ByteString.copyFromUtf8("Message-ID: " + fields + "\r\n\r\ntext\r\n"));
            shard.apply(TestShard.prepare(request, fields.contains("X-Score") ? "INBOX" : "Work"));
        }
        shard.write(Requests.deleteFolder("Work"));
        shard.updateSegments(Long.MAX_VALUE);

        Result expected = replay("discard;", 0, false);

        // Email 1 stays, because the user has deleted its other edition.
        assertThat(expected.diff().getChangesList())
                .extracting(change -> change.getEmailId())
                .containsExactly(2L);
        assertThat(replay("discard;", 0, true)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "by a, by b, 1",
        "by a, 'by  a', 1",
        "by a, 'by c\r\nReceived: by  a', 0",
        "'by c\r\nReceived: by a', by a, 0",
        "by a, 'by c\r\nReceived: by a', 0",
        "'by a\r\nReceived: by c', 'by b\r\nReceived: by c', 1",
        "by a, , 0",
        ", by a, 0"
    })
    void separateDeliveriesAreNoEditions(String keptReceived, String deletedReceived, int changeCount)
            throws IOException {
        for (String folder : List.of("INBOX", "Work")) {
            String received = folder.equals("INBOX") ? keptReceived : deletedReceived;
            MailboxRequest.Builder request = Requests.deliver(folder);
            request.getDeliverBuilder()
                    .getContentBuilder()
                    .setData(ByteString.copyFromUtf8((received == null ? "" : "Received: " + received + "\r\n")
                            + "Message-ID: <a@example.org>\r\n\r\n" + folder));
            shard.apply(TestShard.prepare(request, folder));
        }
        shard.write(Requests.deleteFolder("Work"));
        shard.updateSegments(Long.MAX_VALUE);

        for (boolean usesShortcuts : List.of(false, true)) {
            assertThat(replay("discard;", 0, usesShortcuts).diff().getChangesList())
                    .hasSize(changeCount);
        }
    }

    @Test
    void textIndexMatchesThePlainReplayAndAVerificationIgnoresIt() throws IOException {
        String template =
                "require [\"body\", \"fileinto\"]; if allof (exists \"X-Score\", body %s) { fileinto \"Junk\"; }";
        activateFilter(template.formatted(":contains [\"word1\", \"d2\"]"));
        distinctEmailCount = 10 * TextIndex.POSITIONS_PER_FILE;
        while (shard.read(ShardView::getPosition) < TextIndex.POSITIONS_PER_FILE + 20) {
            shard.apply(createDelivery());
        }
        TextSummary.Factory factory = FilterEvaluator.compile(activeSource).createSummaryFactory();
        Path file = buildTextIndex(factory);

        for (String test : List.of(
                ":contains \"d2\"",
                ":contains :comparator \"i;octet\" \"WORD3\"",
                ":contains \"WORD3\"",
                ":contains \"word1\"",
                ":is \"word1\"",
                ":contains [\"word1\", \"WORD3\", \"d4\"]",
                ":matches \"word5*\"")) {
            Result expected = replay(template.formatted(test), 0, false);
            assertThat(expected.diff().getChangesCount()).isPositive();
            assertThat(replay(template.formatted(test), 0, true)).isEqualTo(expected);
        }

        String source = template.formatted(":contains \"word6\"");
        Result expected = replay(source, 0, false);
        Files.delete(file);
        shard.restart();
        buildTextIndex(new TextSummary.Factory() {
            @Override
            public List<TextQuery.Key> getKeys() {
                return factory.getKeys();
            }

            @Override
            public TextSummary summarizeEmail(EmailSource email, long sizeBytes, LongConsumer memory) {
                return factory.summarizeEmail(() -> ByteBuffer.allocate(0), 0, memory);
            }
        });
        assertThat(replay(source, 0, true))
                .as("a replay trusts the false summaries")
                .isNotEqualTo(expected);
        assertThat(replay(source, 0, false)).isEqualTo(expected);
    }

    /** Returns the index's only file. */
    private Path buildTextIndex(TextSummary.Factory factory) throws IOException {
        shard.updateSegments(Long.MAX_VALUE);
        try (ShardView view = shard.openReplayView()) {
            assertThat(view.hasTextIndexAfter(0)).isFalse();
            TextIndexBuilder.updateIndex(view, () -> factory, Long.MAX_VALUE);
            assertThat(view.hasTextIndexAfter(0)).isTrue();
        }
        try (Stream<Path> files =
                Files.list(shard.listSegmentFiles().getFirst().getParent().resolveSibling("text-index"))) {
            return files.findFirst().orElseThrow();
        }
    }

    @Test
    void keepsRecordedVerdictsOnlyOfThisRelease() throws IOException {
        startShardAt(FeatureLevel.RELEASE_0_1);
        // The built-in filter, which both deliveries record, would have kept them in INBOX.
        shard.deliverMany(2, "Junk");
        shard.featureLevel = FeatureLevel.LATEST;
        shard.deliverMany(3, "Junk");

        assertThat(replay("", 0, true).diff().getChangesCount()).isEqualTo(2);
        assertThat(replay("", 0, false).diff().getChangesCount()).isEqualTo(5);
    }

    @Test
    void evaluatesSalvagedEmailsInFull() {
        activateFilter("require \"fileinto\"; if exists \"X-Score\" { fileinto \"Junk\"; }");
        MailboxRequest.Builder request = Requests.deliver("m1");
        request.getDeliverBuilder().getContentBuilder().setData(ByteString.copyFromUtf8("X-Score: 9\r\n\r\ntext\r\n"));
        Command.Builder delivery = TestShard.prepare(request, "Junk");
        delivery.getMailboxBuilder().setFilterVersion(activeVersion);
        shard.apply(delivery);
        assertThat(replay(activeSource, 0, false).diff().getChangesCount()).isZero();

        try (WriteBuffer rows = shard.getDatabase().openWriteBuffer()) {
            try (Cursor headers = rows.scanPrefix(
                    Family.HEADERS,
                    new Encoder().putFixed(TestShard.MAILBOX.value()).build())) {
                assertThat(headers.next()).isTrue();
                rows.delete(Family.HEADERS, headers.getKey());
            }
            rows.commit();
        }
        LostContent.insertPlaceholders(shard.getDatabase());

        // The placeholder has no X-Score field, although the detector of two equal scripts reports nothing.
        Result expected = replay(activeSource, 0, false);
        assertThat(expected.diff().getChangesCount()).isOne();
        assertThat(replay(activeSource, 0, true)).isEqualTo(expected);
    }

    @Test
    void repairOfRulesVersion2KeepsTheDecodingOfItsRelease() {
        activateFilter("require [\"envelope\", \"fileinto\"]; if envelope \"from\" \"a@b\" { fileinto \"Junk\"; }");
        MailboxRequest.Builder request = Requests.deliver("m1");
        request.getDeliverBuilder().getEnvelopeBuilder().setSender("\"a\"@b");
        Command.Builder delivery = TestShard.prepare(request, "Junk");
        delivery.getMailboxBuilder().setFilterVersion(activeVersion);
        shard.apply(delivery);

        for (boolean usesShortcuts : List.of(true, false)) {
            assertThat(replay(activeSource, 0, usesShortcuts, RulesVersion.V3)
                            .diff()
                            .getChangesList())
                    .isEmpty();
            assertThat(replay(activeSource, 0, usesShortcuts, RulesVersion.V2)
                            .diff()
                            .getChanges(0)
                            .getAfter()
                            .getFolder())
                    .isEqualTo("INBOX");
        }
    }

    @Test
    void filterCreatesNoFolderAtItsLimit() {
        activateFilter("require [\"mailbox\", \"fileinto\"]; fileinto :create \"New\";");
        for (int index = 0; index * 50 < FolderNames.FILTER_FOLDER_LIMIT; index++) {
            shard.write(Requests.createFolder(index + "/x".repeat(49)));
        }
        long rewindPosition = shard.read(ShardView::getPosition);
        Command.Builder delivery = TestShard.prepare(Requests.deliver("m1"), "New");
        delivery.getMailboxBuilder().setFilterVersion(activeVersion);

        shard.apply(delivery);

        assertThat(shard.listMessages("INBOX")).hasSize(1);
        assertThat(replay(activeSource, rewindPosition, false).diff().getChangesList())
                .isEmpty();
        // The user can still create the folder, and the filter then files into it.
        shard.write(Requests.createFolder("New"));
        delivery = TestShard.prepare(Requests.deliver("m2"), "New");
        delivery.getMailboxBuilder().setFilterVersion(activeVersion);
        shard.apply(delivery);
        assertThat(shard.listMessages("New")).hasSize(1);
    }

    @Test
    void loadingARenamedFolderCanBeCancelled() {
        shard.deliverMany(1000, "Work");
        shard.write(Requests.renameFolder("Work", "Old").setClientAddress(ManualCommit.CANCELLED_CLIENT));
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder().setUndo(1).setRewindPosition(1000);
        repair.getRepairBuilder().addCancelledClients(ManualCommit.CANCELLED_CLIENT);
        try (ShardView view = shard.openReplayView()) {
            StoredMailbox mailbox = view.findMailbox(TestShard.MAILBOX);
            MailboxReplayer replayer = new MailboxReplayer(
                    ShardPlan.createForRepair(view, repair.build()), new Address(Requests.ADDRESS), mailbox);

            assertThatThrownBy(() -> replayer.catchUp(mailbox, () -> replayer.estimateSizeBytes() > 100_000))
                    .isInstanceOf(CancellationException.class);
        }
    }

    private record Result(MailboxDiff diff, UndoTotals totals, List<UnchangedEmail> unchangedEmails) {}

    private Result replay(String source, long rewindPosition, boolean usesShortcuts) {
        return replay(source, rewindPosition, usesShortcuts, RulesVersion.LATEST);
    }

    private Result replay(String source, long rewindPosition, boolean usesShortcuts, RulesVersion version) {
        ResolvedRepair.Builder repair = ResolvedRepair.newBuilder()
                .setUndo(1)
                .setRewindPosition(rewindPosition)
                .setLastFilterVersion(activeVersion)
                .setRulesVersion(version.getStoredNumber());
        repair.getRepairBuilder().setFilterSource(source);
        try (ShardView view = shard.openReplayView()) {
            StoredMailbox mailbox = view.findMailbox(TestShard.MAILBOX);
            MailboxReplayer replayer = new MailboxReplayer(
                    ShardPlan.createForRepair(view, repair.build(), usesShortcuts),
                    new Address(Requests.ADDRESS),
                    mailbox);
            replayer.catchUp(mailbox, () -> false);
            return new Result(
                    replayer.computeDiff(mailbox), replayer.computeTotals(mailbox), replayer.listUnchangedEmails());
        }
    }

    private void disturbSegments() throws IOException {
        if (random.nextInt(4) > 0) {
            shard.updateSegments(Long.MAX_VALUE);
        }
        List<Path> files = shard.listSegmentFiles();
        if (!files.isEmpty() && random.nextInt(3) == 0) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(file);
            int offset = random.nextInt(bytes.length);
            bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            switch (random.nextInt(4)) {
                case 0 -> Files.delete(file);
                case 1 -> Files.write(file, Arrays.copyOf(bytes, offset + 1));
                default -> Files.write(file, bytes);
            }
        }
        if (random.nextInt(12) == 0) {
            shard.restart();
        }
    }

    private String generateRule() {
        String test = pickElement(random.nextInt(15) == 0 ? RARE_TESTS : TESTS);
        return "if " + insertDigits(test) + " { " + pickElement(ACTIONS) + " }";
    }

    private String editScript(List<String> rules) {
        int index = random.nextInt(rules.size());
        switch (random.nextInt(3)) {
            case 0 -> rules.remove(index);
            case 1 -> rules.add(index, generateRule());
            default -> rules.set(index, generateRule());
        }
        return "require [\"body\", \"envelope\", \"fileinto\", \"imap4flags\", \"mailbox\", \"regex\"];"
                + "require [\"spamtest\", \"relational\", \"comparator-i;ascii-numeric\"];"
                + String.join("\n", rules);
    }

    private void activateFilter(String source) {
        activeSource = source;
        ControlRequest.Builder request = ControlRequest.newBuilder();
        request.getActivateFilterBuilder().setVersion(++activeVersion).setSource(source);
        shard.control(request);
    }

    /** Some are repeats, with other header fields than the first delivery had. */
    private Command.Builder createDelivery() {
        StringBuilder text = new StringBuilder();
        for (String field : List.of(
                "Received: from a\r\n\tby relay#",
                "DKIM-Signature: s=#",
                "not a field\r\n X-Score: #",
                "received : by relay#",
                "FROM: Bob <bob@d#.example>",
                "X-Score: #",
                "X-Spam-Status: No, score=#.5 required=9.0",
                "Subject: =?utf-8?q?caf=C3=A9?= #")) {
            text.append(random.nextInt(6) == 0 ? "" : insertDigits(field) + "\r\n");
        }
        text.append(random.nextInt(20) == 0 ? "X-Padding: " + "x".repeat(random.nextInt(80_000)) + "\r\n" : "");
        ByteString bytes = ByteString.copyFromUtf8(text + insertDigits("\r\nword#\r\n"));
        MailboxRequest.Builder request = Requests.deliver("m" + random.nextInt(distinctEmailCount));
        request.getDeliverBuilder().getContentBuilder().setData(bytes);
        request.getDeliverBuilder().getEnvelopeBuilder().setSender(insertDigits("sender#@example.net"));
        ByteBuffer email = ByteBuffer.wrap(bytes.toByteArray());
        Command.Builder command = TestShard.prepare(request);
        command.getMailboxBuilder()
                .setFilterVersion(activeVersion)
                .setVerdict(FilterEvaluator.evaluate(
                        FilterEvaluator.compile(activeSource),
                        request.getDeliver().getEnvelope(),
                        bytes.size(),
                        email,
                        () -> email,
                        name -> shard.readMailbox(
                                mailbox -> mailbox.getFolders().find(name) != null),
                        DuplicateTracker.EMPTY));
        return command;
    }

    private Command.Builder createClientWrite(RandomWrites writes) {
        Command.Builder write = switch (random.nextInt(12)) {
            case 0 -> TestShard.prepare(Requests.renameFolder("Work", "Old"));
            case 1 -> TestShard.prepare(Requests.deleteFolder(pickElement(List.of("Work", "Old"))));
            default -> writes.next(shard, 4);
        };
        return write.getMailbox().getRequest().hasDeliver() ? createDelivery() : write;
    }

    private String insertDigits(String template) {
        return template.replace("#", Integer.toString(random.nextInt(8)));
    }

    private String pickElement(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
