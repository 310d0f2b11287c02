package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

/** A state machine on a real database, with one mailbox, a manual clock, and no Raft, threads or filter. */
final class TestShard implements AutoCloseable {
    static final MailboxId MAILBOX = MailboxId.of(new Address(Requests.ADDRESS));
    static final long INBOX = 1;
    static final long JUNK = 2;
    static final long TRASH = 3;
    static final long START_TIME_MS = 1_800_000_000_000L;

    final List<Entry> log = new ArrayList<>();
    long timeMs = START_TIME_MS;
    FeatureLevel featureLevel = FeatureLevel.LATEST;
    int idSalt;
    boolean keepsLog = true;
    ShardStateMachine.UndoApplier undoApplier = (_, transaction) -> this.undoCommand.apply(transaction);
    ShardStateMachine.Listener listener = (_, _) -> {};

    private final StorageEngine engine;
    private final Path directory;
    private Database database;
    private ShardStateMachine machine;
    private Function<ShardTransaction, Object> undoCommand = _ -> List.of();

    TestShard(Path directory) throws IOException {
        this(directory, 32 << 20);
        createMailbox(Requests.ADDRESS);
    }

    /** Opens the directory as it is. */
    TestShard(Path directory, long memoryBytes) throws IOException {
        this.directory = directory;
        engine = new StorageEngine(memoryBytes, 2);
        open();
    }

    private void open() throws IOException {
        database = new Database(engine, directory);
        machine = new ShardStateMachine(database, undoApplier, listener, Runnable::run);
    }

    void restart() throws IOException {
        machine.close();
        database.close();
        open();
    }

    ShardStateMachine getMachine() {
        return machine;
    }

    Database getDatabase() {
        return database;
    }

    /** Applies the commands as one entry. */
    List<Object> applyAll(List<Command> commands) {
        Entry entry = Entry.newBuilder()
                .setFeatureLevel(featureLevel.getNumber())
                .setIdSalt(idSalt)
                .setTimeMs(timeMs)
                .addAllCommands(commands)
                .build();
        if (keepsLog) {
            log.add(entry);
        }
        long index = machine.getAppliedIndex() + 1;
        List<Object> results = machine.apply(index, entry.toByteString(), null);
        machine.endBatch(index);
        return results;
    }

    /** Applies one command, and throws what rolled it back. */
    Object apply(Command.Builder command) {
        Object result = applyAll(List.of(command.build())).getFirst();
        if (result instanceof RuntimeException exception) {
            throw exception;
        }
        return result;
    }

    ControlResponse control(ControlRequest.Builder request) {
        return (ControlResponse) apply(Command.newBuilder().setControl(request));
    }

    long createMailbox(String address) {
        return control(ControlRequest.newBuilder()
                        .setCreateMailboxes(CreateMailboxes.newBuilder()
                                .addAccounts(Account.newBuilder().setAddress(address))))
                .getCount();
    }

    /** Prepares a request as a leader whose filter files into {@code folders}; none means discard. */
    static Command.Builder prepare(MailboxRequest.Builder request, String... folders) {
        MailboxCommand.Builder command = MailboxCommand.newBuilder()
                .setMailboxId(MailboxId.of(new Address(request.getAddress())).value())
                .setRequest(request);
        if (request.hasDeliver() || request.hasAppend()) {
            EmailContent content = request.hasDeliver()
                    ? request.getDeliver().getContent()
                    : request.getAppend().getContent();
            IncomingEmail email = new IncomingEmail(content, () -> null);
            PackedBodies.packBody(command.setEmail(email.summarize()), email, FeatureLevel.RELEASE_0_3);
        } else if (request.hasUploadChunk()) {
            PackedBodies.packChunk(command, FeatureLevel.RELEASE_0_3);
        }
        Verdict.Builder verdict = command.getVerdictBuilder();
        for (String folder : folders) {
            verdict.addTargets(Target.newBuilder().setFolder(folder).setCreate(true));
        }
        return Command.newBuilder().setMailbox(command);
    }

    MailboxResponse tryWrite(MailboxRequest.Builder request, String... folders) {
        return (MailboxResponse) apply(prepare(request, folders));
    }

    MailboxResponse write(MailboxRequest.Builder request, String... folders) {
        MailboxResponse response = tryWrite(request, folders);
        assertThat(response.hasFailure()).as(response.getFailure().getMessage()).isFalse();
        return response;
    }

