package org.mailrewind.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Guard;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.model.rules.LiveVerbs;
import org.mailrewind.replay.ReplaySource.ContentKey;
import org.mailrewind.replay.family.FamilyTrie;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** A live mailbox with its history and committed undos: the part of a shard that replay depends on. */
final class TestMailbox implements ReplaySource, RepairFilter {
    static final ByteString OWNER = ClientAddresses.encode("192.0.2.1");
    static final ByteString INTRUDER = ClientAddresses.encode("2001:db8::2");

    final InMemoryMailbox state = new InMemoryMailbox(this::findOriginal);
    final List<HistoryRecord> history = new ArrayList<>();
    final List<Repair> committedRepairs = new ArrayList<>();
    final Map<Long, Function<EmailId, Verdict>> filters = new HashMap<>();

    ByteString client = OWNER;

    long timeMs = 1_800_000_000_000L;
    long position;
    long visitedMessageCount;
    long historyScanCount;

    /** Null makes each replay run the rules for every family. */
    @Nullable
    FamilyTrie trie = new FamilyTrie();

    /** The emails that have the bytes of an earlier one. */
    private final Map<EmailId, EmailId> originalsByEmail = new HashMap<>();

    private boolean isImporting;

    private final NavigableMap<Long, byte[]> serializedHistory = new TreeMap<>();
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
        if (verb.hasDeleteFolder()) {
            verb.getDeleteFolderBuilder().setFolderId(position + 1);
        }
        HistoryRecord.Builder builder = HistoryRecord.newBuilder()
                .setPosition(++position)
                .setTimeMs(timeMs)
                .setVerb(verb);
        if (verb.hasPurge() || verb.hasDeleteMailbox() || (verb.hasAppend() && isImporting)) {
            builder.setOperationId(position);
        } else {
            builder.setClientAddress(client);
        }
        HistoryRecord record = LiveVerbs.apply(state, builder);
        if (verb.getFetch().getLevel() == ShownLevel.SHOWN_LEVEL_BODY) {
            verb.getMessagesList().forEach(named -> shownBodies.add(new MessageId(named.getMessageId())));
        }
        if (verb.hasDeleteFolder()) {
            // InMemoryMailbox has no folder ids, so a deleted folder's id is the position of its deletion.
            state.listMessages().stream()
                    .filter(message -> message.guard() != null
                            && message.guard().isHomeDeleted()
                            && message.guard().deletedHomeId() == 0)
                    .forEach(message ->
                            state.putMessage(message.withGuard(message.guard().withDeletedHome(position))));
        }
        history.add(record);
        serializedHistory.put(position, record.toByteArray());
        if (verb.hasAppend() && FamilyVerb.hasSource(record.getVerb())) {
            originalsByEmail.put(
                    new EmailId(position),
                    findOriginal(new EmailId(verb.getMessages(0).getEmailId())));
        }
        return record;
    }

    /** Logs a verb whose UID a cutover retired from {@code oldFolder}. Adding \Deleted skips an email's only message. */
    HistoryRecord logForwarded(Verb.Builder verb, MessageId id, String oldFolder) {
        boolean isSkipped = Verbs.addsAny(verb.getSetFlags(), Flags.DELETED)
                && state.listFamily(state.getMessage(id)).size() == 1;
        return log(verb.addMessages(nameMessage(id).toBuilder()
                .setObservedFolder(oldFolder)
                .setForwarded(true)
                .setSkipped(isSkipped)));
    }

    /** Appends the bytes of {@code original} without a source, as an import does. No message with them may be guarded. */
    MessageId appendAgain(EmailId original, String folder) {
        originalsByEmail.put(new EmailId(position + 1), findOriginal(original));
        return MessageId.of(log(TestVerbs.append(folder)).getPosition(), 0);
    }

    /** Logs {@link #appendAgain} as the verb of an import operation. */
    HistoryRecord importAgain(EmailId original, String folder) {
        isImporting = true;
        appendAgain(original, folder);
        isImporting = false;
        return history.getLast();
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
                ClientNetworks.NONE,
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
                ClientNetworks.parse(
                        record.getClientAddress().isEmpty()
                                ? List.of()
                                : List.of(ClientAddresses.format(record.getClientAddress()))),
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
                ClientNetworks.NONE,
                PositionRange.ALL,
                Set.of(revertedUndo));
    }

    ReplayPlan createPlan(Repair repair) {
        return new ReplayPlan(committedRepairs, repair, false);
    }

    /** Returns the faults that a verification of the history after {@code rewindPosition} finds. */
    MailboxDiff verify(long rewindPosition) {
        return replay(new ReplayPlan(committedRepairs, Repair.createEmpty(getNextUndo(), rewindPosition), true))
                .computeDiff(this);
    }

    List<HistoryRecord> listHistory(long afterPosition) {
        return history.stream()
                .filter(record -> record.getPosition() > afterPosition)
                .toList();
    }

    List<HistoryRecord> listLayoutIndex(long afterPosition) {
        return listHistory(afterPosition).stream()
                .map(HistoryRecords::toLayoutIndexEntry)
                .filter(Objects::nonNull)
                .toList();
    }

    MailboxReplay replay(Repair repair) {
        return replay(createPlan(repair));
    }

    private MailboxReplay replay(ReplayPlan plan) {
        MailboxReplay replay =
                new MailboxReplay(plan, this, this, this, listLayoutIndex(plan.getStartPosition()), trie);
        catchUp(replay);
        return replay;
    }

    void catchUp(MailboxReplay replay) {
        replay.catchUp(this);
    }

    MailboxDiff computeDiff(Repair repair) {
        return replay(repair).computeDiff(this);
    }

    MailboxDiff runUndo(Repair repair) {
        return cutOver(repair, computeDiff(repair));
    }

    /** Commits {@code repair} as an earlier release did: without guards, and without any change unless {@code hasChanges}. */
    void runEarlierUndo(RulesVersion version, Repair repair, boolean hasChanges) {
        MailboxDiff.Builder diff =
                hasChanges ? computeDiff(repair).toBuilder().clearHiddenChanges() : MailboxDiff.newBuilder();
        diff.getChangesBuilderList().stream()
                .filter(ChangeRecord.Builder::hasAfter)
                .forEach(change -> change.getAfterBuilder().clearGuard());
        cutOver(repair, diff.setRulesVersion(version.getStoredNumber()).build());
    }

    MailboxDiff cutOver(Repair repair, MailboxDiff diff) {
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

    @Override
    public void visitRecords(long afterPosition, Consumer<RecordOutline> visitor) {
        historyScanCount++;
        RecordOutline outline = new RecordOutline();
        serializedHistory
                .tailMap(afterPosition, false)
                .values()
                .forEach(bytes -> visitor.accept(outline.read(bytes, 0, bytes.length)));
    }

    @Override
    public void visitMessages(Set<EmailId> emailIds, Consumer<Message> visitor) {
        state.listMessages().stream()
                .filter(message -> emailIds.contains(message.emailId()))
                .forEach(visitor);
    }

    @Override
    public long countLiveMessages(EmailId id) {
        return state.listMessages().stream()
                .filter(message -> message.emailId().equals(id))
                .count();
    }

    @Override
    public List<Message> listGuardedMessages(long familyId) {
        return state.listMessages().stream()
                .filter(message -> Guard.getFamilyId(message) == familyId)
                .toList();
    }

    @Override
    public boolean mayHaveGuards() {
        return state.getLastUndo() != 0;
    }

    @Override
    public boolean isDiscarded(EmailId id) {
        return state.isDiscarded(id);
    }

    @Override
    public ContentKey findContentKey(EmailId id) {
        return new ContentKey(findOriginal(id).value(), 0);
    }

    @Override
    public long[] listReceivedHashes(EmailId id) {
        return new long[0];
    }

    @Override
    public List<EmailId> listLiveEmails(long messageIdHash) {
        return state.listMessages().stream()
                .map(Message::emailId)
                .filter(id -> findOriginal(id).value() == messageIdHash)
                .distinct()
                .toList();
    }

    /** Every email here has a Message-ID, and each upload has its original's bytes. */
    @Override
    public List<EmailId> listAnonymousEmails(int bodySizeBytes) {
        return List.of();
    }

    @Override
    public EmailId findSourceId(EmailId id) {
        return null;
    }

    @Override
    public boolean isDelivered(EmailId id) {
        return !originalsByEmail.containsKey(id);
    }

    @Override
    public ByteString computeContentDigest(EmailId id) {
        return ByteString.copyFromUtf8(findOriginal(id).toString());
    }

    EmailId findOriginal(EmailId id) {
        return originalsByEmail.getOrDefault(id, id);
    }
}
