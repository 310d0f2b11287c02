package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.store.StageSummary.UidSpan;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;

/**
 * The life cycle of a COPY that exceeds one page (docs/design/storage.md, "Large copies"). Its pages go to the mailbox's
 * overlay, live writes keep them up to date, and one command publishes them. Use an instance within one command.
 */
public final class CopyStage {
    /** A stage without a page for this long is abandoned. A front-end gives up on a page sooner. */
    public static final long IDLE_TIMEOUT_MS = Duration.ofSeconds(5).toMillis();

    private static final long RESERVED_MODSEQ_COUNT = 1 << 24;

    /** A message to copy, with the UID, live or retired, by which the client names it. */
    public record Source(StoredMessage message, long uid, NamedMessage named) {}

    final CopyRows rows;
    private final ShardWriter shard;
    private final MailboxWriter mailbox;
    private final CopyProgress progress;

    CopyStage(ShardWriter shard, MailboxWriter mailbox, CopyProgress progress) {
        this.shard = shard;
        this.mailbox = mailbox;
        this.progress = progress;
        rows = new CopyRows(mailbox, progress);
    }

    /**
     * Opens a stage in a mailbox that has no overlay. {@link MailboxWriter#findCopyStage} then returns it.
     *
     * @param skippedUidCount the UIDs of {@code destination} that are left to live writes
     * @param requiresAll see {@link #lacksRequiredSource}
     */
    public static void open(
            ShardWriter shard,
            MailboxWriter mailbox,
            long stageId,
            Folder destination,
            long skippedUidCount,
            boolean requiresAll) {
        CopyProgress progress = new CopyProgress();
        progress.stageId = stageId;
        progress.destinationId = destination.id;
        progress.idPosition = shard.allocatePosition(mailbox.id, mailbox.head.version);
        long uidNext = destination.getNextUnreservedUid();
        progress.firstUid = uidNext + Math.min(skippedUidCount, (Folder.MAX_UID - uidNext) / 8);
        progress.modseq = destination.highestModseq + RESERVED_MODSEQ_COUNT;
        progress.requiresAll = requiresAll;
        progress.writeRow(mailbox);
        mailbox.getOverlay().open(0, stageId);
        mailbox.getOverlay().header.discardedIds.clear();
        mailbox.flush();
        shard.rows.put(META, Keys.of(Keys.COPY_STAGE, mailbox.id), Keys.EMPTY_VALUE);
    }

    /** Returns a mailbox for which {@link #discardIfAbandoned} has an effect, or null. */
    public static @Nullable MailboxId findAbandoned(ShardReader shard, long nowMs) {
        try (Cursor cursor =
                shard.rows.scanPrefix(META, Keys.start(Keys.COPY_STAGE).build())) {
            while (cursor.next()) {
                MailboxId id = new MailboxId(new Decoder(cursor.getKey(), 1).readFixed());
                if (!isActive(findProgress(shard.findMailbox(id)), Math.max(nowMs, shard.getTimeMs()))) {
                    return id;
                }
            }
        }
        return null;
    }

    /** Discards a COPY's stage that has been idle for {@link #IDLE_TIMEOUT_MS}. Returns false if one stays open. */
    public static boolean discardIfAbandoned(ShardWriter shard, MailboxId id) {
        MailboxWriter mailbox = shard.findMailboxWriter(id);
        CopyProgress progress = findProgress(mailbox);
        if (isActive(progress, shard.getTimeMs())) {
            return false;
        }
        if (mailbox != null && progress != null) {
            mailbox.discardStage();
        }
        shard.rows.delete(META, Keys.of(Keys.COPY_STAGE, id));
        return true;
    }

    private static @Nullable CopyProgress findProgress(@Nullable StoredMailbox mailbox) {
        return mailbox == null ? null : CopyProgress.find(mailbox);
    }

    private static boolean isActive(@Nullable CopyProgress progress, long nowMs) {
        // The difference is negative after a correction of the shard's time.
        return progress != null && Math.abs(nowMs - progress.lastPageMs) < IDLE_TIMEOUT_MS;
    }

    /** Returns whether this is stage {@code stageId}, and can still be published. */
    public boolean canContinue(long stageId) {
        return progress.stageId == stageId && !progress.isOvertakenBy(getDestination());
    }

    public Folder getDestination() {
        return mailbox.folders.get(progress.destinationId);
    }

    public long getSizeBytes() {
        return progress.sizeBytes;
    }

    /** Returns the number of copies so far, including withdrawn ones. */
    public int getStagedCount() {
        return progress.nextOrdinal;
    }

