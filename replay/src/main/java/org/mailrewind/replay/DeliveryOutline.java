package org.mailrewind.replay;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verdict;

/** The {@link Deliver} of a {@link RecordOutline}'s current record, parsed only as far as it is used. */
public final class DeliveryOutline {
    private static final DecodingCache<Verdict> VERDICTS = new DecodingCache<>(
            bytes -> Deliveries.internVerdict(FieldScanner.parseMessage(Verdict.parser(), bytes, 0, bytes.length)));

    private static final DecodingCache<UserFilterRun> USER_FILTER_RUNS =
            new DecodingCache<>(bytes -> FieldScanner.parseMessage(UserFilterRun.parser(), bytes, 0, bytes.length));

    private final FieldScanner in;
    private final RecordOutline record;
    private boolean hasBytes;
    private int start;
    private int end;
    private int envelopeStart;
    private int envelopeEnd;
    private long position;
    private long lastUndo;
    private int sizeBytes;
    private long filterVersion;
    private long repeatOf;
    private boolean isDuplicate;
    private int folderCount;
    private boolean followsRefusal;
    private boolean hasUnsentMail;
    private @Nullable UserFilterRun userFilter;
    private Verdict verdict = Verdict.getDefaultInstance();

    DeliveryOutline(FieldScanner in, RecordOutline record) {
        this.in = in;
        this.record = record;
    }

    DeliveryOutline read(SummarizedRecord summarized) {
        RecordSummary summary = summarized.getSummary();
        read(summarized.getPosition(), summary.lastUndo(), 0, 0);
        hasBytes = false;
        sizeBytes = summarized.getSizeBytes();
        filterVersion = summary.filterVersion();
        folderCount = summary.folderCount();
        verdict = summary.verdict();
        return this;
    }

    DeliveryOutline read(long recordPosition, long recordLastUndo, int actionStart, int actionEnd) {
        hasBytes = true;
        position = recordPosition;
        lastUndo = recordLastUndo;
        start = actionStart;
        end = actionEnd;
        envelopeStart = 0;
        envelopeEnd = 0;
        sizeBytes = 0;
        filterVersion = 0;
        repeatOf = 0;
        isDuplicate = false;
        folderCount = 0;
        followsRefusal = false;
        hasUnsentMail = false;
        userFilter = null;
        verdict = Verdict.getDefaultInstance();
        for (in.offset = start; in.offset < end; ) {
            switch (in.readField(end)) {
                case Deliver.ENVELOPE_FIELD_NUMBER -> {
                    envelopeStart = in.valueStart;
                    envelopeEnd = in.offset;
                }
                case Deliver.SIZE_BYTES_FIELD_NUMBER -> sizeBytes = (int) in.value;
                case Deliver.VERDICT_FIELD_NUMBER -> verdict = VERDICTS.decodeRange(in.bytes, in.valueStart, in.offset);
                case Deliver.FILTER_VERSION_FIELD_NUMBER -> filterVersion = in.value;
                case Deliver.REPEAT_OF_FIELD_NUMBER -> repeatOf = in.value;
                case Deliver.DUPLICATE_FIELD_NUMBER -> isDuplicate = in.value != 0;
                case Deliver.USER_FILTER_FIELD_NUMBER ->
                    userFilter = USER_FILTER_RUNS.decodeRange(in.bytes, in.valueStart, in.offset);
                case Deliver.FOLLOWS_REFUSAL_FIELD_NUMBER -> followsRefusal = in.value != 0;
                case Deliver.UNSENT_MAIL_FIELD_NUMBER -> hasUnsentMail = true;
                case Deliver.FOLDERS_FIELD_NUMBER -> folderCount++;
                default -> {}
            }
        }
        return this;
    }

    private void loadBytes() {
        if (!hasBytes) {
            record.loadDelivery();
        }
    }

    public Deliver parseDeliver() {
        loadBytes();
        return FieldScanner.parseMessage(Deliver.parser(), in.bytes, start, end);
    }

    public Envelope parseEnvelope() {
        loadBytes();
        return FieldScanner.parseMessage(Envelope.parser(), in.bytes, envelopeStart, envelopeEnd);
    }

    public long getPosition() {
        return position;
    }

    public long getTimeMs() {
        return record.getTimeMs();
    }

    /** Returns the last undo that had cut the mailbox over before the delivery, or zero. */
    public long getLastUndo() {
        return lastUndo;
    }

    public EmailId getEmailId() {
        return new EmailId(isRepeat() ? repeatOf : position);
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public long getFilterVersion() {
        return filterVersion;
    }

    public Verdict getVerdict() {
        return verdict;
    }

    /** Returns the site filter's part of {@link #getVerdict}. */
    public Verdict getSiteVerdict() {
        return userFilter == null ? verdict : Deliveries.getSiteVerdict(userFilter);
    }

    /** Returns null if no script of the user ran. */
    public @Nullable UserFilterRun getUserFilter() {
        return userFilter;
    }

    /** Returns whether this is the system's repeat after a refused forward, on which no filter runs. */
    public boolean followsRefusal() {
        return followsRefusal;
    }

    /** Returns whether this {@link #followsRefusal} and names its outgoing mail, as from feature level 5. */
    public boolean hasUnsentMail() {
        return hasUnsentMail;
    }

    public boolean isRepeat() {
        return repeatOf != 0;
    }

    public boolean isDuplicate() {
        return isDuplicate;
    }

    /** Returns the number of folders that the delivery filed the email into live. */
    public int getFolderCount() {
        return folderCount;
    }
}
