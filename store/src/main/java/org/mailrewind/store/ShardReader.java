package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.store.kv.AdjacentRows;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.notice.NoticeRenderer;

/** Reads one shard, in a view or a transaction. Any method can throw {@code StorageException}. */
public abstract sealed class ShardReader permits ShardView, ShardWriter {
    /** The resolution of the delivery counts. */
    public static final long DELIVERY_BUCKET_MS = 10_000;

    private static final int MAX_CACHED_SALT_RANGE_COUNT = 64;

    /** The deliveries of one time bucket whose verdict had this filter version and first folder. */
    public record DeliveryBucket(long startMs, long filterVersion, String folder, long count) {}

    /** A filter version, with the undo whose commit activated it or zero. */
    public record StoredFilter(long version, String source, long undo, long acceptedMs, long recoveryEpoch) {}

    public final Rows rows;

    /** A few ranges, the latest read first. A mailbox's emails alternate between them. */
    private volatile List<SaltRange> cachedSaltRanges = List.of();

    ShardReader(Rows rows) {
        this.rows = rows;
    }

    abstract ShardCounters getCounters();

    /** Returns the index of the last Raft entry that the rows contain. */
    public long getAppliedIndex() {
        return getCounters().appliedIndex;
    }

    /** Returns the level that decides the effect of a command and the encoding of the rows that it writes. */
    public FeatureLevel getFeatureLevel() {
        return getCounters().featureLevel;
    }

    /** Returns the position of the shard's last verb, or zero. */
    public long getPosition() {
        return getCounters().position;
    }

    /** Returns the argument of {@link EmailId#formatWithSalt}, also for an email that has been reclaimed. */
    public int getEmailIdSalt(long emailId) {
        if (emailId <= getLastPositionBelowLevel3()) {
            return 0;
        }
        if (emailId > getCounters().idSaltStartPosition) {
            return getCounters().idSalt;
        }
        List<SaltRange> cached = cachedSaltRanges;
        for (SaltRange range : cached) {
            if (range.containsPosition(emailId)) {
                return range.salt();
            }
        }
        SaltRange range = SaltRange.readRange(rows, emailId);
        cachedSaltRanges = Stream.concat(Stream.of(range), cached.stream())
                .limit(MAX_CACHED_SALT_RANGE_COUNT)
                .toList();
        return range.salt();
    }

    /** Returns the highest id of an email that a salvage has given a placeholder, or zero. */
    public long getLastLostEmailId() {
        return LostContent.readLastEmailId(rows);
    }

    /** Returns for how long after a delivery the same bytes are a repeat. */
    public long getDuplicateWindowMs() {
        return getCounters().duplicateWindowMs;
    }

    /** Returns the points at which the shard may have lost entries, oldest first. */
    public List<HistoryGap> listGaps() {
        return getCounters().gaps;
    }

    /** Returns the position from which no position has been skipped. */
    public long getLastGapEndPosition() {
        return listGaps().isEmpty() ? 0 : listGaps().getLast().endPosition();
    }

    /**
     * Returns the end of the first gap after {@code acceptedMs}, which has lost a snapshot or a filter of that time. A wrong
     * clock can hide that gap, so the default is the last one.
     */
    public long getLostPointPosition(long acceptedMs) {
        return findFirstGapAfter(acceptedMs, Long.MAX_VALUE)
                .map(HistoryGap::endPosition)
                .orElseGet(this::getLastGapEndPosition);
    }

    /** Returns the first gap after a command that the coordinator accepted at {@code timeMs}, in {@code recoveryEpoch}. */
    public Optional<HistoryGap> findFirstGapAfter(long timeMs, long recoveryEpoch) {
        return findFirstGapAfterFilter(Long.MAX_VALUE, timeMs, recoveryEpoch);
    }

    /** Like {@link #findFirstGapAfter}, for the command that set the filter {@code version}. */
    public Optional<HistoryGap> findFirstGapAfterFilter(long version, long timeMs, long recoveryEpoch) {
        return listGaps().stream()
                .filter(gap ->
                        gap.followsFilter(version) || gap.timeMs() > timeMs || gap.isCaughtUpAfter(recoveryEpoch))
                .findFirst();
    }

