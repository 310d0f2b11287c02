package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;

/** A shard with one mailbox, real filters and the real undo engine. Every undo rewinds the whole history. */
@Timeout(120)
abstract class UndoFixture {
    static final String EXTENSIONS = "require [\"copy\", \"duplicate\", \"fileinto\", \"mailbox\"]; ";

    final UndoService service = new UndoService(new UndoOptions(1, 1 << 20, 8), new SimpleMeterRegistry());
    final FaultyUndoEngine engine = new FaultyUndoEngine(service);
    final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setRewindPoint(Point.newBuilder().setFilterVersion(0))
            .setIsConcurrent(true)
            .setWaitMs(20);
    EmbeddedShard shard;

    /** Starts below the latest level, so that a test can create the history of release 0.2.0 before it sets this. */
    volatile FeatureLevel featureLevel = FeatureLevel.RELEASE_0_2;

    /** Added to the system clock. */
    volatile Duration clockOffset = Duration.ZERO;

    private int snapshotCount;

    @BeforeEach
    void startShard(@TempDir Path directory) throws IOException {
        shard = new EmbeddedShard(
                ShardOptions.defaults(directory)
                        .withClusterFeatureLevel(() -> featureLevel)
                        .withClock(() -> Instant.now().plus(clockOffset)),
                engine);
        shard.createMailbox(ADDRESS, "", 0);
        featureLevel = FeatureLevel.LATEST;
    }

    @AfterEach
    void closeShard() {
        shard.close();
        engine.closeFollower();
        service.close();
    }

    void activateFilter(String commands) {
        assignFilterVersion(commands);
        call(ControlRequest.newBuilder().setActivateFilter(directive.getActiveFilter()));
    }

    /** Makes {@code commands} the filter that the next directive activates. */
    void assignFilterVersion(String commands) {
        directive
                .getActiveFilterBuilder()
                .setVersion(directive.getActiveFilter().getVersion() + 1)
                .setSource(EXTENSIONS + commands);
    }

    Point createSnapshot() {
        String name = "point" + ++snapshotCount;
        call(ControlRequest.newBuilder().setCreateSnapshot(name));
        return Point.newBuilder().setSnapshot(name).build();
    }

    /** Delivers an email that starts with the header lines {@code fields}. An equal {@code subject} makes a repeat. */
    void deliverEmail(String subject, String... fields) {
        MailboxRequest.Builder request = Requests.deliver(subject);
        request.getDeliverBuilder().setContent(createContent(subject, fields));
        call(request);
    }

    static EmailContent createContent(String subject, String... fields) {
        StringBuilder text = new StringBuilder();
        for (String field : fields) {
            text.append(field).append("\r\n");
        }
        return EmailContent.newBuilder()
                .setData(ByteString.copyFromUtf8(text + "Subject: " + subject + "\r\n\r\nText\r\n"))
                .build();
    }

    static Repair.Builder createFilterRepair(String commands) {
        return Repair.newBuilder().setFilterSource(EXTENSIONS + commands);
    }

    /** Replays and commits a new undo, and checks that a verification finds no difference. */
    UndoTotals runUndo(Repair.Builder repair) {
        replayUndo(repair);
        UndoTotals totals = runStep(UndoStep.UNDO_STEP_COMMIT).getTotals();
        verifyUndo();
        return totals;
    }

    /** Gives a new undo the rules version of the present level, and commits it at the latest level, below which no cutover is built. */
    void runUndoAcrossUpgrade(Repair.Builder repair) {
        replayUndo(repair);
        featureLevel = FeatureLevel.LATEST;
        runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();
    }

    UndoTotals replayUndo(Repair.Builder repair) {
        directive.setUndo(directive.getUndo() + 1).setRepair(repair);
        return runStep(UndoStep.UNDO_STEP_REPLAY).getTotals();
    }

    void verifyUndo() {
        assertThat(runStep(UndoStep.UNDO_STEP_VERIFY).getTotals().getMailboxesChanged())
                .as("mailboxes that a verification finds changed")
                .isZero();
    }

