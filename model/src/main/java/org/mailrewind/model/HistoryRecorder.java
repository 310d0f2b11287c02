package org.mailrewind.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;

/** The shard's entry point: applies a verb to the live mailbox and produces its history record. */
public final class HistoryRecorder {
    private static final UndoRules RULES = new UndoRules();

    private HistoryRecorder() {}

    /**
     * Applies a verb, including a Cutover's diff, and completes its record.
     *
     * @param live the live state, which holds every message that the verb names
     * @param record has the position, the time, the verb and its origin
     */
    public static HistoryRecord apply(MailboxState live, HistoryRecord.Builder record) {
        Verb verb = record.getVerb();
        record.setLastUndo(live.getLastUndo());
        RecordingState state = new RecordingState(live, record);
        if (verb.hasCutover()) {
            DiffApplier.apply(state, verb.getCutover().getDiff());
        }
        Outcome outcome = new Outcome();
        RulesVersion version = RulesVersion.LIVE.resolveForVerb(verb, id -> getLiveFolder(live, new MessageId(id)));
        new VerbApplier(RULES, state, outcome).apply(record, version);
        state.addImages();
        return record.setVerb(outcome.addTo(verb)).build();
    }

    /**
     * Returns the record's entry for the layout index, or null for the great majority that has none. Replay reads a
     * mailbox's entries before its history, to learn the folders at the snapshot and the undos that reached it.
     */
    public static @Nullable HistoryRecord toLayoutIndexEntry(HistoryRecord record) {
        Verb verb = record.getVerb();
        if (record.getLayoutEventsCount() == 0 && !verb.hasCutover()) {
            return null;
        }
        HistoryRecord.Builder entry = HistoryRecord.newBuilder()
                .setPosition(record.getPosition())
                .addAllLayoutEvents(record.getLayoutEventsList());
        if (verb.hasCutover()) {
            Cutover.Builder cutover = entry.getVerbBuilder()
                    .getCutoverBuilder()
                    .setUndo(verb.getCutover().getUndo());
            int rulesVersion = verb.getCutover().getDiff().getRulesVersion();
            if (rulesVersion != 0) {
                cutover.getDiffBuilder().setRulesVersion(rulesVersion);
            }
        }
        return entry.build();
    }

    private static String getLiveFolder(MailboxState live, MessageId id) {
        Message message = live.getMessage(id);
        if (message == null) {
            throw new IllegalStateException("a live verb named the missing message " + id);
        }
        return message.folder();
    }

    /** Collects the results that the recorded verb must carry. */
    private static final class Outcome implements RuleListener {
        private final Set<MessageId> protectedIds = new HashSet<>();
        private @Nullable List<String> deliveredFolders;

        @Override
        public void onDelivered(List<String> folders) {
            deliveredFolders = folders;
        }

        @Override
        public void onProtected(MessageId id) {
            protectedIds.add(id);
        }

        Verb addTo(Verb verb) {
            if (verb.hasDeliver()) {
                return Verb.newBuilder()
                        .setDeliver(verb.getDeliver().toBuilder()
                                .setDuplicate(deliveredFolders == null)
                                .addAllFolders(deliveredFolders == null ? List.of() : deliveredFolders))
                        .build();
            }
            if (protectedIds.isEmpty()) {
                return verb;
            }
            Verb.Builder completed = verb.toBuilder();
            for (int index = 0; index < verb.getMessagesCount(); index++) {
                if (protectedIds.contains(new MessageId(verb.getMessages(index).getMessageId()))) {
                    completed.setMessages(
                            index, verb.getMessages(index).toBuilder().setSkipped(true));
                }
            }
            return completed.build();
        }
    }
}
