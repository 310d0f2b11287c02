package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.GuardImage;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.Verb;

/**
 * The fields of a serialized {@link HistoryRecord} that decide whether its verb can have another effect on the repaired
 * timeline. For most verbs it cannot, and the record is then never parsed into objects (journal/design/replay-cost.md).
 *
 * <p>One thread reuses an instance for record after record. It reads the caller's array without copying it.
 */
public final class RecordOutline {
    private static final DecodingCache<String> FOLDER_NAMES = new DecodingCache<>(bytes -> new String(bytes, UTF_8));

    /** Decodes the action field of a {@link Verb}. */
    private static final DecodingCache<Boolean> IS_DELETION = new DecodingCache<>(
            bytes -> Verbs.isDeletion(FieldScanner.parseMessage(Verb.parser(), bytes, 0, bytes.length)));

    /** Decodes a {@link MessageImage}. The ids do not affect the result. */
    private static final DecodingCache<Boolean> IS_KEPT = new DecodingCache<>(bytes -> Message.fromImage(
                    MessageId.of(1, 0).value(),
                    1,
                    FieldScanner.parseMessage(MessageImage.parser(), bytes, 0, bytes.length))
            .isKept());

    /** The number is the same in each action that {@link #readActionFolder} reads. */
    private static final int ACTION_FOLDER_FIELD_NUMBER = Move.DESTINATION_FIELD_NUMBER;

    private final FieldScanner in = new FieldScanner();
    private final DeliveryOutline delivery = new DeliveryOutline(in, this);
    private int recordStart;
    private int recordEnd;

    private long position;
    private long timeMs;
    private long operationId;
    private int clientAddressStart;
    private int clientAddressEnd;

    private Verb.ActionCase action = Verb.ActionCase.ACTION_NOT_SET;
    private int actionTagStart;
    private int actionStart;
    private int actionEnd;
    private boolean hasLayoutEvents;
    private long lastUndo;

    /** The start and the end of each {@link MessageImages}. */
    private int[] imageBounds = new int[16];

    private int messageCount;

    /** The current record, until a method needs more than its summary. */
    private @Nullable SummarizedRecord unread;

    // Computed on demand.
    private @Nullable HistoryRecord record;
    private @Nullable List<MessageImages> images;

    /** Reads the record from {@code start} to {@code end} exclusive, which must not change until the next call. */
    public RecordOutline read(byte[] array, int start, int end) {
        in.bytes = array;
        recordStart = start;
        recordEnd = end;
        position = 0;
        timeMs = 0;
        operationId = 0;
        clientAddressStart = 0;
        clientAddressEnd = 0;

        unread = null;
        action = Verb.ActionCase.ACTION_NOT_SET;
        hasLayoutEvents = false;
        lastUndo = 0;
        messageCount = 0;
        record = null;
        images = null;
        for (in.offset = start; in.offset < end; ) {
            switch (in.readField(end)) {
                case HistoryRecord.POSITION_FIELD_NUMBER -> position = in.value;
                case HistoryRecord.TIME_MS_FIELD_NUMBER -> timeMs = in.value;
                case HistoryRecord.OPERATION_ID_FIELD_NUMBER -> operationId = in.value;
                case HistoryRecord.VERB_FIELD_NUMBER -> readVerb();
                case HistoryRecord.IMAGES_FIELD_NUMBER -> addImages();
                case HistoryRecord.LAYOUT_EVENTS_FIELD_NUMBER -> hasLayoutEvents = true;
                case HistoryRecord.LAST_UNDO_FIELD_NUMBER -> lastUndo = in.value;
                case HistoryRecord.CLIENT_ADDRESS_FIELD_NUMBER -> {
                    clientAddressStart = in.valueStart;
                    clientAddressEnd = in.offset;
                }
                default -> {}
            }
        }
        return this;
    }

    /** Moves to a record whose bytes are read only if a method needs them. It must not change until the next call. */
    public RecordOutline read(SummarizedRecord summarized) {
        unread = summarized;
        position = summarized.getPosition();
        action = summarized.getSummary().action();
        lastUndo = summarized.getSummary().lastUndo();
        messageCount = summarized.getImageCount();
        operationId = 0;
        hasLayoutEvents = false;
        record = null;
        images = null;
        return this;
    }

    /** Returns whether the record's bytes have not been read, which requires a {@link RecordSummary}. */
    public boolean isSummarized() {
        return unread != null;
    }

    private void loadBytes() {
        if (unread != null) {
            unread.readRecord(this);
        }
    }

