package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.ReplayMarks;
import org.mailrewind.model.proto.ConfirmSeen;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/** Finds the messages that a ConfirmSeen changes. They differ between the timelines, so all of them are tracked. */
final class CoveredMessages {
    private CoveredMessages() {}

    /** Returns {@code record} with those messages added to its verb, or unchanged if it has another verb. */
    static HistoryRecord addTo(HistoryRecord record, Divergence divergence, ReplayMarks marks) {
        if (!record.getVerb().hasConfirmSeen()) {
            return record;
        }
        ConfirmSeen confirmSeen = record.getVerb().getConfirmSeen();
        LongSet excludedIds = new LongOpenHashSet(confirmSeen.getExcludedMessageIdsList());
        Verb.Builder verb = record.getVerb().toBuilder();
        for (TrackedMessage message : divergence.getTrackedMessages()) {
            boolean isCovered = message.liveFolder != null
                    && message.liveFolder.name.equals(confirmSeen.getFolder())
                    && Flags.hasAny(message.liveFlags, Flags.SEEN)
                    && !excludedIds.contains(message.id);
            if (isCovered
                    && (message.resolveRepairedFolder() == null
                            || !Flags.hasAny(message.repairedFlags, Flags.SEEN)
                            || marks.isSpare(new MessageId(message.id)))) {
                verb.addMessages(NamedMessage.newBuilder()
                        .setMessageId(message.id)
                        .setEmailId(message.emailId.value())
                        .setObservedFolder(confirmSeen.getFolder()));
            }
        }
        return record.toBuilder().setVerb(verb).build();
    }
}
