package org.mailrewind.raft.fence;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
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
 * that it discarded, which raises the log floor as its log would have. So does a command that any replica has applied.
 *
 * <p>The argument needs the newest configuration, to which a chain of reports leads only if at most one replica has
 * forgotten its log. But a replica that moves away is deleted, and is empty if it moves back. So the report of an
 * incomplete voter counts only together with those of its {@linkplain ReplicaReport#hosts hosts}. A sole voter has no
 * chain to follow, and needs the reports of its own hosts.
 *
 * <p>A continuous replica needs no such argument. It waits only for an unfenced majority, so that replicas which a
 * forced recovery has abandoned do not return to service by restarting together. Its log floor omits the entries of
 * incomplete voters, which may be uncommitted and in no other log.
 *
 * <p>If all other voters are unfenced, their logs hold every committed entry. The replica's own discarded entries are then
 * no part of its floor, so it can vote although they were never committed.
 *
 * @param reports the latest report of each peer, all made after this replica started
 * @param floors null until every other voter has reported
 * @param majoritySuffices whether an operator has declared that no disk was restored from a copy
 * @param continuous whether the replica is known to have forgotten nothing since its fence was last lifted, except
 *     entries up to its {@linkplain ReplicaReport#discardedEntry discarded one}
 */
public record RecoveryFence(
        NodeAddress self,
        Map<NodeAddress, ReplicaReport> reports,
        @Nullable Floors floors,
        boolean lifted,
        boolean majoritySuffices,
        boolean continuous) {

    /** Of this many hosts, one may have lost data and one may be silent, and another still knows the configuration. */
    private static final int MIN_HOST_COUNT_WITH_SILENT_HOST = 3;

    /** Upper bounds on the term in which the replica may have voted, and on the committed log it may have held. */
    public record Floors(long term, LogPosition lastEntry) {}

    public static RecoveryFence raise(NodeAddress self) {
        return raise(self, false);
    }

    public static RecoveryFence raise(NodeAddress self, boolean continuous) {
        return new RecoveryFence(self, Map.of(), null, false, false, continuous);
    }

    /** Returns the fence after a peer's report. A later report can lower the log floor, but not the term floor. */
    public RecoveryFence withReport(NodeAddress peer, ReplicaReport report, ReplicaReport own) {
        if (lifted) {
            return this;
        }
        Map<NodeAddress, ReplicaReport> newReports = new HashMap<>(reports);
        newReports.put(peer, report);
        return new RecoveryFence(self, Map.copyOf(newReports), floors, false, majoritySuffices, continuous)
                .withOwnState(own);
    }

    /** Returns the raised fence of a replica that has turned out not to be continuous. Its floors may be too low. */
    public RecoveryFence withoutContinuity() {
        return new RecoveryFence(self, reports, null, false, majoritySuffices, false);
    }

    /** Returns the raised fence of a replica that has turned out to be continuous. */
    public RecoveryFence withContinuity() {
        return new RecoveryFence(self, reports, floors, false, majoritySuffices, true);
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
                ? new RecoveryFence(self, Map.of(), newFloors, true, false, continuous)
                : new RecoveryFence(self, reports, newFloors, false, majoritySuffices, continuous);
    }

    private @Nullable LogPosition findLogFloor(ReplicaReport own) {
        List<NodeAddress> voters = findNewestVoters(own);
        Stream<ReplicaReport> voterReports = voters.stream().map(reports::get).filter(Objects::nonNull);
        LogPosition committedEntry = findCommittedEntry(own);
        boolean allReported = !voters.isEmpty()
                && listAwaitedVoters(own).isEmpty()
                && listEmptiedQuorum(own).isEmpty();
        boolean isContinuitySufficient =
                allReported ? continuous && !isProvenRestored(self, own) : continuesUnfencedMajority(own);
        if (allReported && areOtherVotersUnfenced(voters, own)) {
            return voterReports.map(ReplicaReport::lastEntry).reduce(committedEntry, LogPosition::max);
        }
        if ((majoritySuffices && isInIntactMajority(own)) || isContinuitySufficient) {
            return voterReports
                    .filter(ReplicaReport::isIntact)
                    .map(ReplicaReport::lastEntry)
                    .reduce(own.discardedEntry().max(committedEntry), LogPosition::max);
        }
        if (!allReported) {
            return null;
        }
        return Stream.concat(
                        voterReports.map(ReplicaReport::lastEntry),
                        reports.values().stream().map(ReplicaReport::discardedEntry))
                .reduce(own.discardedEntry().max(committedEntry), LogPosition::max);
    }

    private boolean areOtherVotersUnfenced(List<NodeAddress> voters, ReplicaReport own) {
        List<NodeAddress> otherVoters =
                voters.stream().filter(voter -> !voter.equals(self)).toList();
        return !otherVoters.isEmpty()
                && filterByReport(otherVoters, own, ReplicaReport::isUnfencedAndIntact)
                        .equals(otherVoters);
    }

    /** Returns whether this replica is continuous, and a majority together with one or more unfenced voters. */
    private boolean continuesUnfencedMajority(ReplicaReport own) {
        if (!isContinuousWithoutGap(own)) {
            return false;
        }
        List<NodeAddress> voters = findNewestVoters(own);
        int unfencedCount =
                filterByReport(voters, own, ReplicaReport::isUnfencedAndIntact).size();
        return unfencedCount > 0 && unfencedCount + (voters.contains(self) ? 1 : 0) > voters.size() / 2;
    }

    /** After a resumption, the leader's report may show that this replica holds entries which the group has lost. */
    private boolean isContinuousWithoutGap(ReplicaReport own) {
        return continuous
                && !isProvenRestored(self, own)
                && reports.values().stream()
                        .noneMatch(
                                report -> report.term() > own.term() && Epochs.isGapBetween(own.term(), report.term()));
    }

    /** Returns whether the log of {@code node}, which knows of no loss, ends before an index that it has once synced. */
    public boolean isProvenRestored(NodeAddress node, ReplicaReport own) {
        ReplicaReport report = findReport(node, own);
        return report != null
                && !report.unfenced()
                && !report.incomplete()
                && streamReports(own)
                        .anyMatch(witness -> witness.storedIndexes().getOrDefault(node, 0L)
                                > report.lastEntry().index());
    }

    private @Nullable ReplicaReport findReport(NodeAddress node, ReplicaReport own) {
        return node.equals(self) ? own : reports.get(node);
    }

    private Stream<ReplicaReport> streamReports(ReplicaReport own) {
        return Stream.concat(Stream.of(own), reports.values().stream());
    }

    private List<NodeAddress> filterByReport(
            List<NodeAddress> nodes, ReplicaReport own, Predicate<ReplicaReport> condition) {
        return nodes.stream()
                .filter(node -> {
                    ReplicaReport report = findReport(node, own);
                    return report != null && condition.test(report);
                })
                .toList();
    }

    /** Returns a lower bound on the latest committed entry. A state without any record of its term still has its index. */
    public LogPosition findCommittedEntry(ReplicaReport own) {
        List<LogPosition> entries =
                streamReports(own).map(ReplicaReport::committedEntry).toList();
        LogPosition latest = Collections.max(entries);
        return entries.stream()
                .filter(entry -> entry.term() == 0)
                .map(entry -> new LogPosition(latest.term(), entry.index()))
                .reduce(latest, LogPosition::max);
    }

    /**
     * Returns the voters that have started empty or restored in a group with commands, if there are two or more. They
     * may have committed entries that no remaining log holds.
     */
    public List<NodeAddress> listEmptiedQuorum(ReplicaReport own) {
        List<NodeAddress> voters = findNewestVoters(own);
        List<NodeAddress> startedEmpty = filterByReport(voters, own, ReplicaReport::startedEmpty);
        List<NodeAddress> emptied = voters.stream()
                .filter(voter -> startedEmpty.contains(voter) || isProvenRestored(voter, own))
                .toList();
        return emptied.size() > 1 && findCommittedEntry(own).index() > 0 ? emptied : List.of();
    }

    /** Returns the voters of the newest configuration that have reported intact data, this replica included. */
    public List<NodeAddress> listIntactVoters(ReplicaReport own) {
        return filterByReport(findNewestVoters(own), own, ReplicaReport::isIntact).stream()
                .filter(voter -> !isProvenRestored(voter, own))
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
                : new RecoveryFence(self, reports, floors, false, true, continuous).withOwnState(own);
    }

    /** Returns the fence lifted by an operator, who accepts that committed entries may be lost. */
    public RecoveryFence override() {
        return new RecoveryFence(self, Map.of(), new Floors(0, LogPosition.EMPTY), true, false, false);
    }

    /** Returns the voters of the most up-to-date log known, and the possible voters, that have yet to report. */
    public List<NodeAddress> listAwaitedVoters(ReplicaReport own) {
        if (lifted) {
            return List.of();
        }
        List<NodeAddress> voters = findNewestVoters(own);
        List<NodeAddress> required = voters.equals(List.of(self)) ? own.hosts() : voters;
        Set<NodeAddress> awaited = new LinkedHashSet<>(listUnreported(required));
        if (!filterByReport(required, own, ReplicaReport::incomplete).isEmpty()) {
            streamReports(own).filter(ReplicaReport::incomplete).forEach(report -> {
                List<NodeAddress> silentHosts = listUnreported(report.hosts());
                if (silentHosts.size() > 1 || report.hosts().size() < MIN_HOST_COUNT_WITH_SILENT_HOST) {
                    awaited.addAll(silentHosts);
                }
            });
        }
        return List.copyOf(awaited);
    }

    private List<NodeAddress> listUnreported(List<NodeAddress> nodes) {
        return nodes.stream()
                .filter(node -> !node.equals(self) && !reports.containsKey(node))
                .toList();
    }

    public List<NodeAddress> findNewestVoters(ReplicaReport own) {
        return streamReports(own)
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
