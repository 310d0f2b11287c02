package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.SummarizedRecord;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.segment.ContentKeys;

/** Shows a stored mailbox to the replay module, which knows nothing of the store. One thread uses an instance. */
final class LiveMailboxAdapter implements ReplaySource {
    /** The work of reading one row, in bytes of history. */
    private static final int ROW_WORK_BYTES = 450;

    private static final int IMAGE_WORK_BYTES = 48;

    /** Far more than an uploading client adds. It bounds the memory per email. */
    private static final int MAX_RECEIVED_FIELD_COUNT = 8;

    /** Replay hashes each listed email. */
    private static final int MAX_ANONYMOUS_EMAIL_COUNT = 1024;

    private final StoredMailbox mailbox;
    private final boolean usesSegments;
    private final IntConsumer workListener;
    private final BiConsumer<RecordOutline, ReplayReader> recordListener;
    private long skippedVerbCount;
    private @Nullable ReplayReader reader;
    private @Nullable Int2ObjectMap<LongList> anonymousIdsBySize;

    /** From the first {@link #visitRecords}, which reads the new records. */
    private @Nullable ContentKeys contentKeys;

    LiveMailboxAdapter(StoredMailbox mailbox) {
        this(mailbox, false, _ -> {}, (_, _) -> {});
    }

    /**
     * @param workListener gets the size of each read in bytes, and can throw to cancel the replay
     * @param recordListener gets each record before the replay does
     */
    LiveMailboxAdapter(
            StoredMailbox mailbox,
            boolean usesSegments,
            IntConsumer workListener,
            BiConsumer<RecordOutline, ReplayReader> recordListener) {
        this.mailbox = mailbox;
        this.usesSegments = usesSegments;
        this.workListener = workListener;
        this.recordListener = recordListener;
    }

    StoredMailbox getMailbox() {
        return mailbox;
    }

    /** Returns the reader of the running {@link #visitRecords}. */
    ReplayReader getReader() {
        return Objects.requireNonNull(reader);
    }

    @Override
    public void visitRecords(long position, Consumer<RecordOutline> visitor) {
        readRecords(position, null, visitor);
    }

    @Override
    public void visitNeededRecords(long position, LongPredicate isNeeded, Consumer<RecordOutline> visitor) {
        readRecords(position, isNeeded, visitor);
    }

    /** Returns the number of verbs that {@link #visitNeededRecords} has skipped, which the record listener did not get. */
    long getSkippedVerbCount() {
        return skippedVerbCount;
    }

    private void readRecords(long position, @Nullable LongPredicate isNeeded, Consumer<RecordOutline> visitor) {
        RecordOutline outline = new RecordOutline();
        try (ReplayReader opened = new ReplayReader(mailbox, usesSegments)) {
            reader = opened;
            contentKeys = contentKeys == null ? opened.getContentKeys() : contentKeys;
            opened.visitRecords(position, isNeeded, new ReplayReader.RecordVisitor() {
                @Override
                public void visitRecord(byte[] bytes, int start, int end) {
                    visitOutline(outline.read(bytes, start, end), end - start);
                }

                @Override
                public boolean visitSummary(SummarizedRecord record) {
                    visitOutline(outline.read(record), IMAGE_WORK_BYTES * (1 + record.getImageCount()));
                    return true;
                }

                @Override
                public void visitSkippedVerbs(int count) {
                    skippedVerbCount += count;
                    workListener.accept(IMAGE_WORK_BYTES * count);
                }

                private void visitOutline(RecordOutline next, int workBytes) {
                    workListener.accept(workBytes);
                    recordListener.accept(next, opened);
                    visitor.accept(next);
                }
            });
        } finally {
            reader = null;
        }
    }

    @Override
    public Collection<String> getFolderNames() {
        return mailbox.getFolders().listAllNames();
    }

    @Override
    public Collection<String> getSubscriptions() {
        return mailbox.getFolders().listSubscriptions();
    }

    @Override
    public boolean isDeleted() {
        return mailbox.isDeleted();
    }

    @Override
    public void forEachMessage(String folder, Consumer<Message> visitor) {
        mailbox.forEachMessage(folder, visitor.andThen(_ -> workListener.accept(ROW_WORK_BYTES)));
    }

