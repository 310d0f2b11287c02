package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.store.body.IntactRange;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.ValuePointer;
import org.mailrewind.store.segment.ReplaySegments;

/** The latest state of a shard, for its apply thread. Changes become visible to views at {@link #commit}. */
public final class ShardWriter extends ShardReader implements AutoCloseable {
    private static final byte[] COUNTERS_KEY = Keys.start(Keys.COUNTERS).build();
    /** Bounds the time that one correction command occupies the apply thread. */
    private static final int MAX_CORRECTED_ROW_COUNT = 1000;

    /** Synchronized nodes' times differ by less. */
    private static final long MAX_CLOCK_SKEW_MS = 1000;

    private static final int MAX_CACHED_RECORD_COUNT = 16;

    public final ChangeListener listener;
    public ShardCounters counters;
    private final WriteBuffer buffer;
    private final ReplaySegments replaySegments;
    private final Map<ByteString, @Nullable Object> extensionRecords = new HashMap<>();
    private RecentWrites recentWrites;

    private long entryTimeMs;
    private byte[] savedCounters;

    /** Takes ownership of {@code buffer}. */
    public ShardWriter(WriteBuffer buffer, ChangeListener listener) {
        super(buffer);
        this.buffer = buffer;
        this.listener = listener;
        counters = ShardCounters.decode(buffer.get(META, COUNTERS_KEY));
        savedCounters = counters.encode();
        recentWrites = new RecentWrites(counters.position);
        replaySegments = new ReplaySegments(buffer.getDirectory(), counters.position);
    }

    /** Any thread may call this and use the result. */
    public ReplaySegments getReplaySegments() {
        return replaySegments;
    }

    @Override
    ShardCounters getCounters() {
        return counters;
    }

    /** Sets the feature level of the commands that follow, unless the shard has a higher one. */
    public void raiseFeatureLevel(FeatureLevel level) {
        if (!counters.tracksArrivals()) {
            counters.lastUntrackedArrival = getLastUntrackedArrival();
        }
        counters.lastPositionBelowLevel3 = getLastPositionBelowLevel3();
        counters.lastPositionBelowLevel4 = getLastPositionBelowLevel4();
        counters.lastPositionBelowLevel5 = getLastPositionBelowLevel5();
        counters.featureLevel = counters.featureLevel.max(level);
    }

    /** Sets the id salt of the emails and mailboxes that the following commands create, unless {@code idSalt} is zero. */
    public void setIdSalt(int idSalt) {
        if (idSalt == 0 || idSalt == counters.idSalt) {
            return;
        }
        if (counters.idSalt != 0 && counters.position > counters.idSaltStartPosition) {
            new SaltRange(counters.idSaltStartPosition, counters.position, counters.idSalt).writeRow(buffer);
        }
        counters.idSalt = idSalt;
        counters.idSaltStartPosition = counters.position;
    }

    /** Sets the time of the commands that follow, unless the shard has seen a later one. */
    public void advanceTime(long timeMs) {
        entryTimeMs = timeMs;
        counters.timeMs = Math.max(counters.timeMs, timeMs);
        if (counters.retentionClockMs == 0) {
            counters.retentionClockMs = counters.timeMs;
        }
        configureSegments();
    }

    private void configureSegments() {
        if (counters.featureLevel.isAtLeast(FeatureLevel.RELEASE_0_2)) {
            buffer.getSegmentWriter().enableAt(counters.timeMs);
        }
    }

    /** Runs one step of the compaction of a segment file, unless the segment no longer exists. */
    public void compactSegment(long number) {
        buffer.getSegmentWriter().compactSegment(number);
    }

    /** See {@link LostContent#replaceValue}. */
    public boolean replaceLostValue(
            ValuePointer pointer, List<LostContent.Email> emails, List<IntactRange> intactRanges) {
        return LostContent.replaceValue(buffer, pointer, emails, intactRanges);
    }

    /**
     * Sets the shard's time back to {@code timeMs}, or to the present entry's time if that is later. Verbs with a later
     * time happened before now, so the time index merges their rows into one at that time. Returns false if rows
     * remain; the shard then keeps its time, and the index stays ordered, until a further call.
     */
    public boolean correctTime(long timeMs) {
        long correctedMs = Math.max(timeMs, entryTimeMs);
        if (correctedMs >= counters.timeMs) {
            return true;
        }
        counters.gaps =
                counters.gaps.stream().map(gap -> gap.limitTime(correctedMs)).toList();
        byte[] mergedKey = Keys.of(Keys.TIME, correctedMs);
        try (Cursor cursor = buffer.scan(META, mergedKey, Keys.getEnd(Keys.TIME))) {
            for (int rowCount = 0; cursor.next(); rowCount++) {
                if (rowCount == MAX_CORRECTED_ROW_COUNT) {
                    return false;
                }
                buffer.delete(META, cursor.getKey());
                if (rowCount == 0) {
                    buffer.put(META, mergedKey, cursor.getValue());
                }
            }
        }
        counters.timeMs = correctedMs;
        counters.indexedTimeMs = Math.min(counters.indexedTimeMs, correctedMs);
        counters.retentionClockMs = Math.min(counters.retentionClockMs, correctedMs);
        counters.horizonMs = Math.min(counters.horizonMs, correctedMs);
        MailboxHorizons.limitTimes(this, correctedMs);
        return true;
    }

