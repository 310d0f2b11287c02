package org.mailrewind.replay;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;

/**
 * The fields of a serialized {@link HistoryRecord} that decide whether its verb can have another effect on the repaired
 * timeline. For most verbs it cannot, and the record is then never parsed into objects (journal/replay-cost.md).
 *
 * <p>One thread reuses an instance for record after record. It reads the caller's array without copying it.
 */
public final class RecordOutline {
    private static final int TAG_TYPE_BITS = 3;
    private static final int TAG_TYPE_MASK = (1 << TAG_TYPE_BITS) - 1;
    private static final int NAME_CACHE_SIZE = 16;

    private byte[] bytes = new byte[0];
    private int recordStart;
    private int recordEnd;

    // The current field. The bytes of a length-delimited one are those from valueStart to offset.
    private int offset;
    private int valueStart;
    private long value;

    private long position;
    private long operationId;
    private int clientAddressStart;
    private int clientAddressEnd;
    private int actionNumber;
    private int actionStart;
    private int actionEnd;
    private boolean hasLayoutEvents;
    private boolean hasSkippedMessage;
    private long[] messageIds = new long[8];
    private long[] emailIds = new long[8];
    private int messageCount;
    private String[] folders = new String[4];
    private int folderCount;

    /** ASCII folder names by a hash of their bytes. A cached string also keeps its hash code. */
    private final @Nullable String[] cachedNames = new String[NAME_CACHE_SIZE];

    /** Reads the record from {@code start} to {@code end} exclusive, which must not change until the next call. */
    public RecordOutline read(byte[] array, int start, int end) {
        bytes = array;
        recordStart = start;
        recordEnd = end;
        offset = start;
        position = 0;
        operationId = 0;
        clientAddressStart = 0;
        clientAddressEnd = 0;
        actionNumber = 0;
        hasLayoutEvents = false;
        hasSkippedMessage = false;
        messageCount = 0;
        folderCount = 0;
        while (offset < end) {
            switch (readField(end)) {
                case HistoryRecord.POSITION_FIELD_NUMBER -> position = value;
                case HistoryRecord.OPERATION_ID_FIELD_NUMBER -> operationId = value;
                case HistoryRecord.VERB_FIELD_NUMBER -> readVerb();
                case HistoryRecord.IMAGES_FIELD_NUMBER -> readImages();
                case HistoryRecord.LAYOUT_EVENTS_FIELD_NUMBER -> hasLayoutEvents = true;
                case HistoryRecord.CLIENT_ADDRESS_FIELD_NUMBER -> {
                    clientAddressStart = valueStart;
                    clientAddressEnd = offset;
                }
                default -> {}
            }
        }
        return this;
    }

    /** Parses the whole record. */
    public HistoryRecord parseRecord() {
        return parse(HistoryRecord.parser(), recordStart, recordEnd);
    }

    /** Parses the action of a record whose action is DELIVER. */
    Deliver parseDeliver() {
        return parse(Deliver.parser(), actionStart, actionEnd);
    }

    long getPosition() {
        return position;
    }

    long getOperationId() {
        return operationId;
    }

    ByteString getClientAddress() {
        return ByteString.copyFrom(bytes, clientAddressStart, clientAddressEnd - clientAddressStart);
    }

    Verb.ActionCase getAction() {
        return Objects.requireNonNullElse(Verb.ActionCase.forNumber(actionNumber), Verb.ActionCase.ACTION_NOT_SET);
    }

    boolean hasLayoutEvents() {
        return hasLayoutEvents;
    }

    boolean hasSkippedMessage() {
        return hasSkippedMessage;
    }

    /** Returns the number of messages that have images. */
    int getMessageCount() {
        return messageCount;
    }

    long getMessageId(int index) {
        return messageIds[index];
    }

    long getEmailId(int index) {
        return emailIds[index];
    }

    /** Returns the number of folders in the before and after images. A folder may count more than once. */
    int getFolderCount() {
        return folderCount;
    }

