package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.HistoryRecorder;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Copy;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.StoredEmail.Usage;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** Writes the invisible rows of a {@link CopyStage} during one command. Each change must end with {@link #flush}. */
final class CopyRows extends MessagePlacer {
    private final MailboxWriter mailbox;
    private final CopyProgress progress;
    private final OverlayRows overlay;
    private final MessageTable stagedMessages;
    private final CopyRecords records;

    /** Holds one source at a time, and then its copy. */
    private final InMemoryMailbox draft = new InMemoryMailbox();

    private final Map<Long, UidChunk> dirtyChunks = new TreeMap<>();
    private final Map<EmailId, StoredEmail> dirtyEmails = new TreeMap<>();
    private final Set<String> writtenKeywords = new HashSet<>();
    private long copyUid;

    CopyRows(MailboxWriter mailbox, CopyProgress progress) {
        super(mailbox.reader);
        this.mailbox = mailbox;
        this.progress = progress;
        overlay = new OverlayRows(mailbox.rows, false);
        stagedMessages = new MessageTable(overlay, mailbox.id);
        records = new CopyRecords(mailbox.rows, mailbox.id, progress.stageId);
        draft.setLastUndo(mailbox.getLastUndo());
    }

    /** Stages the copy of {@code source} and returns its UID, or returns zero if the stage has one already. */
    long addSource(StoredMessage source, long sourceUid, NamedMessage named) {
        // Only a message with a retired UID can be named twice.
        if (source.forwardedSinceUndo() != 0 && records.findSource(source) != null) {
            return 0;
        }
        MessageId copyId = MessageId.of(progress.idPosition, progress.nextOrdinal++);
        stageSource(source, sourceUid, named, copyId);
        countCopy(source, copyId, 1);
        return progress.getUid(copyId);
    }

    /** If {@code before} is a source, stages its copy again, or withdraws that if the client's UID no longer names it. */
    void followMessage(StoredMessage before, @Nullable StoredMessage after) {
        CopyRecords.Source staged = records.findSource(before);
        if (staged == null) {
            return;
        }
        progress.recordBytes -= staged.record().getSerializedSize();
        overlay.revert(STATE, MessageTable.getMessageKey(mailbox.id, before));
        NamedMessage named = staged.getNamedMessage();
        if (after == null
                || (named.getForwarded() ? after.forwardedSinceUndo() == 0 : !MessageTable.hasSameUid(before, after))) {
            withdrawCopy(before, staged.getCopyId());
            return;
        }
        boolean isInObservedFolder = mailbox.folders.get(after.folderId()).name.equals(named.getObservedFolder());
        NamedMessage.Builder renewed = named.toBuilder()
                .setBodyShown(after.shown() == ShownLevel.SHOWN_LEVEL_BODY)
                .setInObservedFolder(named.getUnderVersion3() && isInObservedFolder);
        stageSource(after, staged.uid(), renewed.build(), staged.getCopyId());
    }

    /** Applies a live write's {@code change} to the staged row of the email too, if there is one. */
    void followUsage(EmailId id, UnaryOperator<Usage> change) {
        StoredEmail email = findStagedEmail(id);
        if (email != null) {
            dirtyEmails.put(id, email.withUsage(change.apply(email.usage())));
        }
    }

    /** Visits the UID bitmaps of the copies, with their chunk indexes, in ascending order. */
    void visitChunks(ObjLongConsumer<UidChunk> visitor) {
        byte[] prefix = Keys.of(mailbox.id, Keys.STAGED_CHUNK, progress.destinationId);
        try (Cursor cursor = mailbox.rows.scanPrefix(STATE, prefix)) {
            while (cursor.next()) {
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                visitor.accept(UidChunk.decode(new Decoder(cursor.getValue())), key.readOrdered());
            }
        }
    }

    void flush() {
        dirtyChunks.forEach((index, chunk) -> mailbox.rows.put(
                STATE, getChunkKey(index), chunk.encode(new Encoder(400)).build()));
        dirtyChunks.clear();
        dirtyEmails.forEach((id, email) -> overlay.put(STATE, getEmailKey(id), email.encode()));
        dirtyEmails.clear();
        progress.writeRow(mailbox);
    }

    /** Runs the ordinary verb on a draft, and stages what it has changed and recorded. */
    private void stageSource(StoredMessage source, long sourceUid, NamedMessage named, MessageId copyId) {
        Message before = mailbox.toMessage(source);
        String destination = mailbox.folders.get(progress.destinationId).name;
        ensureDraftFolder(before.folder());
        ensureDraftFolder(destination);
        draft.putMessage(before);
        Copy.Builder action = Copy.newBuilder().addCopyIds(copyId.value());
        Verb.Builder verb = Verb.newBuilder().addMessages(named);
        HistoryRecord.Builder piece = HistoryRecord.newBuilder().setVerb(verb.setCopy(action));
        HistoryRecord applied = HistoryRecorder.apply(
                draft,
                HistoryRecord.newBuilder()
                        .setPosition(progress.idPosition)
                        .setTimeMs(mailbox.reader.getTimeMs())
                        .setVerb(verb.setCopy(action.setDestination(destination))));
        Message after = takeDraftMessage(source.id());
        if (!after.equals(before)) {
            stagedMessages.replace(source, place(source, after, mailbox.emails));
        }
        stageCopy(takeDraftMessage(copyId));
        HistoryRecord record = piece.addAllImages(applied.getImagesList()).build();
        records.putSource(source, new CopyRecords.Source(sourceUid, record), progress.idPosition);
        progress.recordBytes += record.getSerializedSize();
    }

    private void stageCopy(Message copy) {
        copyUid = progress.getUid(copy.id());
        stagedMessages.replace(null, place(null, copy, mailbox.emails));
        modifyChunk(copyUid).set(copyUid, copy.flags());
        for (String keyword : copy.flags().getKeywordsList()) {
            progress.hasKeywords = true;
            if (writtenKeywords.add(keyword)) {
                FolderTable.putKeyword(overlay, mailbox.id, progress.destinationId, keyword);
            }
        }
    }

    private void withdrawCopy(StoredMessage source, MessageId copyId) {
        long uid = progress.getUid(copyId);
        overlay.revert(STATE, Keys.of(mailbox.id, Keys.MESSAGE, progress.destinationId, uid));
        overlay.revert(STATE, Keys.of(mailbox.id, Keys.LOCATION, copyId.value()));
        modifyChunk(uid).clear(uid);
        records.deleteSource(source);
        countCopy(source, copyId, -1);
        progress.withdrawnCount++;
    }

    /** The source keeps the email in use, so neither its Message-ID index nor the retained bytes change. */
    private void countCopy(StoredMessage source, MessageId copyId, int sign) {
        StoredEmail email = Objects.requireNonNullElseGet(
                findStagedEmail(source.emailId()), () -> mailbox.emails.get(source.emailId()));
        Usage usage = email.usage();
        dirtyEmails.put(
                source.emailId(),
                email.withUsage(new Usage(
                        usage.messageCount() + sign,
                        usage.messageIdXor() ^ copyId.value(),
                        usage.releasePosition(),
                        usage.discarded())));
        progress.sizeBytes += (long) sign * source.sizeBytes();
    }

    private @Nullable StoredEmail findStagedEmail(EmailId id) {
        if (dirtyEmails.containsKey(id)) {
            return dirtyEmails.get(id);
        }
        byte[] value = overlay.findStagedValue(getEmailKey(id));
        return value == null ? null : StoredEmail.decode(value);
    }

    private UidChunk modifyChunk(long uid) {
        return dirtyChunks.computeIfAbsent(UidChunk.getIndex(uid), index -> {
            byte[] value = mailbox.rows.get(STATE, getChunkKey(index));
            return value == null ? new UidChunk() : UidChunk.decode(new Decoder(value));
        });
    }

    private void ensureDraftFolder(String name) {
        if (!draft.hasFolder(name)) {
            draft.createFolder(name);
        }
    }

    private Message takeDraftMessage(MessageId id) {
        Message message = Objects.requireNonNull(draft.getMessage(id));
        draft.removeMessage(id);
        return message;
    }

    private byte[] getEmailKey(EmailId id) {
        return Keys.of(mailbox.id, Keys.EMAIL, id.value());
    }

    private byte[] getChunkKey(long chunkIndex) {
        return Keys.of(mailbox.id, Keys.STAGED_CHUNK, progress.destinationId, chunkIndex);
    }

    @Override
    public long getFolderId(String name) {
        return mailbox.folders.get(name).id;
    }

    @Override
    public long allocateUid(long folderId) {
        return copyUid;
    }

    @Override
    public long getModseq(long folderId) {
        return progress.modseq;
    }

    @Override
    public Arrival getArrival() {
        return new Arrival(mailbox.reader.getPosition(), mailbox.reader.getTimeMs());
    }

    @Override
    public long getCutoverUndo() {
        return 0;
    }

    @Override
    public boolean isForwarded(StoredMessage message) {
        return false;
    }

    @Override
    public void forwardUid(StoredMessage message, UidRedirect.State state) {
        throw new IllegalStateException("a Copy cannot retire the UID of message " + message.id());
    }
}
