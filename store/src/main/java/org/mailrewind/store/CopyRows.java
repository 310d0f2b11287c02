package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Copy;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.LiveVerbs;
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

    /** Holds one family at a time. */
    private final InMemoryMailbox draft = new InMemoryMailbox(_ -> new EmailId(1));

    /** The live rows of the messages whose families {@link #flush} must stage. */
    private final NavigableMap<MessageId, StoredMessage> dirtyMessages = new TreeMap<>();

    /** Likewise, the ids of the guarded families that a message may have left. */
    private final Set<Long> dirtyFamilyIds = new TreeSet<>();

    /** The sources that have no row yet. */
    private final Map<MessageId, CopyRecords.Source> newSources = new HashMap<>();

    private final Map<Long, UidChunk> dirtyChunks = new TreeMap<>();
    private final Map<EmailId, StoredEmail> dirtyEmails = new TreeMap<>();
    private final Set<String> writtenKeywords = new HashSet<>();
    private long copyUid;
    private long guardUndo;

    CopyRows(MailboxWriter mailbox, CopyProgress progress) {
        super(mailbox.reader);
        this.mailbox = mailbox;
        this.progress = progress;
        overlay = new OverlayRows(mailbox.rows, false);
        stagedMessages = new MessageTable(overlay, mailbox.id);
        records = new CopyRecords(mailbox.rows, mailbox.id, progress.stageId);
        draft.setLastUndo(mailbox.getLastCutover());
    }

    /** Stages the copy of {@code source} and returns its UID, or returns zero if the stage has one already. */
    long addSource(StoredMessage source, long sourceUid, NamedMessage named) {
        // Only a message with a retired UID can be named twice.
        if (source.forwardedSinceCutover() != 0 && records.findSource(source) != null) {
            return 0;
        }
        MessageId copyId = MessageId.of(progress.idPosition, progress.nextOrdinal++);
        newSources.put(
                source.id(),
                new CopyRecords.Source(sourceUid, startPiece(named, copyId).build()));
        dirtyMessages.put(source.id(), source);
        countCopy(source, copyId, 1);
        return progress.getUid(copyId);
    }

    /** Notes a live write to a source or a guarded message. It withdraws a copy whose source the client's UID no longer names. */
    void followMessage(@Nullable StoredMessage before, @Nullable StoredMessage after) {
        CopyRecords.Source staged = before == null ? null : records.findSource(before);
        if (before != null && (staged != null || before.guard() != null)) {
            unstageMessage(before);
            dirtyMessages.remove(before.id());
            if (before.getFamilyId() != 0) {
                dirtyFamilyIds.add(before.getFamilyId());
            }
        }
        if (before != null
                && staged != null
                && (after == null
                        || (staged.getNamedMessage().getForwarded()
                                ? after.forwardedSinceCutover() == 0
                                : !MessageTable.hasSameUid(before, after)))) {
            progress.recordBytes -= staged.record().getSerializedSize();
            withdrawCopy(before, staged.getCopyId());
        }
        if (after != null && (staged != null || after.guard() != null)) {
            dirtyMessages.put(after.id(), after);
        }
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
        stageDirtyFamilies();
        dirtyChunks.forEach((index, chunk) -> mailbox.rows.put(
                STATE, getChunkKey(index), chunk.encode(new Encoder(400)).build()));
        dirtyChunks.clear();
        dirtyEmails.forEach((id, email) -> overlay.put(STATE, getEmailKey(id), email.encode()));
        dirtyEmails.clear();
        progress.writeRow(mailbox);
    }

    private void stageDirtyFamilies() {
        for (long familyId : dirtyFamilyIds) {
            mailbox.listFamilyMessageIds(familyId).stream()
                    .map(mailbox.messages::find)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(member -> dirtyMessages.put(member.id(), member));
        }
        dirtyFamilyIds.clear();
        FamilyFinder finder = new FamilyFinder(mailbox);
        while (!dirtyMessages.isEmpty()) {
            List<StoredMessage> members =
                    finder.listGuardedFamily(dirtyMessages.firstEntry().getValue());
            members.forEach(member -> dirtyMessages.remove(member.id()));
            stageFamily(members);
        }
    }

    /** Runs the ordinary verb on a draft of a guarded family or of one unguarded message, and stages what it has changed and recorded. */
    private void stageFamily(List<StoredMessage> members) {
        Map<StoredMessage, CopyRecords.Source> sources = unstageFamily(members);
        if (sources.isEmpty()) {
            return;
        }
        for (StoredMessage member : members) {
            Message message = mailbox.toMessage(member);
            draft.ensureFolder(message.folder());
            draft.putMessage(message);
            guardUndo = member.guard() == null ? 0 : member.guard().undo();
        }
        String destination = mailbox.folders.get(progress.destinationId).name;
        Verb.Builder verb = Verb.newBuilder().setCopy(Copy.newBuilder().setDestination(destination));
        // Keyed by each source and by its copy. The first piece also gets the images of the unnamed members.
        SequencedMap<MessageId, HistoryRecord.Builder> pieces = new LinkedHashMap<>();
        sources.forEach((message, source) -> {
            NamedMessage named = source.getNamedMessage().toBuilder()
                    .setBodyShown(message.shown() == ShownLevel.SHOWN_LEVEL_BODY)
                    .build();
            HistoryRecord.Builder piece = startPiece(named, source.getCopyId());
            pieces.put(message.id(), piece);
            pieces.put(source.getCopyId(), piece);
            verb.addMessages(named)
                    .getCopyBuilder()
                    .addCopyIds(source.getCopyId().value());
            mailbox.recordCopy(stagedMessages, message, named, destination);
        });
        HistoryRecord applied = LiveVerbs.apply(
                draft,
                HistoryRecord.newBuilder().setPosition(progress.idPosition).setVerb(verb));
        for (MessageImages images : applied.getImagesList()) {
            pieces.getOrDefault(
                            new MessageId(images.getMessageId()),
                            pieces.firstEntry().getValue())
                    .addImages(images);
        }
        for (StoredMessage member : members) {
            Message after = takeDraftMessage(member.id());
            if (!after.equals(mailbox.toMessage(member))) {
                stagedMessages.replace(member, place(member, after, mailbox.emails));
            }
        }
        sources.forEach((message, source) -> {
            stageCopy(takeDraftMessage(source.getCopyId()));
            HistoryRecord record =
                    Objects.requireNonNull(pieces.get(message.id())).build();
            records.putSource(message, new CopyRecords.Source(source.uid(), record), progress.idPosition);
            progress.recordBytes += record.getSerializedSize();
        });
    }

    /** Drops the staged rows of {@code members} and their copies, and returns the sources among them in the order of their rows. */
    private Map<StoredMessage, CopyRecords.Source> unstageFamily(List<StoredMessage> members) {
        Map<StoredMessage, CopyRecords.Source> sources =
                new TreeMap<>(Comparator.comparing(StoredMessage::emailId).thenComparing(StoredMessage::id));
        for (StoredMessage member : members) {
            CopyRecords.Source added = newSources.remove(member.id());
            CopyRecords.Source staged = added == null ? records.findSource(member) : null;
            if (member.guard() != null || staged != null) {
                unstageMessage(member);
            }
            if (added != null) {
                sources.put(member, added);
            } else if (staged != null) {
                progress.recordBytes -= staged.record().getSerializedSize();
                unstageCopy(staged.getCopyId());
                sources.put(member, staged);
            }
        }
        return sources;
    }

    private void unstageMessage(StoredMessage live) {
        unstageRow(live.folderId(), live.uid());
        unstageFamilyMember(live);
        if (live.forwardedSinceCutover() != 0) {
            overlay.revert(
                    STATE, Keys.of(mailbox.id, Keys.FORWARDED_COPY, live.id().value()));
        }
    }

    private void unstageCopy(MessageId copyId) {
        unstageRow(progress.destinationId, progress.getUid(copyId));
    }

    private void unstageRow(long folderId, long uid) {
        byte[] key = Keys.of(mailbox.id, Keys.MESSAGE, folderId, uid);
        byte[] value = overlay.findStagedValue(key);
        if (value != null) {
            unstageFamilyMember(StoredMessage.decode(folderId, uid, value));
            overlay.revert(STATE, key);
        }
    }

    private void unstageFamilyMember(StoredMessage message) {
        if (message.getFamilyId() != 0) {
            overlay.revert(STATE, stagedMessages.getFamilyMemberKey(message));
        }
    }

    private static HistoryRecord.Builder startPiece(NamedMessage named, MessageId copyId) {
        return HistoryRecord.newBuilder()
                .setVerb(Verb.newBuilder()
                        .addMessages(named)
                        .setCopy(Copy.newBuilder().addCopyIds(copyId.value())));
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
        unstageCopy(copyId);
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
    public long getCutoverNumber() {
        return 0;
    }

    @Override
    protected long getGuardUndo(EmailId emailId) {
        return guardUndo;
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
