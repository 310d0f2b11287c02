package org.mailrewind.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.model.Address;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.database.Database;

/**
 * One incident: a filter misfiles mail, and an operator undoes it while deliveries continue. The seed decides the
 * network's faults, the order of all work, and whether the operator aborts, pauses, revises or sets another filter.
 */
final class UndoSimulation implements AutoCloseable {
    private static final int MAILBOX_COUNT = 6;
    private static final int MAX_DELIVERY_GAP_MS = 80;
    private static final long BAD_FILTER_VERSION = 1;
    private static final Point REWIND_POINT =
            Point.newBuilder().setFilterVersion(BAD_FILTER_VERSION).build();

    private final EventQueue events;
    private final Random random;
    private final LossyNetwork network;
    private final List<SimulatedShard> shards = new ArrayList<>();
    private final SimulatedCoordinator coordinator;
    private final List<Address> addresses = IntStream.range(0, MAILBOX_COUNT)
            .mapToObj(index -> new Address("user" + index + "@example.com"))
            .toList();
    private final Map<Address, Set<Long>> acknowledgedEmailIds = new HashMap<>();
    private int sentCount;
    private int acknowledgedCount;
    private int commandCount;
    private boolean sending = true;

    /** There is one shard per database. They must be empty. */
    UndoSimulation(long seed, CrashPlan crashes, List<Database> databases, int maxInlineChangeCount) {
        events = new EventQueue(seed);
        random = events.getRandom();
        network = new LossyNetwork(events);
        databases.forEach(database ->
                shards.add(new SimulatedShard(shards.size(), events, crashes, database, maxInlineChangeCount)));
        coordinator = new SimulatedCoordinator(
                events, crashes, shards.size(), (request, _) -> callShard(request), this::checkState);
    }