    public HistoryGap.CatchUpStage getCatchUpStage() {
        return getCounters().catchUpStage;
    }

    public long countVerbsAfter(long position) {
        long verbCount = getPosition() - position;
        for (HistoryGap gap : listGaps()) {
            verbCount -= Math.max(0, gap.endPosition() - Math.max(gap.startPosition(), position));
        }
        return verbCount;
    }

    /** Returns whether an account or an alias has changed since the verb at {@code position}, at feature level 5. */
    public boolean hasAccountChangeAfter(long position) {
        return getCounters().accountChangePosition > position;
    }

    /** Returns the position that exactly {@code verbCount} verbs follow. */
    public long findPositionBeforeLastVerbs(long verbCount) {
        long position = getPosition() - verbCount;
        for (HistoryGap gap : listGaps().reversed()) {
            position -= position < gap.endPosition() ? gap.endPosition() - gap.startPosition() : 0;
        }
        return position;
    }

    /** Returns the time of the latest entry. Only {@link ShardWriter#correctTime} decreases it. */
    public long getTimeMs() {
        return getCounters().timeMs;
    }

    /** Returns the oldest position that an undo can rewind to: every later verb is retained. */
    public long getHorizonPosition() {
        return getCounters().horizonPosition;
    }

    /** Returns the oldest time that an undo can rewind to, or zero if nothing has expired. */
    public long getHorizonMs() {
        return getCounters().horizonMs;
    }

    /** Returns the horizon of every mailbox that has none {@linkplain MailboxHorizons of its own}. */
    public Horizon getHorizon() {
        return new Horizon(getHorizonPosition(), getHorizonMs());
    }

    /** Returns the time by which rows expire. A jump of the wall clock does not move it. */
    public long getRetentionClockMs() {
        return getCounters().retentionClockMs;
    }

    /** Returns the uncompressed size of the history and of the emails that have no message. */
    public long getRetainedBytes() {
        return getCounters().retainedBytes;
    }

    public boolean isOverBudget() {
        return getCounters().overBudget;
    }

    /** Returns the number of mailboxes, including those whose deletion can still be undone. */
    public long getMailboxCount() {
        return getCounters().mailboxCount;
    }

    /** Returns the active filter's version; 0 is the built-in filter. */
    public long getFilterVersion() {
        return getCounters().filterVersion;
    }

    /** Returns the source of a filter that this shard activated, or an empty script for version 0. */
    public String getFilterSource(long version) {
        byte[] value = rows.get(META, Keys.of(Keys.FILTER, version));
        return value == null ? "" : decodeFilter(version, new Decoder(value)).source();
    }

    /** Returns the latest {@code limit} filters above {@code version}, oldest first. */
    public List<StoredFilter> listFiltersAfter(long version, int limit) {
        List<StoredFilter> filters = new ArrayList<>();
        try (Cursor cursor = rows.scan(META, Keys.of(Keys.FILTER, version + 1), Keys.getEnd(Keys.FILTER))) {
            while (cursor.next()) {
                filters.add(
                        decodeFilter(new Decoder(cursor.getKey(), 1).readOrdered(), new Decoder(cursor.getValue())));
                if (filters.size() > limit) {
                    filters.removeFirst();
                }
            }
        }
        return filters;
    }

    private static StoredFilter decodeFilter(long version, Decoder in) {
        in.readVarint();
        return new StoredFilter(
                version, in.readString(), readOptionalVarint(in), readOptionalVarint(in), readOptionalVarint(in));
    }

    private static long readOptionalVarint(Decoder in) {
        return in.hasRemaining() ? in.readVarint() : 0;
    }

    /** Returns the position at which this filter version, or else the first later one, was activated. */
    public OptionalLong findFilterPosition(long version) {
        return version == 0 ? OptionalLong.of(0) : findFirstPosition(Keys.FILTER, version);
    }