    /** Returns whether the stage requires all its sources, and one has left its folder since its page. */
    public boolean lacksRequiredSource() {
        return progress.requiresAll && progress.withdrawnCount > 0;
    }

    /** Stages one page. Returns the UID of each source's copy, or zero if an earlier page has copied that message. */
    public long[] addSources(List<Source> sources) {
        mailbox.emails.prefetchEmails(sources.stream()
                .map(source -> source.message().emailId())
                .distinct()
                .toList());
        long[] uids = new long[sources.size()];
        for (int index = 0; index < uids.length; index++) {
            Source source = sources.get(index);
            uids[index] = rows.addSource(source.message(), source.uid(), source.named());
        }
        mailbox.emails.discardPrefetchedEmails();
        progress.lastPageMs = shard.getTimeMs();
        rows.flush();
        return uids;
    }

    void followMessage(@Nullable StoredMessage before, @Nullable StoredMessage after) {
        // A verb that has removed the destination ends by discarding the stage.
        if (mailbox.folders.find(progress.destinationId) != null) {
            rows.followMessage(before, after);
        }
    }

    /** Ends a live verb. The staged records hold folder names and the last undo, so a change of those discards them. */
    void followVerb(HistoryRecord record) {
        boolean invalidatesRecords = record.getVerb().hasCutover()
                || record.getLayoutEventsList().stream().anyMatch(event -> switch (event.getKind()) {
                    case LAYOUT_EVENT_KIND_FOLDER_CREATED,
                            LAYOUT_EVENT_KIND_SUBSCRIBED,
                            LAYOUT_EVENT_KIND_UNSUBSCRIBED -> false;
                    default -> true;
                });
        if (invalidatesRecords || progress.isOvertakenBy(getDestination())) {
            mailbox.discardStage();
        } else {
            rows.flush();
        }
    }

    /**
     * Makes the copies visible and logs their Copy. The cost is one row per 1,024 copies.
     *
     * @param record has the verb's origin
     * @param uidVisitor receives the UID of each copy that has been withdrawn, in ascending order
     */
    public void publish(HistoryRecord.Builder record, LongConsumer uidVisitor) {
        Folder destination = getDestination();
        UidSpan uids = new UidSpan(progress.firstUid, progress.firstUid + progress.nextOrdinal);
        List<Runnable> indexUpdates = new ArrayList<>();
        rows.visitChunks((chunk, index) -> {
            long baseUid = index * UidChunk.UID_COUNT;
            long endUid = Math.min(uids.end(), baseUid + UidChunk.UID_COUNT);
            int bit = chunk.present().nextClearBit((int) Math.max(0, uids.start() - baseUid));
            for (; baseUid + bit < endUid; bit = chunk.present().nextClearBit(bit + 1)) {
                uidVisitor.accept(baseUid + bit);
            }
            indexUpdates.add(() -> new ChunkDelta(new BitSet(), chunk).applyTo(mailbox.folders, destination, index));
        });
        shard.rows.delete(META, Keys.of(Keys.COPY_STAGE, mailbox.id));
        int copyCount = progress.nextOrdinal - progress.withdrawnCount;
        if (copyCount == 0) {
            mailbox.discardStage();
            return;
        }
        indexUpdates.forEach(Runnable::run);
        destination.lastStage =
                new StageSummary(destination.highestModseq, progress.modseq, uids, UidSpan.EMPTY, false);
        destination.highestModseq = progress.modseq;
        destination.uidNext = uids.end();
        destination.sizeBytes += progress.sizeBytes;
        destination.keywordFree &= !progress.hasKeywords;
        mailbox.head.messageCount += copyCount;
        mailbox.head.usedBytes += progress.sizeBytes;
        record.getVerbBuilder().getCopyBuilder().setDestination(destination.name);
        appendRecord(record);
        mailbox.getOverlay().publish();
        mailbox.flush();
        shard.listener.onFolderChanged(mailbox.id, destination.id);
    }

    private void appendRecord(HistoryRecord.Builder record) {
        long position = shard.allocatePosition(mailbox.id, mailbox.head.version);
        record.setPosition(position).setTimeMs(shard.getTimeMs()).setLastUndo(mailbox.getLastCutover());
        new CopyRecords(mailbox.rows, mailbox.id, progress.stageId).putPublication(position, progress.recordBytes);
        shard.counters.retainedBytes +=
                progress.recordBytes + mailbox.history.append(record.build(), List.of(), progress.stageId);
        mailbox.head.version = position;
        mailbox.head.verbCount++;
    }
}