    /** Completes a {@link #readDelivery} that had only the summary. */
    void loadDelivery() {
        loadBytes();
        readDelivery();
    }

    /** Parses the record, at most once. A {@linkplain #isSummarized summarized} one may lack what a {@link FragmentedRecord} lacks. */
    public HistoryRecord parseRecord() {
        if (record == null) {
            record = buildRecord();
        }
        return record;
    }

    private HistoryRecord buildRecord() {
        FragmentedRecord fragments = unread == null ? null : unread.findFragments();
        if (fragments != null) {
            return fragments.assembleRecord(position, lastUndo, action == Verb.ActionCase.DELIVER);
        }
        loadBytes();
        return FieldScanner.parseMessage(HistoryRecord.parser(), in.bytes, recordStart, recordEnd);
    }

    /** Returns null if the record has an operation, layout events, or a named message without an image. */
    public @Nullable FragmentedRecord findFragments() {
        FragmentedRecord stored = unread == null ? null : unread.findFragments();
        if (stored != null || operationId != 0 || hasLayoutEvents) {
            return stored;
        }
        loadBytes();
        return FragmentedRecord.splitRecord(in, recordStart, recordEnd);
    }

    long getTimeMs() {
        long knownMs = unread == null ? 0 : unread.findTimeMs();
        if (knownMs != 0) {
            return knownMs;
        }
        loadBytes();
        return timeMs;
    }

    /** Returns {@link LiveImages#list} of the record. */
    public List<MessageImages> parseImages() {
        if (images == null) {
            images = LiveImages.list(parseRecord());
        }
        return images;
    }

    /** Reads the action of a record whose action is DELIVER. The result is valid until the next record. */
    public DeliveryOutline readDelivery() {
        return unread != null ? delivery.read(unread) : delivery.read(position, lastUndo, actionStart, actionEnd);
    }

    public long getPosition() {
        return position;
    }

    long getOperationId() {
        return operationId;
    }

    long getLastUndo() {
        return lastUndo;
    }

    public ByteString getClientAddress() {
        ByteString known = unread == null ? null : unread.findClientAddress();
        if (known != null) {
            return known;
        }
        loadBytes();
        return ByteString.copyFrom(in.bytes, clientAddressStart, clientAddressEnd - clientAddressStart);
    }

    public Verb.ActionCase getAction() {
        return action;
    }

    public boolean hasLayoutEvents() {
        return hasLayoutEvents;
    }

    /** Returns false if no cutover came before the verb, which then has neither guards nor forwarded messages. */
    public boolean followsCutover() {
        return lastUndo != 0;
    }

    /** Returns the destination of an Append, Copy, Move or Restore, or the folder that a folder verb or a ConfirmSeen acts on. */
    public String readActionFolder() {
        if (unread != null) {
            return Objects.requireNonNullElse(
                    Verbs.findDestination(parseRecord().getVerb()), "");
        }
        for (in.offset = actionStart; in.offset < actionEnd; ) {
            if (in.readField(actionEnd) == ACTION_FOLDER_FIELD_NUMBER) {
                return FOLDER_NAMES.decodeRange(in.bytes, in.valueStart, in.offset);
            }
        }
        return "";
    }