    /** Returns the filter that was activated at {@link #findFilterPosition}. */
    public Optional<StoredFilter> findFirstFilterFrom(long version) {
        try (Cursor cursor = rows.scan(META, Keys.of(Keys.FILTER, version), Keys.getEnd(Keys.FILTER))) {
            return cursor.next()
                    ? Optional.of(
                            decodeFilter(new Decoder(cursor.getKey(), 1).readOrdered(), new Decoder(cursor.getValue())))
                    : Optional.empty();
        }
    }

    /** Returns the end of the gap after which the activation at {@link #findFilterPosition} was repeated, if it was. */
    public OptionalLong findFilterGapPosition(long version) {
        try (Cursor cursor = rows.scan(META, Keys.of(Keys.FILTER, version), Keys.getEnd(Keys.FILTER))) {
            if (!cursor.next()) {
                return OptionalLong.empty();
            }
            Decoder in = new Decoder(cursor.getValue());
            decodeFilter(version, in);
            return in.hasRemaining() ? OptionalLong.of(in.readVarint()) : OptionalLong.empty();
        }
    }

    /** Returns when the coordinator accepted the snapshot {@code name}, or zero if that is unknown. */
    public long getSnapshotAcceptedMs(String name) {
        byte[] value = rows.get(META, getSnapshotKey(name));
        if (value == null) {
            return 0;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return readOptionalVarint(in);
    }

    /** Returns the number of the coordinator's forced recoveries before the snapshot's creation, if that is stored. */
    public OptionalLong findSnapshotRecoveryEpoch(String name) {
        byte[] value = rows.get(META, getSnapshotKey(name));
        if (value == null) {
            return OptionalLong.empty();
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        readOptionalVarint(in);
        return in.hasRemaining() ? OptionalLong.of(in.readVarint()) : OptionalLong.empty();
    }

    public OptionalLong findSnapshotPosition(String name) {
        byte[] value = rows.get(META, getSnapshotKey(name));
        return value == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(value).readVarint());
    }

    /** Returns the position of each snapshot, by name. */
    public Map<String, Long> listSnapshotPositions() {
        Map<String, Long> positions = new HashMap<>();
        try (Cursor cursor = rows.scanPrefix(META, Keys.start(Keys.SNAPSHOT).build())) {
            while (cursor.next()) {
                positions.put(
                        new String(new Decoder(cursor.getKey(), 1).readRemaining(), UTF_8),
                        new Decoder(cursor.getValue()).readVarint());
            }
        }
        return positions;
    }

    /** Returns the position of the last verb before {@code timeMs}, which must not precede the horizon. */
    public long getPositionBefore(long timeMs) {
        return findFirstPosition(Keys.TIME, Math.max(0, timeMs)).orElse(getPosition());
    }

    /** Returns the earliest time, from the horizon on, that the verb at {@code position} precedes. */
    public long findTimeAfter(long position) {
        return findTimeAfter(position, getHorizonMs());
    }

    /** Like {@link #findTimeAfter(long)}, from a mailbox's horizon at {@code minTimeMs} on. */
    public long findTimeAfter(long position, long minTimeMs) {
        long lowMs = minTimeMs;
        long highMs = getTimeMs() + 1;
        while (lowMs < highMs) {
            long middleMs = lowMs + (highMs - lowMs) / 2;
            if (getPositionBefore(middleMs) >= position) {
                highMs = middleMs;
            } else {
                lowMs = middleMs + 1;
            }
        }
        return lowMs;
    }

    public List<HistoryPin> listPins() {
        return HistoryPin.listAll(rows);
    }

    private OptionalLong findFirstPosition(char tag, long from) {
        try (Cursor cursor = rows.scan(META, Keys.of(tag, from), Keys.getEnd(tag))) {
            return cursor.next() ? OptionalLong.of(new Decoder(cursor.getValue()).readVarint()) : OptionalLong.empty();
        }
    }

    /** Like {@link #findAccount} for each id, and faster if they ascend. It omits missing accounts. */
    public Map<MailboxId, StoredAccount> findAccounts(List<MailboxId> ids) {
        List<byte @Nullable []> values = AdjacentRows.getAll(
                rows, META, ids.stream().map(id -> Keys.of(Keys.ACCOUNT, id)).toList());
        Map<MailboxId, StoredAccount> accounts = HashMap.newHashMap(ids.size());
        for (int index = 0; index < ids.size(); index++) {
            byte[] value = values.get(index);
            if (value != null) {
                accounts.put(ids.get(index), StoredAccount.decode(ids.get(index), value));
            }
        }
        return accounts;
    }

    /** Finds a mailbox's account or an alias. */
    public @Nullable StoredAccount findAccount(MailboxId id) {
        byte[] value = rows.get(META, Keys.of(Keys.ACCOUNT, id));
        return value == null ? null : StoredAccount.decode(id, value);
    }

    /** Returns up to {@code limit} accounts and aliases in id order, after {@code after} or from the first. */
    public List<StoredAccount> listAccounts(@Nullable MailboxId after, int limit) {
        Encoder from = Keys.start(Keys.ACCOUNT);
        if (after != null) {
            from.putFixed(after.value()).putByte(0);
        }
        List<StoredAccount> accounts = new ArrayList<>();
        try (Cursor cursor = rows.scan(META, from.build(), Keys.getEnd(Keys.ACCOUNT))) {
            while (accounts.size() < limit && cursor.next()) {
                accounts.add(StoredAccount.decode(
                        new MailboxId(new Decoder(cursor.getKey(), 1).readFixed()), cursor.getValue()));
            }
        }
        return accounts;
    }

    /** Finds a mailbox, even if it is deleted, until its deletion can no longer be undone. An alias is no mailbox. */
    public @Nullable StoredMailbox findMailbox(MailboxId id) {
        MailboxHead head = findHead(id);
        return head == null || head.reclaimed ? null : new StoredMailbox(this, rows, id, head);
    }

    public @Nullable MailboxHead findHead(MailboxId id) {
        return decodeHead(rows.get(STATE, Keys.of(id, Keys.HEAD)));
    }

    /**
     * Like {@link #findMailbox} for each id, and it also reads the horizons. Between other work, a point read finds
     * neither its code nor the indexes in the CPU's caches, and costs several times as much.
     */
    public Map<MailboxId, StoredMailbox> findMailboxes(List<MailboxId> ids) {
        List<byte @Nullable []> values = rows.getAll(
                STATE, ids.stream().map(id -> Keys.of(id, Keys.HEAD)).toList());
        boolean sharesHorizon =
                ids.size() > 1 && !MailboxHorizons.hasAnyBetween(this, Collections.min(ids), Collections.max(ids));
        Map<MailboxId, StoredMailbox> mailboxes = HashMap.newHashMap(ids.size());
        for (int index = 0; index < ids.size(); index++) {
            MailboxHead head = decodeHead(values.get(index));
            if (head != null && !head.reclaimed) {
                StoredMailbox mailbox = new StoredMailbox(this, rows, ids.get(index), head);
                mailbox.horizon = sharesHorizon ? getHorizon() : null;
                mailboxes.put(mailbox.id, mailbox);
            }
        }
        return mailboxes;
    }

    private @Nullable MailboxHead decodeHead(byte @Nullable [] value) {
        if (value == null) {
            return null;
        }
        MailboxHead head = MailboxHead.decode(value);
        head.applyGaps(listGaps());
        return head;
    }

    /** Visits the delivery counts of the buckets that overlap the time from {@code sinceMs} to {@code untilMs}. */
    public void visitDeliveryBuckets(long sinceMs, long untilMs, Consumer<DeliveryBucket> visitor) {
        byte[] from = Keys.of(Keys.DELIVERY_COUNT, sinceMs - sinceMs % DELIVERY_BUCKET_MS);
        try (Cursor cursor = rows.scan(META, from, Keys.of(Keys.DELIVERY_COUNT, untilMs))) {
            while (cursor.next()) {
                Decoder key = new Decoder(cursor.getKey(), 1);
                visitor.accept(new DeliveryBucket(
                        key.readOrdered(),
                        key.readOrdered(),
                        key.readString(),
                        new Decoder(cursor.getValue()).readVarint()));
            }
        }
    }

    /** Returns a renderer with the wording that the notice's undo has for its recipient. */
    public NoticeRenderer createNoticeRenderer(NoticeRoot root) {
        return NoticeWordingTable.createRenderer(rows, root, getNoticeSettings(root.getUndo()));
    }

    NoticeSettings getNoticeSettings(long undo) {
        return NoticeWordingTable.readSettings(rows, undo);
    }

    /** Returns this shard's part of a purge or a mailbox deletion. */
    public StoredOperation getOperation(long operationId) {
        return StoredOperation.decode(rows.get(META, Keys.of(Keys.OPERATION, operationId)));
    }

    /** Returns the latest arrival that a message whose row stores none can have. */
    public Arrival getLastUntrackedArrival() {
        return getCounters().tracksArrivals()
                ? getCounters().lastUntrackedArrival
                : new Arrival(getPosition(), getTimeMs());
    }

    /** Returns the position after which every verb ran at {@code RELEASE_0_3} or later. */
    public long getLastPositionBelowLevel3() {
        return getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                ? getCounters().lastPositionBelowLevel3
                : getPosition();
    }

    public long getLastPositionBelowLevel4() {
        return getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                ? getCounters().lastPositionBelowLevel4
                : getPosition();
    }

    public long getLastPositionBelowLevel5() {
        return getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                ? getCounters().lastPositionBelowLevel5
                : getPosition();
    }

    /**
     * Returns the position after which a delivery's filter version still gives its recorded verdict. Earlier releases
     * decode some emails differently, and a salvage can replace their content.
     */
    public long getLastUnreproducibleVerdictPosition() {
        // A release that changes any verdict must exclude the deliveries before its feature level here.
        // Release 0.4.0 changes only spamtest, so ShardPlan excludes only the filters that use it.
        return switch (getFeatureLevel()) {
            case RELEASE_0_1, RELEASE_0_2 -> Long.MAX_VALUE;
            case RELEASE_0_3, RELEASE_0_4, RELEASE_0_5 ->
                Math.max(getLastPositionBelowLevel3(), LostContent.readLastEmailId(rows));
        };
    }

    /** Returns up to {@code limit} of the tasks that commands have left to the leader. */
    public List<PendingTask> listPendingTasks(int limit) {
        List<PendingTask> tasks = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(META, Keys.start(Keys.PENDING_TASK).build())) {
            while (tasks.size() < limit && cursor.next()) {
                tasks.add(PendingTask.decode(cursor.getKey()));
            }
        }
        return tasks;
    }