    public void addGap(HistoryGap.Parameters parameters) {
        HistoryGap gap = HistoryGap.create(counters, parameters);
        counters.gaps = Stream.concat(counters.gaps.stream(), Stream.of(gap)).toList();
        counters.position = gap.endPosition();
        recentWrites = new RecentWrites(counters.position);
    }

    /** Call it after {@link #addGap} if a catch-up follows. A gap whose entry is older than the shard's time has no usable time. */
    public void deferFilterOrderIfClockIsBehind() {
        if (getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                && counters.timeMs - entryTimeMs > MAX_CLOCK_SKEW_MS
                && counters.gaps.getLast().precedingFilterVersion() == 0) {
            List<HistoryGap> gaps = new ArrayList<>(counters.gaps);
            gaps.add(gaps.removeLast().withPrecedingFilterVersion(HistoryGap.PENDING_FILTER_VERSION));
            counters.gaps = List.copyOf(gaps);
        }
    }

    /** Places the gaps of {@link #deferFilterOrderIfClockIsBehind} after the filter {@code activeVersion}. */
    public void resolveFilterOrder(long activeVersion) {
        counters.gaps = counters.gaps.stream()
                .map(gap -> gap.precedingFilterVersion() == HistoryGap.PENDING_FILTER_VERSION
                        ? gap.withPrecedingFilterVersion(activeVersion)
                        : gap)
                .toList();
    }

    public void setCatchUpStage(HistoryGap.CatchUpStage stage) {
        counters.catchUpStage = stage;
    }

    /** Ends the catch-up of every gap. {@code recoveryEpoch} is the number of the coordinator's forced recoveries. */
    public void completeCatchUp(long recoveryEpoch) {
        counters.gaps = counters.gaps.stream()
                .map(gap -> gap.completeCatchUp(recoveryEpoch))
                .toList();
        counters.catchUpStage = HistoryGap.CatchUpStage.COMPLETE;
    }

    /** Stores a chunk of an upload that the emails of several mailboxes may share. */
    public void putSharedChunk(long uploadId, int index, PackedBody chunk) {
        new UploadTable(buffer, null).putChunk(uploadId, index, chunk, getTimeMs());
    }

    /** Marks the state that {@link #rollBack} returns to. */
    public void setSavepoint() {
        buffer.setSavepoint();
        savedCounters = counters.encode();
    }

    /** Discards the changes since the savepoint. Every {@link MailboxWriter} obtained earlier becomes invalid. */
    public void rollBack() {
        buffer.rollBack();
        extensionRecords.clear();
        counters = ShardCounters.decode(savedCounters);
    }

    /** See {@link WriteBuffer#deferIndexing}. */
    public void deferIndexing(MailboxId id) {
        buffer.deferIndexing(id.value());
    }

    public long getUncommittedBytes() {
        return buffer.getSizeBytes();
    }

    /** Returns how many commands of the entry after {@link #getAppliedIndex} the committed rows include. */
    public int getPartialCommandCount() {
        return counters.partialCommandCount;
    }

    /** Writes the changes and {@code appliedIndex} atomically. */
    public void commit(long appliedIndex) {
        commit(appliedIndex, 0);
    }

    /** Like {@link #commit(long)}, for changes that include the first {@code partialCommandCount} commands of the next entry. */
    public void commit(long appliedIndex, int partialCommandCount) {
        counters.appliedIndex = appliedIndex;
        counters.partialCommandCount = partialCommandCount;
        buffer.put(META, COUNTERS_KEY, counters.encode());
        buffer.commit();
    }

    /** Writes a mailbox's head and counts the write. Each change of its folders, messages or emails ends with this. */
    public void putHead(MailboxId id, MailboxHead head) {
        if (getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            head.writeCount++;
        }
        recentWrites.addWrite(id, counters.position);
        buffer.put(STATE, Keys.of(id, Keys.HEAD), head.encode());
    }

    /** Returns false only if a view at shard position {@code viewPosition} has every write of the mailbox's head. */
    public boolean mayHaveWrittenSince(MailboxId id, long viewPosition) {
        return recentWrites.getPositionBound(id) >= viewPosition || viewPosition > counters.position;
    }