    /** Plays the incident, checks every promise, and returns the number of events, which identifies the execution. */
    long run() {
        addresses.forEach(this::createMailbox);
        sendMailRepeatedly();
        events.runFor(200);
        setFilter(FolderNames.JUNK);
        int firstMisfiledIndex = sentCount;
        events.runUntil("mail is misfiled", () -> sentCount >= firstMisfiledIndex + MAILBOX_COUNT * 2);

        if (random.nextInt(3) == 0) {
            openUndo(UndoGoal.UNDO_GOAL_REPLAY, FolderNames.DRAFTS);
            events.runFor(random.nextInt(1_000));
            changeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_ABORT));
        }
        if (random.nextInt(3) == 0) {
            runUndoWithRevision();
        } else {
            openUndo(UndoGoal.UNDO_GOAL_COMMIT, FolderNames.ARCHIVE);
        }
        interfere();
        waitUntilUndoIs(UndoState.UNDO_STATE_COMMITTED);
        changeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_VERIFY));
        waitUntilUndoIs(UndoState.UNDO_STATE_COMMITTED);

        sending = false;
        events.runUntil("every delivery is acknowledged", () -> acknowledgedCount == sentCount);
        // Delayed messages and deposed leaders must not change the result.
        events.runFor(12_000);
        checkResult();
        return events.getEventCount();
    }

    @Override
    public void close() {
        shards.forEach(SimulatedShard::close);
    }

    private void runUndoWithRevision() {
        openUndo(UndoGoal.UNDO_GOAL_REPLAY, FolderNames.DRAFTS);
        events.runFor(random.nextInt(1_000));
        changeUndo(ChangeUndo.newBuilder()
                .setAction(UndoAction.UNDO_ACTION_REPAIR)
                .setRepair(createRepair(FolderNames.ARCHIVE)));
        changeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_REPLAY));
        waitUntilUndoIs(UndoState.UNDO_STATE_REPLAYED);
        changeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_COMMIT));
    }

    /** The undo may have committed by the time that these arrive, so a refusal is legitimate. */
    private void interfere() {
        events.runFor(random.nextInt(800));
        if (random.nextBoolean()) {
            send(Command.newBuilder().setChangeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_PAUSE)));
            events.runFor(random.nextInt(800));
            send(Command.newBuilder().setChangeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_RESUME)));
        }
        if (random.nextBoolean()) {
            setFilter(FolderNames.SENT);
        }
    }

    private void checkState(CoordinatorState state) {
        for (Undo undo : state.getUndosList()) {
            if (undo.getState() == UndoState.UNDO_STATE_COMMITTED) {
                assertThat(addresses)
                        .as("committed means cut over exactly once")
                        .allMatch(address -> countCutovers(address, undo) == 1);
            } else if (undo.getState() != UndoState.UNDO_STATE_COMMITTING) {
                assertThat(addresses)
                        .as("no cutover before the commit")
                        .allMatch(address -> countCutovers(address, undo) == 0);
            }
        }
        for (Filter filter : state.getFiltersList()) {
            if (filter.getCompletedMs() != 0) {
                assertThat(shards)
                        .as("a completed filter is active everywhere")
                        .allMatch(shard -> shard.read(ShardView::getFilterVersion)
                                >= filter.getScript().getVersion());
            }
        }
    }

    private void checkResult() {
        CoordinatorState state = coordinator.getState();
        checkState(state);
        List<Long> changeCounts = addresses.stream().map(this::checkMailbox).toList();
        Undo undo = state.getUndosList().getLast();
        assertThat(undo.getError()).isEmpty();
        assertThat(undo.getSummary().getMailboxesDone()).isEqualTo(MAILBOX_COUNT);
        assertThat(undo.getSummary().getTotals().getChanges())
                .as("each change is counted once")
                .isEqualTo(changeCounts.stream().mapToLong(Long::longValue).sum());
        assertThat(undo.getVerification().getMailboxesDone()).isEqualTo(MAILBOX_COUNT);
        assertThat(undo.getVerification().getTotals().getMailboxesChanged()).isZero();
        assertThat(shards)
                .allMatch(shard -> shard.read(ShardView::getFilterVersion)
                        == States.getActiveFilter(state).getVersion());
    }

    /** Checks that each delivery is stored once, where the right filter puts it. Returns the number of repaired ones. */
    private long checkMailbox(Address address) {
        List<String> expected = new ArrayList<>();
        Set<Long> deliveredEmailIds = new HashSet<>();
        long repairedCount = 0;
        for (HistoryRecord record : readHistory(address)) {
            if (record.getVerb().hasDeliver()) {
                Deliver deliver = record.getVerb().getDeliver();
                boolean misfiled = deliver.getFilterVersion() == BAD_FILTER_VERSION;
                repairedCount += misfiled ? 1 : 0;
                deliveredEmailIds.add(record.getPosition());
                expected.add((misfiled
                                ? FolderNames.ARCHIVE
                                : deliver.getVerdict().getTargets(0).getFolder())
                        + record.getPosition());
            } else if (record.getVerb().hasCutover() && repairedCount > 0) {
                expected.add(FolderNames.INBOX + record.getPosition());
            }
        }
        List<String> actual = readMailbox(
                address,
                mailbox -> FolderNames.PERMANENT.stream()
                        .flatMap(folder -> mailbox.listMessages(folder).stream())
                        .map(message -> message.folder() + message.emailId().value())
                        .toList());
        assertThat(deliveredEmailIds).as("deliveries of %s", address).isEqualTo(acknowledgedEmailIds.get(address));
        assertThat(actual).as("messages and the notice of %s", address).containsExactlyInAnyOrderElementsOf(expected);
        return repairedCount;
    }

    private long countCutovers(Address address, Undo undo) {
        return readHistory(address).stream()
                .filter(record -> record.getVerb().getCutover().getUndo() == undo.getId())
                .count();
    }

    private List<HistoryRecord> readHistory(Address address) {
        return readMailbox(address, mailbox -> {
            List<HistoryRecord> records = new ArrayList<>();
            try (HistoryCursor cursor = mailbox.getHistory().open(0)) {
                cursor.forEachRemaining(records::add);
            }
            return records;
        });
    }

    private <T> T readMailbox(Address address, Function<StoredMailbox, T> reader) {
        return shards.get(findShard(address)).read(view -> reader.apply(view.findMailbox(MailboxId.of(address))));
    }

    private int findShard(Address address) {
        return MailboxId.of(address).getShardIndex(shards.size());
    }

    private CompletableFuture<ControlResponse> callShard(ControlRequest request) {
        return network.call(() -> shards.get(request.getShard()).handle(request));
    }

    private void createMailbox(Address address) {
        ControlRequest request = ControlRequest.newBuilder()
                .setShard(findShard(address))
                .setCreateMailboxes(CreateMailboxes.newBuilder()
                        .addAccounts(Account.newBuilder().setAddress(address.value())))
                .build();
        callUntilAnswered(() -> callShard(request), _ -> true);
        acknowledgedEmailIds.put(address, new HashSet<>());
    }

    private void sendMailRepeatedly() {
        if (sending) {
            Address address = addresses.get(sentCount++ % MAILBOX_COUNT);
            ByteString email = ByteString.copyFromUtf8("Subject: " + sentCount + "\r\n\r\nText\r\n");
            sendMail(MailboxRequest.newBuilder()
                    .setAddress(address.value())
                    .setRequestId(RequestId.newBuilder().setClient(1).setSequence(sentCount))
                    .setDeliver(DeliverEmail.newBuilder()
                            .setContent(EmailContent.newBuilder().setData(email).setSizeBytes(email.size())))
                    .build());
            events.schedule(random.nextInt(MAX_DELIVERY_GAP_MS), this::sendMailRepeatedly);
        }
    }

    private void sendMail(MailboxRequest request) {
        Address address = new Address(request.getAddress());
        network.call(() -> shards.get(findShard(address)).deliver(request)).whenComplete((response, error) -> {
            if (error != null || response.isEmpty()) {
                sendMail(request);
            } else {
                acknowledgedEmailIds
                        .get(address)
                        .add(response.get().getDelivered().getEmailId());
                acknowledgedCount++;
            }
        });
    }

    private void setFilter(String folder) {
        long version =
                submit(Command.newBuilder().setSetFilter(createRepair(folder).getFilterSource()));
        events.runUntil(
                "the filter is active",
                () -> States.findFilter(coordinator.getState(), version)
                                .orElseThrow()
                                .getCompletedMs()
                        != 0);
    }

    private void openUndo(UndoGoal goal, String folder) {
        submit(Command.newBuilder()
                .setOpenUndo(OpenUndo.newBuilder()
                        .setGoal(goal)
                        .setRewindPoint(REWIND_POINT)
                        .setRepair(createRepair(folder))));
    }

    private void changeUndo(ChangeUndo.Builder change) {
        submit(Command.newBuilder()
                .setChangeUndo(change)
                .setOrigin(Origin.newBuilder().setClientSession("operator")));
    }

    private void waitUntilUndoIs(UndoState expected) {
        Supplier<Undo> undo = () -> coordinator.getState().getUndosList().getLast();
        events.runUntil("the undo stops", () -> !undo.get().getStepPending());
        assertThat(undo.get().getState()).as(undo.get().getError()).isEqualTo(expected);
    }

    private long submit(Command.Builder command) {
        CoordinatorResponse response = send(command);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response.getId();
    }

    /** Retries with one idempotency key, as the command line does. */
    private CoordinatorResponse send(Command.Builder command) {
        CoordinatorRequest request = CoordinatorRequest.newBuilder()
                .setCommand(command.setIdempotencyKey("key" + commandCount++))
                .build();
        Set<FailureCode> retryable =
                Set.of(FailureCode.FAILURE_CODE_NOT_LEADER, FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        return callUntilAnswered(
                () -> network.call(() -> coordinator.handle(request)),
                response -> !retryable.contains(response.getFailure().getCode()));
    }

    private <R> R callUntilAnswered(Supplier<CompletableFuture<R>> call, Predicate<R> isFinal) {
        while (true) {
            CompletableFuture<R> attempt = call.get();
            events.runUntil("a call ends", attempt::isDone);
            if (!attempt.isCompletedExceptionally() && isFinal.test(attempt.join())) {
                return attempt.join();
            }
        }
    }

    private static Repair createRepair(String folder) {
        return Repair.newBuilder()
                .setFilterSource("require \"fileinto\"; fileinto \"" + folder + "\";")
                .build();
    }
}
