package org.mailrewind.model.legacy;

import org.mailrewind.model.DiffApplier;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RecordingState;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/** Applies a verb to the live mailbox below feature level 4, and produces its history record. */
public final class LegacyVerbs {

    private LegacyVerbs() {}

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
        Verb completed = new VerbApplier(state, record, resolveVersion(verb, live)).applyVerb();
        state.addImages();
        return record.setVerb(completed).build();
    }

    private static String getLiveFolder(MailboxState live, MessageId id) {
        Message message = live.getMessage(id);
        if (message == null) {
            throw new IllegalStateException("a live verb named the missing message " + id);
        }
        return message.folder();
    }

    /** Only a forwarded verb finds a message displaced, so only its effect depends on the version. */
    private static RulesVersion resolveVersion(Verb verb, MailboxState live) {
        for (NamedMessage named : verb.getMessagesList()) {
            if (named.getForwarded()) {
                return named.getUnderVersion3() ? RulesVersion.V3 : RulesVersion.V2;
            }
            if (!named.getObservedFolder().equals(getLiveFolder(live, new MessageId(named.getMessageId())))) {
                return RulesVersion.V1;
            }
        }
        return RulesVersion.V2;
    }
}