    /** Returns the arrival of a message that the latest verb puts into a folder. */
    public Arrival getArrival() {
        return counters.tracksArrivals() ? new Arrival(counters.position, counters.timeMs) : Arrival.UNKNOWN;
    }

    /** Returns the position of a mailbox's next verb. No later command may write its history row. */
    public long allocatePosition(MailboxId mailbox, long previousPosition) {
        replaySegments.getRecentVerbs().addVerb(counters.position + 1, mailbox.value(), previousPosition);
        if (counters.indexedTimeMs != counters.timeMs) {
            counters.indexedTimeMs = counters.timeMs;
            buffer.put(
                    META, Keys.of(Keys.TIME, counters.timeMs), encodePosition().build());
        }
        return ++counters.position;
    }

    /** Like {@link #findMailbox}, for changing it. Use one instance of a mailbox at a time, within one command. */
    public @Nullable MailboxWriter findMailboxWriter(MailboxId id) {
        MailboxHead head = findHead(id);
        return head == null || head.reclaimed ? null : new MailboxWriter(this, id, head);
    }

    /** Folds or deletes some rows of a mailbox's closed stage, and returns whether none remain. */
    public boolean settleStage(MailboxId id) {
        MailboxWriter mailbox = findMailboxWriter(id);
        return mailbox == null || mailbox.getOverlay().settle();
    }

    public void cancelTask(PendingTask task) {
        buffer.delete(META, task.getKey());
    }

    /** Creates an empty mailbox, whose id must have no account. */
    public void createMailbox(StoredAccount account, long quotaBytes) {
        MailboxHead head = new MailboxHead();
        MailboxHead predecessor = findHead(account.id());
        if (predecessor != null) {
            head.nextFolderId = predecessor.nextFolderId;
            head.lastUidValidity = predecessor.lastUidValidity;
            head.revocationCount = predecessor.revocationCount;
            head.revokeLogins(getFeatureLevel());
        }
        head.quotaBytes = quotaBytes;
        head.idSalt = counters.idSalt;
        head.gapCount = counters.gaps.size();
        head.creationGapCount = head.gapCount;
        head.folderCount = FolderNames.PERMANENT.size();
        head.firstFolderId = head.nextFolderId;
        head.nextFolderId += head.folderCount;
        head.permanentUidValidity = head.allocateUidValidity(counters.timeMs);
        putHead(account.id(), head);
        if (getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            // Many clients show only subscribed folders, which would hide the mail in Junk.
            MailboxWriter mailbox = new MailboxWriter(this, account.id(), head);
            FolderNames.PERMANENT.forEach(name -> mailbox.folders.setSubscribed(name, true));
            mailbox.flush();
        }
        putAccount(account);
        counters.mailboxCount++;
    }

    /** Replaces an account, or creates or replaces an alias. */
    public void putAccount(StoredAccount account) {
        buffer.put(META, Keys.of(Keys.ACCOUNT, account.id()), account.encode());
    }

    /** Notes a change that has no verb, so that a replica which a forced recovery discards keeps its accounts. */
    public void recordAccountChange() {
        if (getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            counters.accountChangePosition = counters.position + 1;
        }
    }

    public void deleteAlias(MailboxId id) {
        buffer.delete(META, Keys.of(Keys.ACCOUNT, id));
    }

    /** Activates a filter, unless its version is not higher than the active one. */
    public void activateFilter(long version, String source, long undo, long acceptedMs, long recoveryEpoch) {
        if (version > counters.filterVersion) {
            counters.filterVersion = version;
            addFilter(version, source, undo, acceptedMs, recoveryEpoch);
        }
    }

    /** Stores a version unless the shard has it. Precondition: it is not above the active one. */
    public void addFilter(long version, String source, long undo, long acceptedMs, long recoveryEpoch) {
        if (buffer.get(META, Keys.of(Keys.FILTER, version)) == null) {
            Encoder row = encodePosition().putString(source);
            Optional<HistoryGap> gap = findFirstGapAfterFilter(version, acceptedMs, recoveryEpoch);
            boolean isLost = counters.catchUpStage == HistoryGap.CatchUpStage.AWAITS_FILTER || gap.isPresent();
            if (isLost || undo != 0 || acceptedMs != 0) {
                row.putVarint(undo).putVarint(acceptedMs).putVarint(recoveryEpoch);
            }
            if (isLost) {
                row.putVarint(gap.map(HistoryGap::endPosition).orElseGet(this::getLastGapEndPosition));
            }
            buffer.put(META, Keys.of(Keys.FILTER, version), row.build());
        }
    }

    /** Names {@code position}. {@code acceptedMs} is the coordinator's time of the snapshot, or zero below feature level 3.
     * {@code recoveryEpoch} is the number of the coordinator's forced recoveries before it, and empty below level 5. */
    public void putSnapshot(String name, long position, long acceptedMs, OptionalLong recoveryEpoch) {
        Encoder row = new Encoder().putVarint(position);
        if (acceptedMs != 0) {
            row.putVarint(acceptedMs);
            recoveryEpoch.ifPresent(row::putVarint);
        }
        buffer.put(META, getSnapshotKey(name), row.build());
    }

