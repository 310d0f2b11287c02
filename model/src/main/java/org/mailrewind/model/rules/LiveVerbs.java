package org.mailrewind.model.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.DiffApplier;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RecordingState;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Append;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FollowUp;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb.Operand;

/**
 * The shard's entry point from feature level 4: applies a verb to the live mailbox and produces its history record. It is
 * deterministic, and no verb fails: the shard refuses a request before it becomes a verb.
 */
public final class LiveVerbs implements RuleContext {
    /** A family of several messages, with the operands that the verb has in it. */
    private record LoadedFamily(Family family, List<Operand> operands) {}

    private final RecordingState state;
    private final long position;
    private final Verb verb;
    private final RulesVersion rules;

    /** The message that rule 9 has returned in the current family. */
    private @Nullable MessageId returnedId;

    private LiveVerbs(RecordingState state, long position, Verb verb, RulesVersion rules) {
        this.rules = rules;
        this.state = state;
        this.position = position;
        this.verb = verb;
    }

    /**
     * Applies a verb, including a Cutover's diff, and completes its record.
     *
     * @param live the live state, which holds every message that the verb names
     * @param record has the position, the time, the verb and its origin
     */
    public static HistoryRecord apply(MailboxState live, HistoryRecord.Builder record) {
        record.setLastUndo(live.getLastUndo());
        RecordingState state = new RecordingState(live, record);
        Verb verb = record.getVerb();
        if (verb.getDeliver().hasUnsentMail()) {
            record.setVerb(new LiveVerbs(state, record.getPosition(), verb, live.getRulesVersion())
                    .applyFallback(verb.getDeliver(), live));
        } else if (verb.hasDeliver()) {
            long repeatOf = verb.getDeliver().getRepeatOf();
            boolean createsMessages = repeatOf == 0 || !state.hasMessage(new EmailId(repeatOf));
            record.setVerb(Deliveries.applyLive(state, record.getPosition(), verb.getDeliver(), createsMessages));
        } else {
            new LiveVerbs(state, record.getPosition(), verb, live.getRulesVersion()).applyVerb();
        }
        state.addImages();
        return record.build();
    }

    private void applyVerb() {
        String destination = Verbs.findDestination(verb);
        if (destination != null) {
            state.ensureFolder(destination);
        }
        switch (verb.getActionCase()) {
            case FETCH, SET_FLAGS -> {
                if (cannotChangeGuards()) {
                    applyToNamedMessages();
                } else {
                    applyToNamedFamilies();
                }
            }
            case COPY, MOVE, EXPUNGE, PURGE -> applyToNamedFamilies();
            case APPEND -> appendEmail(verb.getAppend());
            case RESTORE -> restoreMessages(verb.getRestore());
            case CONFIRM_SEEN, CHANGE_SCRIPT -> {}
            case CREATE_FOLDER -> state.ensureFolder(verb.getCreateFolder().getName());
            case RENAME_FOLDER ->
                state.renameOrMergeFolder(
                        verb.getRenameFolder().getSource(),
                        verb.getRenameFolder().getDestination());
            case DELETE_FOLDER -> deleteFolder(verb.getDeleteFolder());
            case SUBSCRIBE ->
                state.setSubscribed(
                        verb.getSubscribe().getName(), verb.getSubscribe().getSubscribed());
            case DELETE_MAILBOX -> state.setDeleted(true);
            case CUTOVER -> applyCutover(verb.getCutover());
            case FOLLOW_UP -> replaceNotice(verb.getFollowUp());
            case DELIVER, ADOPT_GUARDS, ACTION_NOT_SET ->
                throw new IllegalArgumentException("the rules cannot apply the verb " + verb);
        }
    }

    private boolean cannotChangeGuards() {
        return rules.isAtLeast(RulesVersion.V5)
                && FamilyVerb.isPlainFlagVerb(verb)
                && !Verbs.isOpening(verb)
                && verb.getMessagesList().stream().noneMatch(NamedMessage::getForwarded);
    }

    /** Reads no other member of a family, which can have thousands. */
    private void applyToNamedMessages() {
        for (int ordinal = 0; ordinal < verb.getMessagesCount(); ordinal++) {
            Message message = getNamedMessage(verb.getMessages(ordinal));
            Operand operand = Operand.of(verb, ordinal, message);
            applyWithoutGuard(message, operand).writeOperand(state, operand);
        }
    }