    @Override
    public void visitMessages(Set<EmailId> emailIds, Consumer<Message> visitor) {
        mailbox.visitMessagesOfEmails(
                emailIds,
                visitor.andThen(
                        message -> workListener.accept(ROW_WORK_BYTES + Flags.estimateKeywordBytes(message.flags()))));
    }

    @Override
    public long countLiveMessages(EmailId id) {
        workListener.accept(ROW_WORK_BYTES);
        StoredEmail email = mailbox.getEmails().find(id);
        return email == null ? 0 : email.usage().messageCount();
    }

    @Override
    public List<Message> listGuardedMessages(long familyId) {
        return mailbox.listFamilyMessageIds(familyId).stream()
                .map(id -> Objects.requireNonNull(mailbox.getMessage(id)))
                .toList();
    }

    @Override
    public boolean mayHaveGuards() {
        return mailbox.getLastCutover() != 0;
    }

    @Override
    public boolean isDiscarded(EmailId id) {
        return mailbox.isDiscarded(id);
    }

    @Override
    public @Nullable ContentKey findContentKey(EmailId id) {
        ContentKey known = contentKeys == null ? null : contentKeys.findKey(id.value());
        if (known != null) {
            return known;
        }
        workListener.accept(ROW_WORK_BYTES);
        StoredEmail email = mailbox.getEmails().find(id);
        return email == null
                ? null
                : new ContentKey(email.messageIdHash(), email.sizeBytes() - email.headerSizeBytes());
    }

    @Override
    public long findMessageIdHash(EmailId id) {
        long hash = reader == null ? 0 : reader.findMessageIdHash(id);
        return hash != 0 ? hash : ReplaySource.super.findMessageIdHash(id);
    }

    @Override
    public long[] listReceivedHashes(EmailId id) {
        byte[] header = mailbox.getEmails().readHeader(id);
        workListener.accept(ROW_WORK_BYTES + header.length);
        // An uploading client may fold a field differently.
        return HeaderBlock.of(header)
                .streamFields("Received")
                .limit(MAX_RECEIVED_FIELD_COUNT)
                .mapToLong(field -> StoredEmail.hashMessageId(field.getValue().replaceAll("\\s", "")))
                .toArray();
    }

    @Override
    public List<EmailId> listLiveEmails(long messageIdHash) {
        return mailbox.getEmails().listEmailIds(messageIdHash);
    }

    @Override
    public List<EmailId> listAnonymousEmails(int bodySizeBytes) {
        if (anonymousIdsBySize == null) {
            Int2ObjectMap<LongList> idsBySize = new Int2ObjectOpenHashMap<>();
            mailbox.getEmails().visitCreatedAfter(0, (id, email) -> {
                workListener.accept(IMAGE_WORK_BYTES);
                if (email.messageIdHash() == 0 && email.usage().messageCount() > 0) {
                    idsBySize
                            .computeIfAbsent(email.sizeBytes() - email.headerSizeBytes(), _ -> new LongArrayList(1))
                            .add(id.value());
                }
            });
            anonymousIdsBySize = idsBySize;
        }
        LongList ids = anonymousIdsBySize.getOrDefault(bodySizeBytes, LongList.of());
        return ids.longStream()
                .skip(Math.max(0, ids.size() - MAX_ANONYMOUS_EMAIL_COUNT))
                .mapToObj(EmailId::new)
                .toList();
    }

    @Override
    public @Nullable EmailId findSourceId(EmailId id) {
        workListener.accept(ROW_WORK_BYTES);
        return new FamilyFinder(mailbox).findSourceId(id);
    }

    @Override
    public boolean isDelivered(EmailId id) {
        workListener.accept(ROW_WORK_BYTES);
        Verb verb = new FamilyFinder(mailbox).findCreatingVerb(id);
        return verb != null && verb.hasDeliver();
    }

    @Override
    public ByteString computeContentDigest(EmailId id) {
        workListener.accept(mailbox.getEmails().get(id).sizeBytes());
        return mailbox.getEmails().computeContentDigest(id);
    }
}
