package org.mailrewind.replay;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.VerbDefinition;
import org.mailrewind.model.VerbInput;
import org.mailrewind.model.proto.HistoryRecord;

/** Checks that a verb uses only the parts of {@link MailboxState} that its {@link VerbDefinition} declares. */
final class InputRecorder {
    private final Set<VerbInput> usedInputs = EnumSet.noneOf(VerbInput.class);
    private final Set<MessageId> messageIds = new HashSet<>();
    private final Set<Long> cancelledPositions = new HashSet<>();
    private final Set<String> folders = new HashSet<>();

    /** Forgets the calls for a cancelled verb, which replay never skips. Its copies can become fallback messages. */
    void skipCancelled(HistoryRecord record) {
        cancelledPositions.add(record.getPosition());
        messageIds.clear();
        folders.clear();
    }

    void recordCall(String methodName, Object[] arguments) {
        switch (methodName) {
            case "getMessage", "removeMessage" -> messageIds.add((MessageId) arguments[0]);
            case "putMessage" -> messageIds.add(((Message) arguments[0]).id());
            case "hasFolder", "createFolder" -> folders.add((String) arguments[0]);
            case "isDiscarded" -> usedInputs.add(VerbInput.DISCARD_MARK);
            // The last undo is the same on every timeline, and setDiscarded reads nothing.
            case "getLastUndo", "setDiscarded" -> {}
            default -> usedInputs.add(VerbInput.WHOLE_MAILBOX);
        }
    }

    /**
     * Checks the calls since the previous check, which the verb of {@code record} made and which led to {@code state}.
     *
     * @param sourceIds the copy groups of the named messages; replay tracks each message of such a group
     */
    void checkDeclared(HistoryRecord record, MailboxState state, List<MessageId> sourceIds) {
        boolean isDelivery = record.getVerb().hasDeliver();
        for (MessageId id : messageIds) {
            usedInputs.add(sourceIds.contains(id) ? VerbInput.OWN_MESSAGES : classifyMessage(id, record));
            Message message = state.getMessage(id);
            if (message != null && folders.remove(message.folder())) {
                usedInputs.add(VerbInput.DESTINATION_FOLDERS);
            }
        }
        // Rule 2 reinstates a surplus message in its observed folder, which is part of the message's own state.
        record.getVerb().getMessagesList().forEach(named -> folders.remove(named.getObservedFolder()));
        if (!folders.isEmpty()) {
            usedInputs.add(isDelivery ? VerbInput.TARGET_FOLDERS : VerbInput.WHOLE_MAILBOX);
        }
        List<VerbInput> declared =
                VerbDefinition.of(record.getVerb().getActionCase()).getInputs();
        assertTrue(
                declared.contains(VerbInput.WHOLE_MAILBOX) || declared.containsAll(usedInputs),
                () -> record.getVerb().getActionCase() + " uses " + usedInputs + " but declares " + declared);
        usedInputs.clear();
        messageIds.clear();
        folders.clear();
    }

    private VerbInput classifyMessage(MessageId id, HistoryRecord record) {
        if (id.getPosition() == record.getPosition()
                || id.getPosition() == record.getVerb().getDeliver().getRepeatOf()
                || record.getImagesList().stream().anyMatch(images -> images.getMessageId() == id.value())) {
            return VerbInput.OWN_MESSAGES;
        }
        return cancelledPositions.contains(id.getPosition())
                        || record.getImagesList().stream().anyMatch(images -> images.getEmailId() == id.getPosition())
                ? VerbInput.SURPLUS_MESSAGES
                : VerbInput.WHOLE_MAILBOX;
    }
}