    /** Counts a delivery. {@code folder} is its verdict's first folder, or empty for discard. */
    public void countDelivery(long filterVersion, String folder) {
        byte[] key = Keys.start(Keys.DELIVERY_COUNT)
                .putOrdered(counters.timeMs - counters.timeMs % DELIVERY_BUCKET_MS)
                .putOrdered(filterVersion)
                .putString(folder)
                .build();
        byte[] value = buffer.get(META, key);
        long count = value == null ? 0 : new Decoder(value).readVarint();
        buffer.put(META, key, new Encoder(10).putVarint(count + 1).build());
    }

    /** Fixes the wording of an undo's notices, before its first cutover. */
    public void putNoticeSettings(long undo, NoticeSettings settings) {
        NoticeWordingTable.put(buffer, undo, settings);
    }

    public void setDuplicateWindowMs(long windowMs) {
        counters.duplicateWindowMs = windowMs;
    }

    public void putOperation(long operationId, StoredOperation operation) {
        buffer.put(META, Keys.of(Keys.OPERATION, operationId), operation.encode());
    }

    /** Caches the result, because each command of a commit reads the same records. */
    @Override
    @SuppressWarnings("unchecked") // A key has one parser.
    public <T> @Nullable T findExtensionRecord(ByteString key, Function<ByteString, T> parser) {
        if (!extensionRecords.containsKey(key)) {
            cacheExtensionRecord(key, super.findExtensionRecord(key, parser));
        }
        return (T) extensionRecords.get(key);
    }

    /** Writes a row that {@link #findExtensionRecord} reads with the parser of {@code record}. */
    public void putExtensionRecord(ByteString key, MessageLite record) {
        buffer.put(META, getExtensionKey(key), record.toByteArray());
        cacheExtensionRecord(key, record);
    }

    private void cacheExtensionRecord(ByteString key, @Nullable Object record) {
        if (extensionRecords.size() == MAX_CACHED_RECORD_COUNT) {
            extensionRecords.clear();
        }
        extensionRecords.put(key, record);
    }

    public void putExtensionRow(ByteString key, ByteString value) {
        extensionRecords.remove(key);
        buffer.put(META, getExtensionKey(key), value.toByteArray());
    }

    public void deleteExtensionRow(ByteString key) {
        extensionRecords.remove(key);
        buffer.delete(META, getExtensionKey(key));
    }

    public void pinHistory(HistoryPin pin) {
        buffer.put(META, Keys.of(Keys.PIN, pin.id()), pin.encode());
    }

    public void unpinHistory(long id) {
        buffer.delete(META, Keys.of(Keys.PIN, id));
    }

    /**
     * Advances the retention clock by up to {@code elapsedMs}, and then the horizon to {@code windowMs} before it,
     * or as near to that as the pins allow.
     */
    public void advanceHorizon(long elapsedMs, long windowMs, boolean overBudget) {
        counters.retentionClockMs = Math.min(counters.timeMs, counters.retentionClockMs + elapsedMs);
        counters.overBudget = overBudget;
        long horizonMs = counters.retentionClockMs - windowMs;
        if (horizonMs <= counters.horizonMs) {
            return;
        }
        Horizon previous = getHorizon();
        // Undos of single mailboxes can keep returning to one point, so they hold the shard for at most one more
        // window.
        long minPosition = getPositionBefore(Math.max(counters.horizonMs, horizonMs - windowMs));
        PinLimits limits = PinLimits.forShard(this, getPositionBefore(horizonMs), minPosition);
        if (getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            horizonMs = limits.limitTime(horizonMs);
        }
        if (horizonMs <= counters.horizonMs) {
            return;
        }
        long position = getPositionBefore(horizonMs);
        // A point before the shard's first verb stays valid, however early it is.
        if (position > 0 && !isPinned(position, limits)) {
            counters.horizonMs = horizonMs;
            counters.horizonPosition = position;
            MailboxHorizons.followShard(this, previous);
        }
    }

    /** Also deletes the pins that every horizon has passed. */
    private boolean isPinned(long position, PinLimits limits) {
        long oldestPosition = MailboxHorizons.findOldest(this).position();
        for (HistoryPin pin : listPins()) {
            if (position > pin.from() && position < pin.to() && limits.pins().contains(pin)) {
                return true;
            }
            if (pin.to() <= oldestPosition) {
                unpinHistory(pin.id());
            }
        }
        return false;
    }

    private Encoder encodePosition() {
        return new Encoder().putVarint(counters.position);
    }

    @Override
    public void close() {
        buffer.close();
    }
}
