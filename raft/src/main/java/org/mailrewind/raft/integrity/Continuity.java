package org.mailrewind.raft.integrity;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether a replica is {@linkplain RecoveryFence#continuous continuous} across its restarts. Thread-safe. */
public final class Continuity {
    private static final Logger LOG = LoggerFactory.getLogger(Continuity.class);
    /** The clock of a machine that was reverted with its memory is behind by the snapshot's age, until it is set. */
    private static final Duration MAX_CLOCK_LAG = Duration.ofMinutes(1);

    private final RuntimeRecord runtimeRecord;
    private final String groupId;
    private final Set<Long> usedIndexes = ConcurrentHashMap.newKeySet();
    private final Set<Long> usedTimesMs = ConcurrentHashMap.newKeySet();
    private boolean continuous;
    /** The replica would be continuous, but was stopped for so long that it may have run on another machine. */
    private boolean awaitsAllVoters;
    /** The highest time that a peer reported while the fence was raised. A process with another clock may have recorded it. */
    private volatile long earlierTimeMs;
    /** See {@link RuntimeRecord#findUnfencedTimeMs}. It is {@link Long#MAX_VALUE} unless the continuity is inherited. */
    private long inheritedTimeMs;

    public Continuity(RuntimeRecord runtimeRecord, String groupId) {
        this.runtimeRecord = runtimeRecord;
        this.groupId = groupId;
        OptionalLong unfencedTimeMs = runtimeRecord.findUnfencedTimeMs(groupId);
        this.awaitsAllVoters = unfencedTimeMs.isPresent() && runtimeRecord.isAfterLongStop(groupId);
        this.continuous = unfencedTimeMs.isPresent() && !awaitsAllVoters;
        this.inheritedTimeMs = unfencedTimeMs.orElse(Long.MAX_VALUE);
    }

    /**
     * Revokes the continuity that was inherited from an earlier process if a peer's {@code response} shows that the
     * runtime record of {@code self} may have been restored too. Returns whether it did.
     */
    public synchronized boolean revokeIfContradicted(NodeAddress self, ProbeResponse response) {
        long witnessedTimeMs = response.getStoredIndexes().getRecordedTimesMsOrDefault(self.toString(), 0);
        boolean isClockBehind = response.getTimeMs() - System.currentTimeMillis() > MAX_CLOCK_LAG.toMillis();
        earlierTimeMs = Math.max(earlierTimeMs, witnessedTimeMs);
        if (!(continuous || awaitsAllVoters)
                || inheritedTimeMs == Long.MAX_VALUE
                || (witnessedTimeMs <= inheritedTimeMs && !isClockBehind)) {
            return false;
        }
        LOG.warn(
                "Group {} waits for every voter: a peer has seen a later time than this machine's memory or clock shows",
                groupId);
        try {
            recordLoss();
        } catch (IOException e) {
            LOG.warn("Cannot update the runtime record of group {}", groupId, e);
        }
        return true;
    }

    /**
     * Returns whether a peer has seen this running process in a state that it has never had. Each piece of evidence
     * counts once, since the peer repeats it until a leader updates it. Does not block.
     *
     * @param lastEntry the end of the replica's complete log, read after {@code witnessed} has arrived
     */
    public boolean provesRevert(WitnessedState witnessed, LogPosition lastEntry) {
        boolean lacksEntries = witnessed.getStoredIndex() > lastEntry.index()
                && !Epochs.isGapBetween(witnessed.getTerm(), lastEntry.term());
        long timeMs = witnessed.getRecordedTimeMs();
        boolean isNewIndex = lacksEntries && usedIndexes.add(witnessed.getStoredIndex());
        boolean isNewTime = timeMs > earlierTimeMs && runtimeRecord.isUnrecordedTime(timeMs) && usedTimesMs.add(timeMs);
        return isNewIndex || isNewTime;
    }

    /** Call it once every voter has answered without contradicting the record. Returns whether the replica has become continuous. */
    public synchronized boolean confirmAfterLongStop() {
        boolean isConfirmed = awaitsAllVoters;
        continuous |= isConfirmed;
        awaitsAllVoters = false;
        return isConfirmed;
    }

    public synchronized boolean isContinuous() {
        return continuous;
    }

    /** Notes that the replica's durable log and term have reached its fence's floors, unless it has left service. */
    public synchronized void recordLiftedFence(BooleanSupplier inService) {
        if (inService.getAsBoolean()) {
            continuous = true;
            awaitsAllVoters = false;
            inheritedTimeMs = Long.MAX_VALUE;
            runtimeRecord.markUnfenced(groupId);
        }
    }

    /** Precedes the discard of entries up to a known position, which only this process can be sure to remember. */
    public synchronized void recordDiscard() throws IOException {
        runtimeRecord.clearUnfenced(groupId);
    }

    /** Notes that the replica has lost entries, or is about to, without knowing which. */
    public synchronized void recordLoss() throws IOException {
        continuous = false;
        awaitsAllVoters = false;
        runtimeRecord.clearUnfenced(groupId);
    }
}