    /** Returns whether the guard in one of the images, other than a Cutover's, has a family id. */
    public boolean hasFamilyId() {
        for (int index = 0; index < messageCount && followsCutover() && unread == null; index++) {
            int end = imageBounds[2 * index + 1];
            for (in.offset = imageBounds[2 * index]; in.offset < end; ) {
                if (isImageField(in.readField(end)) && readImageFamilyId() != 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Visits the email of each image and of a delivery, possibly several times. {@code visitor} must not use this outline. */
    public void visitEmailIds(LongConsumer visitor) {
        if (action == Verb.ActionCase.DELIVER && unread != null) {
            visitor.accept(position);
        } else if (action == Verb.ActionCase.DELIVER) {
            long emailId = messageCount > 0
                    ? getEmailId(0)
                    : findNumber(actionStart, actionEnd, Deliver.REPEAT_OF_FIELD_NUMBER);
            visitor.accept(emailId == 0 ? position : emailId);
        } else if (action == Verb.ActionCase.CUTOVER) {
            parseImages().forEach(image -> visitor.accept(image.getEmailId()));
        } else {
            for (int index = 0; index < messageCount; index++) {
                visitor.accept(getEmailId(index));
            }
        }
    }

    /** Returns {@link Verbs#isDeletion} of the record's verb. */
    public boolean isDeletion() {
        if (unread != null) {
            return unread.getSummary().isDeletion();
        }
        return switch (getAction()) {
            case DELIVER, FETCH, CUTOVER, ACTION_NOT_SET -> false;
            default -> IS_DELETION.decodeRange(in.bytes, actionTagStart, actionEnd);
        };
    }

    /** Returns whether {@code predicate}, which must not use this outline, holds for the email of a kept message of this deletion. */
    public boolean testAnyKeptEmail(LongPredicate predicate) {
        for (int index = 0; index < messageCount; index++) {
            if (wasKept(index) && predicate.test(getEmailId(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the number of images of a verb other than Cutover. A summarized Deliver has none. */
    public int getImageCount() {
        return messageCount;
    }

    /** Returns whether an image's message was kept before the verb, which must be a deletion. */
    public boolean wasKept(int index) {
        if (unread != null) {
            return unread.deletesKeptMessage(index);
        }
        int end = imageBounds[2 * index + 1];
        for (in.offset = imageBounds[2 * index]; in.offset < end; ) {
            if (in.readField(end) == MessageImages.BEFORE_FIELD_NUMBER) {
                return IS_KEPT.decodeRange(in.bytes, in.valueStart, in.offset);
            }
        }
        return false;
    }

    public long getEmailId(int index) {
        return unread != null
                ? unread.getEmailId(index)
                : findNumber(imageBounds[2 * index], imageBounds[2 * index + 1], MessageImages.EMAIL_ID_FIELD_NUMBER);
    }

    /** Returns whether the folder of each before and after image satisfies {@code predicate}. */
    public boolean testAllFolders(Predicate<String> predicate) {
        if (unread != null) {
            for (MessageImages pair : parseImages()) {
                if ((pair.hasBefore() && !predicate.test(pair.getBefore().getFolder()))
                        || (pair.hasAfter() && !predicate.test(pair.getAfter().getFolder()))) {
                    return false;
                }
            }
            return true;
        }
        for (int index = 0; index < messageCount; index++) {
            int end = imageBounds[2 * index + 1];
            for (in.offset = imageBounds[2 * index]; in.offset < end; ) {
                if (isImageField(in.readField(end)) && !predicate.test(readImageFolder())) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean isImageField(int fieldNumber) {
        return fieldNumber == MessageImages.BEFORE_FIELD_NUMBER || fieldNumber == MessageImages.AFTER_FIELD_NUMBER;
    }

    private long readImageFamilyId() {
        long familyId = 0;
        for (int end = in.enterField(); in.offset < end; ) {
            if (in.readField(end) == MessageImage.GUARD_FIELD_NUMBER) {
                familyId = findNumber(in.valueStart, in.offset, GuardImage.FAMILY_ID_FIELD_NUMBER);
            }
        }
        return familyId;
    }

    private String readImageFolder() {
        String folder = "";
        for (int end = in.enterField(); in.offset < end; ) {
            if (in.readField(end) == MessageImage.FOLDER_FIELD_NUMBER) {
                folder = FOLDER_NAMES.decodeRange(in.bytes, in.valueStart, in.offset);
                in.offset = end;
            }
        }
        return folder;
    }

    private void readVerb() {
        int verbEnd = in.enterField();
        while (in.offset < verbEnd) {
            int tagStart = in.offset;
            int fieldNumber = in.readField(verbEnd);
            if (fieldNumber != Verb.MESSAGES_FIELD_NUMBER) {
                action = Objects.requireNonNullElse(
                        Verb.ActionCase.forNumber(fieldNumber), Verb.ActionCase.ACTION_NOT_SET);
                actionTagStart = tagStart;
                actionStart = in.valueStart;
                actionEnd = in.offset;
            }
        }
    }

    private void addImages() {
        if (2 * messageCount == imageBounds.length) {
            imageBounds = Arrays.copyOf(imageBounds, 2 * imageBounds.length);
        }
        imageBounds[2 * messageCount] = in.valueStart;
        imageBounds[2 * messageCount + 1] = in.offset;
        messageCount++;
    }

    /** Returns a varint field of the message from {@code start} to {@code end}, or zero, and moves to {@code end}. */
    private long findNumber(int start, int end, int fieldNumber) {
        for (in.offset = start; in.offset < end; ) {
            if (in.readField(end) == fieldNumber) {
                in.offset = end;
                return in.value;
            }
        }
        return 0;
    }
}
