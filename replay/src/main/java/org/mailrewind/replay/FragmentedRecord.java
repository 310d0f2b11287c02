package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;

/**
 * What the rules read of a record without an operation and layout events, as ids and shared fragments. That is everything but the
 * time, the client's address, and a delivery's envelope, size, scan record and run of the user's script.
 *
 * @param action the verb without its named messages, or the {@link Deliver}
 * @param operands one for each image, in order
 */
public record FragmentedRecord(RecordFragment action, List<Operand> operands) {
    /**
     * One message of a record. The fragments lack its ids.
     *
     * @param namedMessage null if the verb does not name the message
     */
    public record Operand(
            long messageId, long emailId, @Nullable RecordFragment namedMessage, RecordFragment images) {}

    /** The message id and the email id are the first two fields of both a NamedMessage and a MessageImages. */
    private record MessageFields(long messageId, long emailId, RecordFragment otherFields) {}

    /** Returns null unless the named messages have images in the same order. The record must be serialized canonically. */
    static @Nullable FragmentedRecord splitRecord(FieldScanner in, int start, int end) {
        RecordFragment action = null;
        List<MessageFields> namedMessages = new ArrayList<>(1);
        List<Operand> operands = new ArrayList<>(1);
        int namedCount = 0;
        for (in.offset = start; in.offset < end; ) {
            int fieldNumber = in.readField(end);
            if (fieldNumber == HistoryRecord.VERB_FIELD_NUMBER) {
                action = splitVerb(in, namedMessages);
            } else if (fieldNumber == HistoryRecord.IMAGES_FIELD_NUMBER) {
                MessageFields images = splitMessage(in);
                MessageFields named = namedCount < namedMessages.size() ? namedMessages.get(namedCount) : null;
                boolean isNamed =
                        named != null && named.messageId() == images.messageId() && named.emailId() == images.emailId();
                operands.add(new Operand(
                        images.messageId(),
                        images.emailId(),
                        isNamed ? namedMessages.get(namedCount++).otherFields() : null,
                        images.otherFields()));
            }
        }
        return action == null || namedCount < namedMessages.size() ? null : new FragmentedRecord(action, operands);
    }

    private static @Nullable RecordFragment splitVerb(FieldScanner in, List<MessageFields> namedMessages) {
        RecordFragment action = null;
        for (int end = in.enterField(); in.offset < end; ) {
            int tagStart = in.offset;
            switch (in.readField(end)) {
                case Verb.MESSAGES_FIELD_NUMBER -> namedMessages.add(splitMessage(in));
                case Verb.DELIVER_FIELD_NUMBER -> action = splitDelivery(in);
                default -> action = new RecordFragment(Arrays.copyOfRange(in.bytes, tagStart, in.offset));
            }
        }
        return action;
    }

    private static MessageFields splitMessage(FieldScanner in) {
        long messageId = 0;
        long emailId = 0;
        int end = in.enterField();
        int start = in.offset;
        while (in.offset < end) {
            int fieldNumber = in.readField(end);
            if (fieldNumber == MessageImages.MESSAGE_ID_FIELD_NUMBER) {
                messageId = in.value;
            } else if (fieldNumber == MessageImages.EMAIL_ID_FIELD_NUMBER) {
                emailId = in.value;
            } else {
                break;
            }
            start = in.offset;
        }
        in.offset = end;
        return new MessageFields(messageId, emailId, new RecordFragment(Arrays.copyOfRange(in.bytes, start, end)));
    }

    private static RecordFragment splitDelivery(FieldScanner in) {
        int end = in.enterField();
        byte[] fields = new byte[end - in.offset];
        int sizeBytes = 0;
        while (in.offset < end) {
            int tagStart = in.offset;
            int fieldNumber = in.readField(end);
            if (fieldNumber != Deliver.ENVELOPE_FIELD_NUMBER
                    && fieldNumber != Deliver.SIZE_BYTES_FIELD_NUMBER
                    && fieldNumber != Deliver.USER_FILTER_FIELD_NUMBER
                    && fieldNumber != Deliver.SCAN_RECORD_FIELD_NUMBER) {
                System.arraycopy(in.bytes, tagStart, fields, sizeBytes, in.offset - tagStart);
                sizeBytes += in.offset - tagStart;
            }
        }
        return new RecordFragment(Arrays.copyOf(fields, sizeBytes));
    }

    public int countNamedMessages() {
        int count = 0;
        for (int index = 0; index < operands.size(); index++) {
            count += operands.get(index).namedMessage() == null ? 0 : 1;
        }
        return count;
    }

    public HistoryRecord assembleRecord(long position, long lastUndo, boolean isDelivery) {
        HistoryRecord.Builder record =
                HistoryRecord.newBuilder().setPosition(position).setLastUndo(lastUndo);
        Verb.Builder verb = isDelivery ? action.parseDelivery().toBuilder() : action.parseAction().toBuilder();
        for (int index = 0; index < operands.size(); index++) {
            Operand operand = operands.get(index);
            if (operand.namedMessage() != null) {
                verb.addMessages(operand.namedMessage().parseNamedMessage().toBuilder()
                        .setMessageId(operand.messageId())
                        .setEmailId(operand.emailId()));
            }
            record.addImages(operand.images().parseImages().toBuilder()
                    .setMessageId(operand.messageId())
                    .setEmailId(operand.emailId()));
        }
        return record.setVerb(verb).build();
    }
}
