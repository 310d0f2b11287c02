package org.mailrewind.model.rules;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RecordingState;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.rules.FamilyVerb.Operand;

/**
 * Writes the net effect of a live verb on one family, so that a message which is removed and returns is written once.
 *
 * @param storedGuard the guard that each message of {@code after} must carry
 * @param returnedId the message that rule 9 returned, or null
 */
record FamilyUpdate(
        FamilyVerb verb,
        Family before,
        Family after,
        @Nullable Guard storedGuard,
        @Nullable MessageId returnedId) {
    /** Writes a named message, and the message that a Copy or Append creates from it. */
    void writeOperand(RecordingState state, Operand operand) {
        writeMessage(state, operand.id(), Verbs.isClientVerb(verb.verb()));
        if (verb.verb().hasCopy() || verb.verb().hasAppend()) {
            writeMessage(state, verb.getCopyId(operand), true);
        }
    }

    /** Writes those of the family's earlier messages that change although the verb does not name them. */
    void writeUnnamedMessages(RecordingState state) {
        Set<MessageId> namedIds = verb.collectNamedIds();
        for (Message message : before.listMessages()) {
            Message result = after.findMessage(message.id());
            if (!namedIds.contains(message.id())
                    && (result == null || !result.withGuard(storedGuard).equals(message))) {
                // The read gives the record its before-image.
                state.getMessage(message.id());
                writeMessage(state, message.id(), false);
            }
        }
    }

    void writeMessage(RecordingState state, MessageId id, boolean isClientObserved) {
        Message result = after.findMessage(id);
        if (result == null) {
            state.removeMessage(id);
            return;
        }
        state.putMessage((isClientObserved ? result.withClientObserved() : result).withGuard(storedGuard));
        if (id.equals(returnedId)) {
            state.markReturned(id);
        }
    }
}