    /** Repeats a new directive until the step is done. */
    UndoProgress runStep(UndoStep step) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        UndoProgress progress;
        do {
            progress =
                    call(ControlRequest.newBuilder().setDirectUndo(directive)).getUndoProgress();
            assertThat(progress.getErrorsList()).isEmpty();
        } while (!progress.getDone());
        return progress;
    }

    /** Returns {@code FOLDER: SUBJECT} for each message but the notices. */
    List<String> listMessages() {
        return readMailbox(ADDRESS, mailbox -> {
            List<String> messages = new ArrayList<>();
            mailbox.getFolders()
                    .listAll()
                    .forEach(folder -> mailbox.listMessages(folder.getName()).stream()
                            .filter(message ->
                                    !message.flags().getKeywordsList().contains(Flags.UNDO_NOTICE_KEYWORD))
                            .map(message -> HeaderBlock.of(mailbox.getEmails().readHeader(message.emailId())))
                            .forEach(header -> messages.add(folder.getName() + ": " + header.findText("Subject"))));
            return messages.stream().sorted().toList();
        });
    }

    /** Replays the whole history of {@code mailbox} as the next undo would. */
    MailboxReplayer runReplayer(StoredMailbox mailbox, Repair.Builder repair, boolean usesShortcuts) {
        ResolvedRepair resolved = ResolvedRepair.newBuilder()
                .setUndo(directive.getUndo() + 1)
                .setRepair(repair)
                .setLastFilterVersion(Long.MAX_VALUE)
                .setRulesVersion(RulesVersion.LATEST.getStoredNumber())
                .build();
        MailboxReplayer replayer = new MailboxReplayer(
                ShardPlan.createForRepair(mailbox.getShard(), resolved, usesShortcuts), new Address(ADDRESS), mailbox);
        replayer.catchUp(mailbox, () -> false);
        return replayer;
    }

    /** Compares each email row that a cutover of {@code repair} could derive with the stored one, and returns their number. */
    int checkDerivedEmailRows(Repair.Builder repair) {
        return readMailbox(ADDRESS, mailbox -> {
            MailboxReplayer replayer = runReplayer(mailbox, repair, true);
            List<EmailId> derivedIds = new ArrayList<>();
            mailbox.getEmails().visitCreatedAfter(0, (id, stored) -> {
                StoredEmail derived = replayer.deriveEmail(mailbox, id);
                if (derived != null) {
                    StoredEmail.Usage usage = stored.usage();
                    assertThat(derived)
                            .isEqualTo(stored.withUsage(new StoredEmail.Usage(
                                    usage.messageCount(), usage.messageIdXor(), 0, usage.discarded())));
                    derivedIds.add(id);
                }
            });
            return derivedIds.size();
        });
    }

    /** Checks that each email's row counts its live messages. */
    void checkEmailUsage() {
        try (ShardView view = engine.context.openView()) {
            StoredMailbox mailbox = view.findMailbox(MailboxId.of(new Address(ADDRESS)));
            List<Message> messages = mailbox.getFolders().listAllNames().stream()
                    .flatMap(name -> mailbox.listMessages(name).stream())
                    .toList();
            mailbox.getEmails().visitCreatedAfter(0, (id, email) -> {
                long[] messageIds = messages.stream()
                        .filter(message -> message.emailId().equals(id))
                        .mapToLong(message -> message.id().value())
                        .toArray();
                assertThat(email.usage().messageCount())
                        .as("messages of %s", id)
                        .isEqualTo(messageIds.length);
                assertThat(email.usage().messageIdXor())
                        .isEqualTo(Arrays.stream(messageIds).reduce(0, (first, second) -> first ^ second));
            });
        }
    }

    void emptyFolder(String name) {
        call(Requests.addFlags(selectAll(name), "\\Seen", "\\Deleted"));
        call(Requests.expunge(selectAll(name)));
    }

    Selection.Builder selectAll(String folder) {
        return Requests.select(getFolderId(folder), UidSet.ALL);
    }

    long getFolderId(String name) {
        return readMailbox(ADDRESS, mailbox -> mailbox.getFolders().get(name).getId());
    }

    <T> T readMailbox(String address, Function<StoredMailbox, T> reader) {
        try (ShardView view = engine.context.openView()) {
            return reader.apply(view.findMailbox(MailboxId.of(new Address(address))));
        }
    }

    MailboxResponse call(MailboxRequest.Builder request) {
        return shard.call(request.build()).join();
    }

    ControlResponse call(ControlRequest.Builder request) {
        return shard.call(request.build(), Duration.ofMinutes(1)).join();
    }
}