    private void applyToNamedFamilies() {
        List<LoadedFamily> families = new ArrayList<>(0);
        Map<MessageId, LoadedFamily> familiesByMember = new HashMap<>(0);
        Set<Long> stableFamilyIds = new HashSet<>(0);
        // A named message can belong to the family of a later one, so all families are loaded before any change.
        List<Message> messages = new ArrayList<>(verb.getMessagesCount());
        Set<MessageId> namedIds = null;
        for (NamedMessage named : verb.getMessagesList()) {
            Message message = getNamedMessage(named);
            messages.add(message);
            long familyId = Guard.getFamilyId(message);
            if (familyId != 0 && !familiesByMember.containsKey(message.id()) && !stableFamilyIds.contains(familyId)) {
                namedIds = namedIds != null ? namedIds : collectNamedIds();
                if (keepsGuard(message, namedIds)) {
                    stableFamilyIds.add(familyId);
                }
            }
            if (stableFamilyIds.contains(familyId)) {
                continue;
            }
            boolean startsGuard =
                    named.getForwarded() && message.guard() == null && message.isKept() && Verbs.isDeletion(verb);
            if ((startsGuard || familyId != 0) && !familiesByMember.containsKey(message.id())) {
                List<Message> members = state.listFamily(message).stream()
                        .filter(member -> !familiesByMember.containsKey(member.id()))
                        .toList();
                families.add(new LoadedFamily(new Family(members), new ArrayList<>()));
                members.forEach(member -> familiesByMember.put(member.id(), families.getLast()));
            }
        }
        for (int ordinal = 0; ordinal < messages.size() && !families.isEmpty(); ordinal++) {
            LoadedFamily loaded = familiesByMember.get(messages.get(ordinal).id());
            if (loaded != null) {
                loaded.operands().add(Operand.of(verb, ordinal, messages.get(ordinal)));
            }
        }
        writeInOrder(messages, familiesByMember);
    }

    private Set<MessageId> collectNamedIds() {
        return verb.getMessagesList().stream()
                .map(named -> new MessageId(named.getMessageId()))
                .collect(Collectors.toSet());
    }

    /**
     * Returns whether the guard of the family of {@code member} certainly stays as it is and returns nothing. That needs a
     * kept message, a second one, and one of the email with the family's id, none of which is in {@code namedIds}.
     */
    private boolean keepsGuard(Message member, Set<MessageId> namedIds) {
        Guard guard = Objects.requireNonNull(member.guard());
        String destination = Verbs.findDestination(verb);
        if (!rules.isAtLeast(RulesVersion.V5)
                || verb.hasCopy()
                || verb.hasAppend()
                || Verbs.isOpening(verb)
                || (destination != null && Guards.isInboxOrHome(destination, guard))
                || (Verbs.isDeletion(verb) && verb.getMessagesList().stream().anyMatch(NamedMessage::getForwarded))) {
            return false;
        }
        class RemainingMembers implements Predicate<Message> {
            int count;
            boolean hasKeptMessage;
            boolean hasFirstEmail;

            @Override
            public boolean test(Message other) {
                if (!namedIds.contains(other.id())) {
                    count++;
                    hasKeptMessage |= other.isKept();
                    hasFirstEmail |= other.emailId().value() == guard.familyId();
                }
                return count > 1 && hasKeptMessage && hasFirstEmail;
            }
        }
        return state.hasFamilyMember(member, new RemainingMembers());
    }

    /** Applies the verb to {@code message} alone, which keeps the guard that it carries. */
    private FamilyUpdate applyWithoutGuard(Message message, Operand operand) {
        Family family = new Family(List.of(message));
        family.setGuard(null);
        FamilyUpdate update = applyRules(family, List.of(operand));
        return new FamilyUpdate(update.verb(), update.before(), update.after(), message.guard(), null);
    }

    /** Writes the named messages and their copies in the verb's order, because the store assigns UIDs in the order of writes. */
    private void writeInOrder(List<Message> messages, Map<MessageId, LoadedFamily> familiesByMember) {
        Map<Family, FamilyUpdate> updatesByFamily = new LinkedHashMap<>(0);
        for (int ordinal = 0; ordinal < messages.size(); ordinal++) {
            Message message = messages.get(ordinal);
            Operand operand = Operand.of(verb, ordinal, message);
            LoadedFamily loaded = familiesByMember.get(message.id());
            FamilyUpdate update;
            if (loaded != null) {
                update = updatesByFamily.computeIfAbsent(
                        loaded.family(), family -> applyRules(family, loaded.operands()));
            } else if (Guard.getFamilyId(message) != 0) {
                update = applyWithoutGuard(message, operand);
            } else {
                update = applyRules(new Family(List.of(message)), List.of(operand));
            }
            update.writeOperand(state, operand);
        }
        updatesByFamily.values().forEach(update -> update.writeUnnamedMessages(state));
    }

