package org.mailrewind.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.HistoryRecorder;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.UndoRules;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** A live mailbox with its history and committed undos: the part of a shard that replay depends on. */
final class TestMailbox implements LiveMailboxView, RepairFilter {
    static final ByteString OWNER = ClientAddresses.encode("192.0.2.1");
    static final ByteString INTRUDER = ClientAddresses.encode("2001:db8::2");

    final InMemoryMailbox state = new InMemoryMailbox();
    final List<HistoryRecord> history = new ArrayList<>();
    final List<Repair> committedRepairs = new ArrayList<>();
    final Map<Long, Function<EmailId, Verdict>> filters = new HashMap<>();
    /** By the position of a ConfirmSeen. */
    final Map<Long, List<NamedMessage>> coveredMessages = new HashMap<>();

    UndoRules replayRules = new UndoRules();
    ByteString client = OWNER;
    RulesVersion rulesVersion = RulesVersion.LATEST;
    boolean marksForwardedVerbs = true;
    long timeMs = 1_800_000_000_000L;
    long position;
    long visitedMessageCount;

    private final Set<MessageId> shownBodies = new HashSet<>();

    /** Logs a delivery, or a repeat of the one at {@code repeatOf}, and returns its position. */
    long deliver(Verdict verdict, long repeatOf) {
        return log(Verb.newBuilder()
                        .setDeliver(Deliver.newBuilder().setVerdict(verdict).setRepeatOf(repeatOf)))
                .getPosition();
    }

    /** Delivers an email, and returns the id of its first message on any timeline. */
    MessageId deliver(String... targets) {
        return MessageId.of(deliver(TestVerbs.parseVerdict(targets), 0), 0);
    }

    /** Logs a verb that names live messages where they are. An operator's verb has its position as operation id. */
    HistoryRecord log(Verb.Builder verb, MessageId... ids) {
        for (MessageId id : ids) {
            verb.addMessages(nameMessage(id));
        }
        HistoryRecord.Builder builder = HistoryRecord.newBuilder()
                .setPosition(++position)
                .setTimeMs(timeMs)
                .setVerb(verb);
        if (verb.hasPurge() || verb.hasDeleteMailbox()) {
            builder.setOperationId(position);
        } else {
            builder.setClientAddress(client);
        }
        HistoryRecord record = HistoryRecorder.apply(state, builder);
        if (verb.getFetch().getLevel() == ShownLevel.SHOWN_LEVEL_BODY) {
            verb.getMessagesList().forEach(named -> shownBodies.add(new MessageId(named.getMessageId())));
        }
        if (verb.hasConfirmSeen()) {
            coveredMessages.put(
                    position,
                    state.listMessageIds(verb.getConfirmSeen().getFolder()).stream()
                            .filter(id -> !verb.getConfirmSeen()
                                    .getExcludedMessageIdsList()
                                    .contains(id.value()))
                            .filter(id -> Flags.hasAny(state.getMessage(id).flags(), Flags.SEEN))
                            .map(this::nameMessage)
                            .toList());
        }
        history.add(record);
        return record;
    }

    /** Logs a verb whose UID a cutover retired from {@code oldFolder}. */
    HistoryRecord logForwarded(Verb.Builder verb, MessageId id, String oldFolder) {
        return log(verb.addMessages(
                nameMessage(id).toBuilder().setObservedFolder(oldFolder).setForwarded(marksForwardedVerbs)));
    }

    NamedMessage nameMessage(MessageId id) {
        return Objects.requireNonNull(state.getMessage(id)).toNamedMessage(shownBodies.contains(id));
    }

    long getNextUndo() {
        return committedRepairs.size() + 1L;
    }

    Repair createFilterRepair(long rewindPosition, String... targets) {
        filters.put(getNextUndo(), _ -> TestVerbs.parseVerdict(targets));
        return new Repair(
                getNextUndo(),
                rewindPosition,
                Repair.OPEN,
                PositionRange.ALL,
                Set.of(),
                Set.of(),
                PositionRange.ALL,
                Set.of());
    }

    /** Returns a repair that cancels one verb: by its operation id, or else by its client and position. */
    Repair createCancelRepair(long rewindPosition, HistoryRecord record) {
        PositionRange range = new PositionRange(record.getPosition() - 1, record.getPosition());
        return new Repair(
                getNextUndo(),
                rewindPosition,
                Repair.OPEN,
                null,
                Set.of(record.getOperationId()),
                Set.of(record.getClientAddress()),
                range,
                Set.of());
    }

    Repair createRevertRepair(long revertedUndo) {
        return new Repair(
                getNextUndo(),
                position,
                Repair.OPEN,
                null,
                Set.of(),
                Set.of(),
                PositionRange.ALL,
                Set.of(revertedUndo));
    }

    ReplayPlan createPlan(Repair repair) {
        return new ReplayPlan(committedRepairs, repair, rulesVersion, replayRules);
    }

    List<HistoryRecord> listHistory(long afterPosition) {
        return history.stream()
                .filter(record -> record.getPosition() > afterPosition)
                .toList();
    }

    List<HistoryRecord> listLayoutIndex(long afterPosition) {
        return listHistory(afterPosition).stream()
                .map(HistoryRecorder::toLayoutIndexEntry)
                .filter(Objects::nonNull)
                .toList();
    }

    MailboxReplay replay(Repair repair) {
        ReplayPlan plan = createPlan(repair);
        MailboxReplay replay = new MailboxReplay(plan, this, this, listLayoutIndex(plan.getStartPosition()));
        catchUp(replay);
        return replay;
    }

    void catchUp(MailboxReplay replay) {
        listHistory(replay.getLastPosition()).forEach(replay::accept);
    }

    MailboxDiff computeDiff(Repair repair) {
        return replay(repair).computeDiff(this);
    }

    MailboxDiff runUndo(Repair repair) {
        MailboxDiff diff = computeDiff(repair);
        log(Verb.newBuilder()
                .setCutover(Cutover.newBuilder()
                        .setUndo(repair.undo())
                        .setDiff(diff)
                        .setHasNotice(Diffs.needsNotice(diff))));
        diff.getChangesList().stream()
                .filter(change -> change.getKind() == ChangeKind.CHANGE_KIND_RESTORED)
                .forEach(change -> shownBodies.remove(new MessageId(change.getMessageId())));
        finishUndo(repair);
        return diff;
    }

    /** Commits the repair on the shard. Without a Cutover before it, this mailbox was outside the undo's scope. */
    void finishUndo(Repair repair) {
        committedRepairs.add(new Repair(
                repair.undo(),
                repair.rewindPosition(),
                position,
                repair.filterRange(),
                repair.cancelledOperations(),
                repair.cancelledClients(),
                repair.clientRange(),
                repair.revertedUndos()));
    }

    @Override
    public Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
        return filters.get(undo).apply(delivery.getEmailId());
    }

    @Override
    public Collection<String> getFolderNames() {
        return state.getFolderNames();
    }

    @Override
    public Collection<String> getSubscriptions() {
        return state.getSubscriptions();
    }

    @Override
    public boolean isDeleted() {
        return state.isDeleted();
    }

    @Override
    public void forEachMessage(String folder, Consumer<Message> visitor) {
        for (MessageId id : state.listMessageIds(folder)) {
            visitedMessageCount++;
            visitor.accept(state.getMessage(id));
        }
    }
}
