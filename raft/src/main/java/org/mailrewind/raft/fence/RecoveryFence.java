package org.mailrewind.raft.fence;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/**
 * Restricts a replica that has just started, since it cannot know whether its disk went back in time.
 *
 * <p>A replica promises two things: to respect the terms it has seen, and to keep the entries it has acknowledged. Any
 * term in which it voted is known to that term's candidate, and any committed entry is in another voter's log. So once
 * every other voter has reported, their highest term and their most up-to-date log are floors that stand in for the
 * forgotten promises. Until then the replica acknowledges nothing and grants nothing. The fence lifts when the
 * replica's own log reaches the floor.
 *
 * <p>The other voter that held a committed entry may have discarded it because of damage. It then reports the position
 * that it discarded, which raises the log floor as its log would have.
 *
 * @param reports the latest report of each peer, all made after this replica started
 * @param floors null until every other voter has reported
 * @param majoritySuffices whether an operator has declared that no disk was restored from a copy
 */
public record RecoveryFence(
        NodeAddress self,
        Map<NodeAddress, ReplicaReport> reports,
        @Nullable Floors floors,
        boolean lifted,
        boolean majoritySuffices) {

    /** Upper bounds on the term in which the replica may have voted, and on the committed log it may have held. */
    public record Floors(long term, LogPosition lastEntry) {}

    public static RecoveryFence raise(NodeAddress self) {
        return new RecoveryFence(self, Map.of(), null, false, false);
    }

    /** Returns the fence after a peer's report. A later report can lower the log floor, but not the term floor. */
    public RecoveryFence withReport(NodeAddress peer, ReplicaReport report, ReplicaReport own) {
        if (lifted) {
            return this;
        }
        Map<NodeAddress, ReplicaReport> newReports = new HashMap<>(reports);
        newReports.put(peer, report);
        return new RecoveryFence(self, Map.copyOf(newReports), floors, false, majoritySuffices).withOwnState(own);
    }

    /** Returns the fence given the replica's current state. */
    public RecoveryFence withOwnState(ReplicaReport own) {
        if (lifted) {
            return this;
        }
        LogPosition lastEntry = findLogFloor(own);
        Floors newFloors = floors;
        if (lastEntry != null) {
            long term = reports.values().stream().mapToLong(ReplicaReport::term).reduce(own.term(), Math::max);
            newFloors = new Floors(floors == null ? term : floors.term(), lastEntry);
        }
        return newFloors != null && own.lastEntry().isAtLeast(newFloors.lastEntry())
                ? new RecoveryFence(self, Map.of(), newFloors, true, false)
                : new RecoveryFence(self, reports, newFloors, false, majoritySuffices);
    }

    private @Nullable LogPosition findLogFloor(ReplicaReport own) {
        List<NodeAddress> voters = findNewestVoters(own);
        Stream<ReplicaReport> voterReports = voters.stream().map(reports::get).filter(Objects::nonNull);
        if (majoritySuffices && isInIntactMajority(own)) {
            return voterReports
                    .filter(ReplicaReport::isIntact)
                    .map(ReplicaReport::lastEntry)
                    .reduce(LogPosition.EMPTY, LogPosition::max);
        }
        if (voters.isEmpty() || !listAwaitedVoters(own).isEmpty()) {
            return null;
        }
        return Stream.concat(
                        voterReports.map(ReplicaReport::lastEntry),
                        reports.values().stream().map(ReplicaReport::discardedEntry))
                .reduce(own.discardedEntry(), LogPosition::max);
    }

    /** Returns the voters of the newest configuration that have reported intact data, this replica included. */
    public List<NodeAddress> listIntactVoters(ReplicaReport own) {
        return findNewestVoters(own).stream()
                .filter(voter -> {
                    ReplicaReport report = voter.equals(self) ? own : reports.get(voter);
                    return report != null && report.isIntact();
                })
                .toList();
    }

    /** Returns whether the {@linkplain #listIntactVoters intact voters} are a majority that includes this replica. */
    public boolean isInIntactMajority(ReplicaReport own) {
        List<NodeAddress> intactVoters = listIntactVoters(own);
        return intactVoters.contains(self)
                && intactVoters.size() > findNewestVoters(own).size() / 2;
    }

    /**
     * Returns the fence that takes its floors from an intact majority and waits for no other voter, or this fence if
     * the replica is in no such majority. Among replicas that have forgotten nothing, Raft's own rules are safe.
     */
    public RecoveryFence acceptMajority(ReplicaReport own) {
        return lifted || !isInIntactMajority(own)
                ? this
                : new RecoveryFence(self, reports, floors, false, true).withOwnState(own);
    }

    /** Returns the fence lifted by an operator, who accepts that committed entries may be lost. */
    public RecoveryFence override() {
        return new RecoveryFence(self, Map.of(), new Floors(0, LogPosition.EMPTY), true, false);
    }

    /** Returns the other voters that have yet to report, according to the most up-to-date log known. */
    public List<NodeAddress> listAwaitedVoters(ReplicaReport own) {
        return findNewestVoters(own).stream()
                .filter(voter -> !lifted && !voter.equals(self) && !reports.containsKey(voter))
                .toList();
    }

    public List<NodeAddress> findNewestVoters(ReplicaReport own) {
        return Stream.concat(Stream.of(own), reports.values().stream())
                .filter(report -> !report.voters().isEmpty())
                .max(Comparator.comparing(ReplicaReport::lastEntry))
                .map(ReplicaReport::voters)
                .orElse(List.of());
    }

    public long getTermFloor() {
        return floors == null ? 0 : floors.term();
    }

    /** Returns whether the replica may acknowledge the entries and heartbeats of the leader of {@code term}. */
    public boolean allowsAcknowledgement(long term) {
        return floors != null && term >= floors.term();
    }

    /** Returns whether Raft's own rules may decide on a vote. */
    public boolean allowsVote(long term, LogPosition candidateLastEntry) {
        return floors != null && term > floors.term() && (lifted || candidateLastEntry.isAtLeast(floors.lastEntry()));
    }

    /** Returns whether the replica may campaign in {@code term}. */
    public boolean allowsCampaign(long term) {
        return lifted && term > getTermFloor();
    }
}
