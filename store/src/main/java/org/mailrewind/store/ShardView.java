package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.IntactRange;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.mailrewind.store.segment.ReplaySegments;

/** A shard as of one applied batch. It keeps overwritten rows on disk, so close it within seconds. */
public final class ShardView extends ShardReader implements AutoCloseable {
    final @Nullable ViewSegments segments;
    private final Snapshot snapshot;
    private final Map<Long, NoticeSettings> noticeSettingsByUndo = new HashMap<>();
    private @Nullable ShardCounters counters;

    /** Takes ownership of {@code snapshot}. */
    public ShardView(Snapshot snapshot) {
        this(snapshot, (ViewSegments) null);
    }

    /** Creates a view whose replays read {@code segments}, unless those belong to rows that have been replaced. */
    public ShardView(Snapshot snapshot, ReplaySegments segments) {
        this(snapshot, segments.belongsTo(snapshot.getDirectory()) ? new ViewSegments(segments) : null);
    }

    private ShardView(Snapshot snapshot, @Nullable ViewSegments segments) {
        super(new ReadOnlyRows(snapshot));
        this.snapshot = snapshot;
        this.segments = segments;
    }

    /**
     * Returns, in id order, at least the ids of the mailboxes with a verb after {@code position}. It reads no row, and
     * returns null if the replay segments do not cover that range.
     */
    public long @Nullable [] findMailboxIdsWrittenAfter(long position) {
        Long2LongMap lastPositions =
                segments == null ? null : segments.files.findLastPositions(position, getPosition());
        return lastPositions == null ? null : SegmentBuilder.sortMailboxIds(lastPositions);
    }

    public long getReplaySegmentBytes() {
        return segments == null ? 0 : segments.files.getSizeBytes();
    }

    /** Returns how many retained verbs are in no replay segment. */
    public long countVerbsWithoutSegment() {
        long after = Math.max(getHorizonPosition(), getLastGapEndPosition());
        return segments == null ? getPosition() - after : segments.files.countMissingPositions(after, getPosition());
    }

    /** Returns the directory of the rows' generation. It changes whenever the replica's rows are replaced. */
    public Path getDirectory() {
        return snapshot.getDirectory();
    }

    /** Returns whether this replica's text index covers most positions after {@code position}. */
    public boolean hasTextIndexAfter(long position) {
        return segments != null && segments.files.getTextIndex().coversMostPositions(position, getPosition());
    }

    @Override
    synchronized ShardCounters getCounters() {
        if (counters == null) {
            counters = ShardCounters.decode(
                    rows.get(Family.META, Keys.start(Keys.COUNTERS).build()));
        }
        return counters;
    }

    /** Caches the result, which each cutover built from this view needs. */
    @Override
    synchronized NoticeSettings getNoticeSettings(long undo) {
        return noticeSettingsByUndo.computeIfAbsent(undo, super::getNoticeSettings);
    }

    @Override
    public void close() {
        if (segments != null) {
            segments.close();
        }
        snapshot.close();
    }

    public boolean hasSegmentValue(ValuePointer pointer) {
        return BodySegmentTable.findOwner(rows, pointer) != null;
    }

    public boolean isUploadChunk(ValuePointer pointer) {
        return findValueOwner(pointer)
                .filter(owner -> UploadTable.isChunkKey(owner.key()))
                .isPresent();
    }

    public Optional<BodySegmentTable.Owner> findValueOwner(ValuePointer pointer) {
        return Optional.ofNullable(BodySegmentTable.findOwner(rows, pointer));
    }

    /** Returns what the other row of a body still holds, if {@code damagedValue} is lost and that row is intact. */
    public List<IntactRange> readIntactRanges(ValuePointer pointer, byte[] damagedValue) {
        boolean isTextLost = isBodyRow(pointer);
        return findOtherRow(pointer)
                .map(row -> isTextLost ? IntactRange.listRunRanges(damagedValue, row) : IntactRange.listTextRanges(row))
                .orElse(List.of());
    }

    private boolean isBodyRow(ValuePointer pointer) {
        BodySegmentTable.Owner owner = BodySegmentTable.findOwner(rows, pointer);
        return owner != null && owner.family() == Family.BODIES;
    }

    /** Returns the intact one of a body's two rows, as it is stored. {@code pointer} belongs to the damaged one. */
    public Optional<byte[]> findOtherRow(ValuePointer pointer) {
        try {
            return Optional.ofNullable(BodySegmentTable.findOwner(rows, pointer))
                    .map(owner -> rows.get(isBodyRow(pointer) ? Family.ATTACHMENTS : Family.BODIES, owner.key()));
        } catch (StorageException e) {
            if (e.getDamagedValue() == null) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** For a value that several mailboxes share, this reads all of the shard's emails' rows. */
    public List<LostContent.Email> listEmailsContaining(ValuePointer pointer) {
        BodySegmentTable.Owner owner = BodySegmentTable.findOwner(rows, pointer);
        return owner == null ? List.of() : LostContent.listEmails(rows, owner.key());
    }

    public List<BodySegment> listBodySegments() {
        return BodySegmentTable.listSegments(rows);
    }

    /** Reads what the next compaction step will move, so that the apply thread finds it cached. Returns its size. */
    public long prefetchCompactionStep(BodySegment segment) {
        long sizeBytes = 0;
        for (BodySegmentTable.Owner owner : BodySegmentTable.listNextCompactedRows(rows, segment)) {
            rows.get(owner.family(), owner.key());
            sizeBytes += owner.sizeBytes();
        }
        return sizeBytes;
    }
}