    String getFolder(int index) {
        return folders[index];
    }

    private void readVerb() {
        int end = enterField();
        while (offset < end) {
            int fieldNumber = readField(end);
            if (fieldNumber == Verb.MESSAGES_FIELD_NUMBER) {
                readNamedMessage();
            } else {
                actionNumber = fieldNumber;
                actionStart = valueStart;
                actionEnd = offset;
            }
        }
    }

    private void readNamedMessage() {
        int end = enterField();
        while (offset < end) {
            if (readField(end) == NamedMessage.SKIPPED_FIELD_NUMBER) {
                hasSkippedMessage |= value != 0;
            }
        }
    }

    private void readImages() {
        int end = enterField();
        long messageId = 0;
        long emailId = 0;
        while (offset < end) {
            switch (readField(end)) {
                case MessageImages.MESSAGE_ID_FIELD_NUMBER -> messageId = value;
                case MessageImages.EMAIL_ID_FIELD_NUMBER -> emailId = value;
                case MessageImages.BEFORE_FIELD_NUMBER, MessageImages.AFTER_FIELD_NUMBER -> readImage();
                default -> {}
            }
        }
        if (messageCount == messageIds.length) {
            messageIds = Arrays.copyOf(messageIds, 2 * messageCount);
            emailIds = Arrays.copyOf(emailIds, 2 * messageCount);
        }
        emailIds[messageCount] = emailId;
        messageIds[messageCount++] = messageId;
    }

    private void readImage() {
        int end = enterField();
        while (offset < end) {
            if (readField(end) == MessageImage.FOLDER_FIELD_NUMBER) {
                addFolder(valueStart, offset - valueStart);
                offset = end;
            }
        }
    }

    private void addFolder(int start, int length) {
        if (folderCount > 0 && equalsAscii(folders[folderCount - 1], start, length)) {
            return;
        }
        int slot = (length + bytes[start + length - 1]) & (NAME_CACHE_SIZE - 1);
        String name = cachedNames[slot];
        if (name == null || !equalsAscii(name, start, length)) {
            name = new String(bytes, start, length, UTF_8);
            cachedNames[slot] = name;
        }
        if (folderCount == folders.length) {
            folders = Arrays.copyOf(folders, 2 * folderCount);
        }
        folders[folderCount++] = name;
    }

    /** A byte outside ASCII is negative, so it equals no character. */
    private boolean equalsAscii(String name, int start, int length) {
        if (name.length() != length) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (name.charAt(index) != bytes[start + index]) {
                return false;
            }
        }
        return true;
    }

    /** Moves to the start of the current field's nested message, and returns its end. */
    private int enterField() {
        int end = offset;
        offset = valueStart;
        return end;
    }

    /** Moves past the next field of the message that ends at {@code end}, and returns the field's number. */
    private int readField(int end) {
        int tag = (int) readVarint();
        value = readVarint();
        valueStart = offset;
        if ((tag & TAG_TYPE_MASK) == WIRETYPE_LENGTH_DELIMITED && value >= 0 && value <= end - offset) {
            offset += (int) value;
        } else if ((tag & TAG_TYPE_MASK) != WIRETYPE_VARINT || offset > end) {
            throw createMalformedException(null);
        }
        return tag >>> TAG_TYPE_BITS;
    }

    private long readVarint() {
        int index = offset;
        long result = bytes[index++];
        if (result < 0) {
            result &= 0x7F;
            byte next;
            int shift = 7;
            do {
                next = bytes[index++];
                result |= (long) (next & 0x7F) << shift;
                shift += 7;
            } while (next < 0);
        }
        offset = index;
        return result;
    }

    private <M> M parse(Parser<M> parser, int start, int end) {
        try {
            return parser.parseFrom(bytes, start, end - start);
        } catch (InvalidProtocolBufferException e) {
            throw createMalformedException(e);
        }
    }

    private IllegalStateException createMalformedException(@Nullable Exception cause) {
        return new IllegalStateException("the history record at position " + position + " is malformed", cause);
    }
}
