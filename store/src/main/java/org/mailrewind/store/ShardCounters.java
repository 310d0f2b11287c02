package org.mailrewind.store;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The shard's scalar state: one row, written with every batch. */
public final class ShardCounters {
    /**
     * Starts the row while it describes part of an entry. Earlier releases, which would apply those commands again, read
     * it as a storage format that they must refuse.
     */
    private static final int PARTIAL_ENTRY_MARKER = 1000;

    /** Its number is the version of the storage format. */
    FeatureLevel featureLevel = FeatureLevel.RELEASE_0_1;

    long appliedIndex;
    /** How many commands of the entry after {@code appliedIndex} have been applied. */
    int partialCommandCount;

    long position;
    long timeMs;
    /** The time of the latest row of the time index. */
    long indexedTimeMs;

    long filterVersion;
    long horizonPosition;
    long horizonMs;
    /** Follows {@code timeMs}, but no faster than leaders observe monotonic time to pass. */
    long retentionClockMs;
    /** The uncompressed size of the history and of the emails without a message. */
    public long retainedBytes;

    long mailboxCount;
    boolean overBudget;
    /** No message without an {@link Arrival} arrived after this one. Stored from {@code RELEASE_0_2} on. */
    Arrival lastUntrackedArrival = Arrival.UNKNOWN;
    /** The shard's position when it reached {@code RELEASE_0_3}. Stored from that level on. */
    long lastPositionBelowLevel3;

    /** Likewise for feature level 4. */
    long lastPositionBelowLevel4;

    /** Likewise for feature level 5. */
    long lastPositionBelowLevel5;

    /** The position of the verb that follows the last change to an account or an alias, or 0. Stored from feature level 5 on. */
    long accountChangePosition;

    /** Stored from feature level 4 on. */
    long duplicateWindowMs = DuplicateRecord.DEFAULT_WINDOW_MS;

    /** The salt of the positions above {@code idSaltStartPosition}. Both are stored from {@code RELEASE_0_3} on. */
    int idSalt;

    long idSaltStartPosition;

    /** Oldest first, and immutable. This and the next field are stored only if there is a gap. */
    List<HistoryGap> gaps = List.of();

    HistoryGap.CatchUpStage catchUpStage = HistoryGap.CatchUpStage.COMPLETE;

    static ShardCounters decode(byte @Nullable [] value) {
        ShardCounters counters = new ShardCounters();
        if (value == null) {
            return counters;
        }
        Decoder in = new Decoder(value);
        long formatVersion = in.readVarint();
        if (formatVersion == PARTIAL_ENTRY_MARKER) {
            counters.partialCommandCount = in.readInt();
            formatVersion = in.readVarint();
        }
        if (formatVersion > FeatureLevel.LATEST.getNumber()) {
            throw new IllegalStateException(
                    "the shard has storage format " + formatVersion + ", but this release reads up to "
                            + FeatureLevel.LATEST.getNumber() + "; run the release that wrote it or a later one");
        }
        counters.featureLevel = FeatureLevel.fromNumber(formatVersion);
        counters.appliedIndex = in.readVarint();
        counters.position = in.readVarint();
        counters.timeMs = in.readVarint();
        counters.indexedTimeMs = in.readVarint();
        counters.filterVersion = in.readVarint();
        counters.horizonPosition = in.readVarint();
        counters.horizonMs = in.readVarint();
        counters.retentionClockMs = in.readVarint();
        counters.retainedBytes = in.readSigned();
        counters.mailboxCount = in.readVarint();
        counters.overBudget = in.readBoolean();
        if (in.hasRemaining()) {
            counters.lastUntrackedArrival = new Arrival(in.readVarint(), in.readVarint());
        }
        if (counters.featureLevel.isAtLeast(FeatureLevel.RELEASE_0_3)) {
            counters.lastPositionBelowLevel3 = in.readVarint();
            counters.idSalt = in.readInt();
            counters.idSaltStartPosition = in.readVarint();
        }
        if (counters.featureLevel.isAtLeast(FeatureLevel.RELEASE_0_4)) {
            counters.lastPositionBelowLevel4 = in.readVarint();
            counters.duplicateWindowMs = in.readVarint();
        }
        if (counters.featureLevel.isAtLeast(FeatureLevel.RELEASE_0_5)) {
            counters.lastPositionBelowLevel5 = in.readVarint();
            counters.accountChangePosition = in.readVarint();
        }
        if (in.hasRemaining()) {
            counters.catchUpStage = HistoryGap.CatchUpStage.valueOf(in.readString());
            counters.gaps = Stream.generate(() -> HistoryGap.decode(in, counters.featureLevel))
                    .limit(in.readInt())
                    .toList();
        }
        return counters;
    }

    byte[] encode() {
        Encoder out = new Encoder(80);
        if (partialCommandCount > 0) {
            out.putVarint(PARTIAL_ENTRY_MARKER).putVarint(partialCommandCount);
        }
        out.putVarint(featureLevel.getNumber())
                .putVarint(appliedIndex)
                .putVarint(position)
                .putVarint(timeMs)
                .putVarint(indexedTimeMs)
                .putVarint(filterVersion)
                .putVarint(horizonPosition)
                .putVarint(horizonMs)
                .putVarint(retentionClockMs)
                .putSigned(retainedBytes)
                .putVarint(mailboxCount)
                .putBoolean(overBudget);
        if (tracksArrivals()) {
            out.putVarint(lastUntrackedArrival.position()).putVarint(lastUntrackedArrival.timeMs());
        }
        if (featureLevel.isAtLeast(FeatureLevel.RELEASE_0_3)) {
            out.putVarint(lastPositionBelowLevel3).putVarint(idSalt).putVarint(idSaltStartPosition);
        }
        if (featureLevel.isAtLeast(FeatureLevel.RELEASE_0_4)) {
            out.putVarint(lastPositionBelowLevel4).putVarint(duplicateWindowMs);
        }
        if (featureLevel.isAtLeast(FeatureLevel.RELEASE_0_5)) {
            out.putVarint(lastPositionBelowLevel5).putVarint(accountChangePosition);
        }
        if (!gaps.isEmpty()) {
            out.putString(catchUpStage.name()).putVarint(gaps.size());
            gaps.forEach(gap -> gap.encode(out, featureLevel));
        }
        return out.build();
    }

    boolean tracksArrivals() {
        return featureLevel.isAtLeast(FeatureLevel.RELEASE_0_2);
    }
}