    /** Returns one of the rows that belong to the shard's extension. */
    public @Nullable ByteString findExtensionRow(ByteString key) {
        byte[] value = rows.get(META, getExtensionKey(key));
        return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    }

    /** Returns the extension's row as {@code parser} decodes it, or null. The result must be immutable, and each key needs one parser. */
    public <T> @Nullable T findExtensionRecord(ByteString key, Function<ByteString, T> parser) {
        ByteString value = findExtensionRow(key);
        return value == null ? null : parser.apply(value);
    }

    /** Visits the keys and values of the extension's rows with a prefix, in order, until the visitor returns false. */
    public void visitExtensionRows(ByteString prefix, BiPredicate<ByteString, ByteString> visitor) {
        try (Cursor cursor = rows.scanPrefix(META, getExtensionKey(prefix))) {
            while (cursor.next()) {
                ByteString key =
                        UnsafeByteOperations.unsafeWrap(cursor.getKey()).substring(1);
                if (!visitor.test(key, UnsafeByteOperations.unsafeWrap(cursor.getValue()))) {
                    return;
                }
            }
        }
    }

    static byte[] getExtensionKey(ByteString key) {
        return Keys.start(Keys.EXTENSION).putRaw(key.toByteArray()).build();
    }

    static byte[] getSnapshotKey(String name) {
        return Keys.start(Keys.SNAPSHOT).putRaw(name.getBytes(UTF_8)).build();
    }
}