    private void appendEmail(Append append) {
        if (FamilyVerb.hasSource(verb)) {
            applyToNamedFamilies();
            return;
        }
        verb.getMessagesList()
                .forEach(named -> state.putMessage(getNamedMessage(named).withClientObserved()));
        FamilyUpdate update = applyRules(loadFamily(append.getEqualMessageId()), List.of());
        update.writeUnnamedMessages(state);
        update.writeMessage(state, MessageId.of(position, 0), true);
    }

    private void restoreMessages(Restore restore) {
        for (int ordinal = 0; ordinal < restore.getMessagesCount(); ordinal++) {
            FamilyUpdate update = applyRules(
                    loadFamily(restore.getMessages(ordinal).getEqualMessageId()),
                    new FamilyVerb(position, verb, List.of(), false, List.of(), List.of(ordinal)));
            update.writeUnnamedMessages(state);
            update.writeMessage(state, MessageId.of(position, ordinal), false);
        }
    }

    /** Returns the verb with its results. */
    private Verb applyFallback(Deliver deliver, MailboxState live) {
        if (deliver.getVerdict().getTargetsCount() == 0) {
            return Verb.newBuilder()
                    .setDeliver(deliver.toBuilder().setDuplicate(true))
                    .build();
        }
        EmailId emailId = new EmailId(deliver.getRepeatOf());
        List<Message> delivered = Fallbacks.listDeliveredMessages(emailId, live::getMessage);
        Map<MessageId, Message> members = new LinkedHashMap<>();
        for (Message message : delivered) {
            (Guard.getFamilyId(message) == 0 ? List.of(message) : state.listFamily(message))
                    .forEach(member -> members.put(member.id(), member));
        }
        List<Placement> placements = Deliveries.resolvePlacements(deliver.getVerdict(), state::hasFolder);
        FamilyUpdate update = applyRules(
                new Family(List.copyOf(members.values())),
                new FamilyVerb(position, verb, List.of(), true, placements, List.of()));
        update.writeUnnamedMessages(state);
        Deliver.Builder completed = deliver.toBuilder().addFolders(FolderNames.INBOX);
        for (Message message : update.after().listMessages()) {
            if (!members.containsKey(message.id())) {
                update.writeMessage(state, message.id(), false);
                completed.getUnsentMailBuilder().setMessageOrdinal(message.id().getOrdinal());
            }
        }
        state.setDiscarded(emailId, false);
        return Verb.newBuilder().setDeliver(completed).build();
    }

    private void deleteFolder(DeleteFolder delete) {
        applyToNamedFamilies();
        if (!delete.getPartial() && state.hasFolder(delete.getName())) {
            state.mergeFolder(delete.getName(), FolderNames.INBOX);
        }
    }

    private void applyCutover(Cutover cutover) {
        DiffApplier.apply(state, cutover.getDiff());
        state.setLastUndo(cutover.getUndo());
        if (cutover.getHasNotice()) {
            state.putMessage(HistoryRecords.createNotice(position));
        }
    }

    private void replaceNotice(FollowUp followUp) {
        applyRules(loadFamily(followUp.getReplacedMessageId()), List.of()).writeUnnamedMessages(state);
        state.putMessage(HistoryRecords.createNotice(position));
    }

    /** Returns message {@code messageId} with the others that share its guard, or no message if it is zero or missing. */
    private Family loadFamily(long messageId) {
        Message message = messageId == 0 ? null : state.getMessage(new MessageId(messageId));
        if (message == null) {
            return new Family();
        }
        return new Family(Guard.getFamilyId(message) == 0 ? List.of(message) : state.listFamily(message));
    }

    private FamilyUpdate applyRules(Family before, List<Operand> operands) {
        return applyRules(before, new FamilyVerb(position, verb, operands, verb.hasAppend(), List.of(), List.of()));
    }

    private FamilyUpdate applyRules(Family before, FamilyVerb familyVerb) {
        FamilyTimeline timeline = new FamilyTimeline(before.createCopy());
        returnedId = null;
        timeline.applyLiveVerb(familyVerb, before, this);
        return new FamilyUpdate(familyVerb, before, timeline.family, timeline.family.computeStoredGuard(), returnedId);
    }

    private Message getNamedMessage(NamedMessage named) {
        MessageId id = new MessageId(named.getMessageId());
        Message message = state.getMessage(id);
        if (message == null) {
            throw new IllegalStateException("a live verb named the missing message " + id);
        }
        return message;
    }

    @Override
    public boolean hasFolder(String name) {
        return state.hasFolder(name);
    }

    /** No live message is missing or unmatched, so no rule compares bytes. */
    @Override
    public long getContentId(EmailId emailId) {
        return emailId.value();
    }

    @Override
    public void reportEvent(MessageId id, Event event) {
        if (event == Event.RETURNED) {
            returnedId = id;
        }
    }
}