    /** Delivers {@code count} distinct emails to a folder. */
    void deliverMany(int count, String folder) {
        long position = read(ShardView::getPosition);
        List<Command> commands = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            commands.add(prepare(Requests.deliver("m" + (position + i)), folder).build());
        }
        applyAll(commands);
    }

    @SuppressWarnings("unchecked") // The result is what the function returned.
    <T> T transact(Function<ShardTransaction, T> command) {
        undoCommand = command::apply;
        return (T) apply(Command.newBuilder().setUndo(ByteString.EMPTY));
    }

    void execute(Consumer<ShardTransaction> command) {
        transact(transaction -> {
            command.accept(transaction);
            return true;
        });
    }

    /** Runs a closed stage's pending task to its end. */
    void settleStage() {
        while (!read(view -> view.listPendingTasks(1).isEmpty())) {
            apply(Command.newBuilder().setSettleStage(MAILBOX.value()));
        }
    }

    <T> T read(Function<ShardView, T> reader) {
        try (ShardView view = new ShardView(database.openSnapshot())) {
            return reader.apply(view);
        }
    }

    /** Moves the horizon past every verb, and deletes the rows that expire within 30 days. */
    void expireHistory() {
        long elapsedMs = Duration.ofDays(30).toMillis();
        timeMs += elapsedMs;
        apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(elapsedMs).setWindowMs(1)));
        reclaimExpiredRows();
    }

    void reclaimExpiredRows() {
        for (RetentionSweep sweep = new RetentionSweep(1); !sweep.isDone(); ) {
            apply(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder().setWindowMs(1).addAllCandidates(read(sweep::findCandidates))));
        }
    }

    ShardView openReplayView() {
        return new ShardView(database.openBulkSnapshot(), machine.getReplaySegments());
    }

    /** Brings the replay segments up to the last verb. */
    void updateSegments(long maxSizeBytes) throws IOException {
        for (boolean isDue = true; isDue; ) {
            try (ShardView view = openReplayView()) {
                isDue = SegmentBuilder.updateSegments(view, 1, maxSizeBytes);
            }
        }
    }

    List<Path> listSegmentFiles() throws IOException {
        Path segmentDirectory;
        try (Snapshot snapshot = database.openSnapshot()) {
            segmentDirectory = Files.createDirectories(snapshot.getDirectory().resolve("replay-segments"));
        }
        try (Stream<Path> files = Files.list(segmentDirectory)) {
            return files.sorted().toList();
        }
    }

    <T> T readMailbox(Function<StoredMailbox, T> reader) {
        return read(view -> reader.apply(view.findMailbox(MAILBOX)));
    }

    Folder getFolder(String name) {
        return readMailbox(mailbox -> mailbox.getFolders().get(name));
    }

    List<Message> listMessages(String folder) {
        return readMailbox(mailbox -> mailbox.listMessages(folder));
    }

    List<HistoryRecord> listHistory() {
        return readMailbox(mailbox -> {
            List<HistoryRecord> records = new ArrayList<>();
            try (HistoryCursor cursor = mailbox.getHistory().open(0)) {
                cursor.forEachRemaining(records::add);
            }
            return records;
        });
    }

    /** Returns a family's rows as hexadecimal {@code key=value} strings. */
    List<String> dumpRows(Family family) {
        List<String> rows = new ArrayList<>();
        try (Snapshot snapshot = database.openSnapshot();
                Cursor cursor =
                        snapshot.scan(family, new byte[0], HexFormat.of().parseHex("ff".repeat(9)))) {
            while (cursor.next()) {
                rows.add(HexFormat.of().formatHex(cursor.getKey()) + "="
                        + HexFormat.of().formatHex(cursor.getValue()));
            }
        }
        return rows;
    }

    static ChangeRecord describeMove(Message message, String destination) {
        return ChangeRecord.newBuilder()
                .setMessageId(message.id().value())
                .setEmailId(message.emailId().value())
                .setKind(ChangeKind.CHANGE_KIND_MOVED)
                .setBefore(message.toImage())
                .setAfter(message.withFolder(destination).toImage())
                .build();
    }

    @Override
    public void close() {
        machine.close();
        database.close();
        engine.close();
    }
}
