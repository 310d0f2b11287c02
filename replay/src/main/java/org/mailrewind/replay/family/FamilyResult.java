package org.mailrewind.replay.family;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.rules.Family;

/**
 * What the new cutover makes of one family. Neither family may be changed.
 *
 * @param storedGuard the guard that each message of {@code repaired} must carry
 * @param returnedIds the messages that the cutover itself brings back, by rule 9 or 12
 */
public record FamilyResult(
        Family live, Family repaired, @Nullable Guard storedGuard, Set<MessageId> returnedIds, boolean isAffected) {
    /** Returns the message as the store must have it after the cutover, or null. */
    public @Nullable Message findRepairedMessage(MessageId id) {
        Message message = repaired.findMessage(id);
        return message == null || !isAffected ? message : message.withGuard(storedGuard);
    }

    public boolean isUnchanged() {
        return repaired.hasSameState(live);
    }

    /** Visits each message that either timeline has, once, in the state that one of them gives it. */
    public void visitMessages(Consumer<Message> visitor) {
        live.listMessages().forEach(visitor);
        for (Message message : repaired.listMessages()) {
            if (!live.hasMessage(message.id())) {
                visitor.accept(message);
            }
        }
    }
}
