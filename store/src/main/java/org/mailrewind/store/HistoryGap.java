package org.mailrewind.store;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A point at which a shard continued although acknowledged entries may have been lost. The shard skips every identifier
 * that those entries can have given to clients. No row is rewritten for it: a head or a folder records how many gaps it
 * includes, and gets the effect of the others when it is read.
 *
 * <p>The skips are random, because two replicas can each continue from the same state without knowing of the other.
 *
 * @param term the Raft term of the leader that logged the gap
 * @param lastIndex the Raft index of the last command before the gap
 * @param sharedPosition the verbs up to it were committed before the loss, and no salvage has dropped their mail
 * @param startPosition the position of the last verb before the gap
 * @param endPosition the position that precedes the first verb after the gap
 * @param uidValidityTimeMs {@code timeMs} before any time correction, which must not change a UIDVALIDITY
 * @param renewsUidValidity whether each folder gets a new UIDVALIDITY; otherwise it skips UIDs and MODSEQs
 * @param catchUpEpoch the number of the coordinator's forced recoveries before it completed the catch-up after the gap, or
 *     {@link #PENDING_EPOCH}
 * @param precedingFilterVersion a version that the coordinator had accepted before the gap, zero, or {@link
 *     #PENDING_FILTER_VERSION}
 */
public record HistoryGap(
        long term,
        long lastIndex,
        long sharedPosition,
        long startPosition,
        long endPosition,
        long timeMs,
        long uidValidityTimeMs,
        boolean renewsUidValidity,
        long skippedUidCount,
        long skippedUidValidityCount,
        long catchUpEpoch,
        long precedingFilterVersion) {
    /** The logged part of a gap. {@code seed} decides the skips, except a {@code skippedUidValidityCount} above zero. */
    public record Parameters(
            long term,
            long lastIndex,
            long sharedPosition,
            boolean renewsUidValidity,
            long seed,
            long skippedUidValidityCount,
            long precedingFilterVersion) {}

    /** How much of the coordinator's lost requests the shard has received again since its last gap. Stored by name. */
    public enum CatchUpStage {
        COMPLETE,
        AWAITS_FILTER,
        AWAITS_UNDOS
    }

    static final long SKIPPED_MODSEQ_COUNT = 1L << 32;

    /** The clock was provably behind at the gap, so every filter that is accepted before the catch-up counts as earlier. */
    static final long PENDING_FILTER_VERSION = Long.MAX_VALUE;

    private static final long PENDING_EPOCH = Long.MAX_VALUE;
    private static final long MIN_SKIPPED_POSITION_COUNT = 1 << 30;
    private static final long MIN_SKIPPED_UID_COUNT = 1 << 20;
    public static final long MIN_SKIPPED_UID_VALIDITY_COUNT = 1 << 16;

    /** Any instant that all replicas share would do. A recent one uses fewer of the 2^32 values. */
    private static final Instant RENEWAL_ORIGIN = Instant.parse("2025-01-01T00:00:00Z");

    static HistoryGap create(ShardCounters counters, Parameters parameters) {
        // The algorithm of Random is specified, so every replica computes the same values.
        Random random = new Random(parameters.seed());
        return new HistoryGap(
                parameters.term(),
                parameters.lastIndex(),
                parameters.sharedPosition(),
                counters.position,
                advance(counters.position, chooseSkip(random, MIN_SKIPPED_POSITION_COUNT), MessageId.MAX_POSITION),
                counters.timeMs,
                counters.timeMs,
                parameters.renewsUidValidity(),
                chooseSkip(random, MIN_SKIPPED_UID_COUNT),
                parameters.skippedUidValidityCount() > 0
                        ? parameters.skippedUidValidityCount()
                        : chooseSkip(random, MIN_SKIPPED_UID_VALIDITY_COUNT),
                PENDING_EPOCH,
                parameters.precedingFilterVersion());
    }

    /**
     * Returns how many UIDVALIDITY values a renewal at {@code timeMs} skips after {@code gaps}. The count grows by one each
     * second, so a renewal exceeds an earlier one that was lost with its survivor. Returns zero if the clock is behind.
     */
    public static long countSkippedUidValidities(List<HistoryGap> gaps, long timeMs) {
        long lastRenewalMs = gaps.stream()
                .filter(HistoryGap::renewsUidValidity)
                .mapToLong(HistoryGap::uidValidityTimeMs)
                .reduce(RENEWAL_ORIGIN.toEpochMilli(), Math::max);
        return timeMs < lastRenewalMs
                ? 0
                : MIN_SKIPPED_UID_VALIDITY_COUNT + TimeUnit.MILLISECONDS.toSeconds(timeMs - lastRenewalMs);
    }

    /** Returns whether the coordinator is known, without any clock, to have accepted the filter {@code version} earlier. */
    public boolean followsFilter(long version) {
        return version > 0 && version <= precedingFilterVersion;
    }

    HistoryGap limitTime(long maxTimeMs) {
        return copyWith(Math.min(timeMs, maxTimeMs), catchUpEpoch, precedingFilterVersion);
    }

    HistoryGap withPrecedingFilterVersion(long version) {
        return copyWith(timeMs, catchUpEpoch, version);
    }

    /** A coordinator whose replica has missed recoveries has a lower count, although its new commands follow this gap. */
    HistoryGap completeCatchUp(long recoveryEpoch) {
        return copyWith(timeMs, Math.min(catchUpEpoch, recoveryEpoch), precedingFilterVersion);
    }

    public boolean awaitsCatchUp() {
        return catchUpEpoch == PENDING_EPOCH;
    }

    /**
     * Returns whether the coordinator was recovered between a command of {@code recoveryEpoch} and this gap's catch-up,
     * which may therefore have omitted that command. Unlike {@code timeMs}, this depends on no clock.
     */
    public boolean isCaughtUpAfter(long recoveryEpoch) {
        return !awaitsCatchUp() && catchUpEpoch > recoveryEpoch;
    }

    private HistoryGap copyWith(long newTimeMs, long newCatchUpEpoch, long newFilterVersion) {
        return new HistoryGap(
                term,
                lastIndex,
                sharedPosition,
                startPosition,
                endPosition,
                newTimeMs,
                uidValidityTimeMs,
                renewsUidValidity,
                skippedUidCount,
                skippedUidValidityCount,
                newCatchUpEpoch,
                newFilterVersion);
    }

    private static long chooseSkip(Random random, long minCount) {
        return minCount + random.nextInt(Math.toIntExact(minCount));
    }

    /** Skips at most an eighth of the remaining values, so that no number of gaps exhausts them. */
    private static long advance(long value, long skippedCount, long maxValue) {
        return value + Math.min(skippedCount, (maxValue - value) / 8);
    }

    long advanceUidNext(long uidNext) {
        return advance(uidNext, skippedUidCount, Folder.MAX_UID);
    }

    /** Returns a UIDVALIDITY above those that the lost entries can have allocated after {@code lastUidValidity}. */
    public long advanceUidValidity(long lastUidValidity) {
        long value = Math.max(lastUidValidity, TimeUnit.MILLISECONDS.toSeconds(uidValidityTimeMs));
        return advance(value, skippedUidValidityCount, Folder.MAX_UID);
    }

    static HistoryGap decode(Decoder in, FeatureLevel level) {
        return new HistoryGap(
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                in.readBoolean(),
                in.readVarint(),
                in.readVarint(),
                in.readVarint(),
                level.isAtLeast(FeatureLevel.RELEASE_0_4) ? in.readVarint() : 0);
    }

    void encode(Encoder out, FeatureLevel level) {
        out.putVarint(term)
                .putVarint(lastIndex)
                .putVarint(sharedPosition)
                .putVarint(startPosition)
                .putVarint(endPosition)
                .putVarint(timeMs)
                .putVarint(uidValidityTimeMs)
                .putBoolean(renewsUidValidity)
                .putVarint(skippedUidCount)
                .putVarint(skippedUidValidityCount)
                .putVarint(catchUpEpoch);
        if (level.isAtLeast(FeatureLevel.RELEASE_0_4)) {
            out.putVarint(precedingFilterVersion);
        }
    }
}
