package org.mailrewind.raft.fence;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.rpc.NodeAddress;

/**
 * An abstract three-replica Raft whose disks can go back in time, guarded by the production {@link RecoveryFence}.
 *
 * <p>Each message exchange is one atomic step, but its result stays in the receiver's memory (votes, match indexes,
 * reports) for any number of steps, which covers delayed responses. Replica 2 is the one that can be demoted.
 *
 * @param maxRestartCount bounds restarts and damage together
 * @param continuity whether a replica that has been unfenced stays continuous after a discard, and after a restart from
 *     its current disk
 */
record RaftModel(Scenario scenario, Rule rule, int maxTerm, int maxRestartCount, boolean continuity) {
    RaftModel(Scenario scenario, Rule rule, int maxTerm, int maxRestartCount) {
        this(scenario, rule, maxTerm, maxRestartCount, false);
    }

    enum Scenario {
        /** A fixed configuration, and restarts from a current, old or empty disk. */
        RESTORED_DISK,
        /** A demotion, damage to either remaining voter, and restarts of the one whose disk may be emptied. */
        DAMAGE_AND_DEMOTION,
        /** A demotion, restarts from a current or empty disk, and an operator who resumes from a majority. */
        RESUMED_MAJORITY,
        /** One replica's log loses entries that its state has applied, without a trace, and another disk is emptied. */
        CUT_LOG,
        /** All restart. One log is cut at damage, which leaves its last position, and another disk may be emptied. */
        DAMAGED_LOG,
        /** As {@link #DAMAGED_LOG}, but with a demotion, damage that ends the service, and an old disk as further options. */
        DAMAGE_AT_RESTART
    }

    /** The production rule, and weakened ones that must fail. */
    enum Rule {
        COMPLETE,
        NO_FENCE,
        ONE_REPORT_SUFFICES,
        NO_LOG_FLOOR,
        NO_TERM_FLOOR,
        DISCARD_FOR_ANY_PEER,
        NO_DISCARDED_POSITION,
        NO_COMMITTED_POSITION,
        ANY_DISK_IS_CONTINUOUS,
        ANY_PEER_IS_UNFENCED,
        ANY_QUORUM_SIZE_PROVES
    }

    private static final List<NodeAddress> VOTERS = IntStream.rangeClosed(1, 3)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();
    private static final int NOBODY = -1;
    private static final Disk EMPTY_DISK = new Disk(0, NOBODY, List.of(), LogPosition.EMPTY, LogPosition.EMPTY);
    /** The replicas are symmetric, so letting only this one lose data covers every single-disk failure. */
    private static final int UNRELIABLE = 0;

    private static final int CUTTABLE = 1;
    private static final int DEMOTABLE = 2;

    record Entry(int term, boolean demotion) {}

    record Disk(int term, int vote, List<Entry> log, LogPosition discardedEntry, LogPosition committedEntry) {
        LogPosition getLastEntry() {
            return log.isEmpty()
                    ? LogPosition.EMPTY
                    : new LogPosition(log.getLast().term(), log.size());
        }

        /** Returns 1 in the joint configuration of the demotion, and 2 in its final one. */
        long countDemotionEntries() {
            return log.stream().filter(Entry::demotion).count();
        }

        List<NodeAddress> listVoters() {
            return countDemotionEntries() == 2 ? VOTERS.subList(0, DEMOTABLE) : VOTERS;
        }

        boolean isQuorum(int id, int otherId) {
            return countDemotionEntries() == 0 || (id != DEMOTABLE && otherId != DEMOTABLE);
        }

        Disk enterTerm(int newTerm) {
            return newTerm > term ? withVote(newTerm, NOBODY) : this;
        }

        Disk withVote(int newTerm, int newVote) {
            return new Disk(newTerm, newVote, log, discardedEntry, committedEntry);
        }

        Disk withLog(List<Entry> newLog) {
            return new Disk(term, vote, newLog, discardedEntry, committedEntry);
        }

        Disk withDiscardedEntry(LogPosition entry) {
            return new Disk(term, vote, log, entry, committedEntry);
        }

        Disk cutLog(int length) {
            return withLog(List.copyOf(log.subList(0, length)))
                    .withDiscardedEntry(getLastEntry().max(discardedEntry));
        }

        Disk applyLog() {
            return new Disk(term, vote, log, discardedEntry, getLastEntry().max(committedEntry));
        }

        Disk appendEntry(boolean demotion) {
            return withLog(Stream.concat(log.stream(), Stream.of(new Entry(term, demotion)))
                    .toList());
        }
    }

    enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER,
        /** Out of service: it answers only probes. */
        DAMAGED
    }

    record Replica(Disk disk, Role role, RecoveryFence fence) {}

    /** With three replicas, the first vote elects and the first acknowledgement commits, so no tally is kept. */
    record State(
            List<Replica> replicas,
            Set<Response> responses,
            Disk backup,
            int restartCount,
            Set<Integer> termsWithLeader,
            List<Entry> committed,
            int commitTerm,
            String violation) {

        Replica get(int id) {
            return replicas.get(id);
        }
    }

    /** A granted vote or an acknowledged log that is on its way to the candidate or leader {@code receiver}. */
    record Response(int receiver, Role role) {}

    private static final class Step {
        final List<Replica> replicas;
        final Set<Response> responses;
        final Set<Integer> termsWithLeader;
        Disk backup;
        int restartCount;
        List<Entry> committed;
        int commitTerm;
        String violation = "";

        Step(State state) {
            replicas = new ArrayList<>(state.replicas());
            responses = new HashSet<>(state.responses());
            termsWithLeader = new HashSet<>(state.termsWithLeader());
            backup = state.backup();
            restartCount = state.restartCount();
            committed = state.committed();
            commitTerm = state.commitTerm();
        }

        Step set(int id, Disk disk, Role role, RecoveryFence fence) {
            if (role != replicas.get(id).role()
                    || disk.term() != replicas.get(id).disk().term()) {
                responses.removeIf(response -> response.receiver() == id);
            }
            RecoveryFence next = fence.withOwnState(createReport(disk));
            replicas.set(
                    id, new Replica(next.lifted() ? disk.withDiscardedEntry(LogPosition.EMPTY) : disk, role, next));
            return this;
        }

        State finish() {
            return new State(
                    List.copyOf(replicas),
                    Set.copyOf(responses),
                    backup,
                    restartCount,
                    Set.copyOf(termsWithLeader),
                    committed,
                    commitTerm,
                    violation);
        }
    }

    private static ReplicaReport createReport(Disk disk) {
        boolean rolledBack = disk.discardedEntry().index() > 0;
        return new ReplicaReport(
                disk.term(),
                disk.getLastEntry(),
                rolledBack && disk.log().isEmpty() ? List.of() : disk.listVoters(),
                rolledBack,
                disk.discardedEntry(),
                disk.committedEntry(),
                false,
                List.of());
    }

    State createInitialState() {
        List<Replica> replicas = VOTERS.stream()
                .map(address -> new Replica(
                        EMPTY_DISK, Role.FOLLOWER, RecoveryFence.raise(address).override()))
                .toList();
        return new State(replicas, Set.of(), EMPTY_DISK, 0, Set.of(), List.of(), 0, "");
    }

    /** Returns whether one leader has committed its log, and every replica has that log and term and no fence. */
    static boolean isRecovered(State state) {
        return state.replicas().stream()
                .filter(leader -> leader.role() == Role.LEADER)
                .anyMatch(leader -> state.replicas().stream()
                        .allMatch(replica -> replica.fence().lifted()
                                && replica.disk().term() == leader.disk().term()
                                && replica.disk().log().equals(state.committed())));
    }

    List<State> listSuccessors(State state) {
        List<State> successors = new ArrayList<>();
        for (int id = 0; id < VOTERS.size(); id++) {
            if (state.get(id).role() == Role.DAMAGED) {
                discardData(state, id, successors);
                continue;
            }
            if (scenario == Scenario.CUT_LOG && id == CUTTABLE) {
                cutAppliedLog(state, id, successors);
            }
            if ((scenario == Scenario.DAMAGED_LOG || scenario == Scenario.DAMAGE_AT_RESTART) && id == CUTTABLE) {
                cutDamagedLog(state, id, successors);
            }
            if (scenario == Scenario.DAMAGE_AND_DEMOTION
                    || scenario == Scenario.RESUMED_MAJORITY
                    || scenario == Scenario.DAMAGE_AT_RESTART) {
                demoteVoter(state, id, successors);
            }
            if (scenario == Scenario.DAMAGE_AND_DEMOTION && id != DEMOTABLE) {
                damageData(state, id, successors);
            }
            if (scenario == Scenario.RESUMED_MAJORITY) {
                resumeFromMajority(state, id, successors);
            }
            campaign(state, id, successors);
            receiveResponse(state, id, successors);
            if (scenario == Scenario.RESTORED_DISK || scenario == Scenario.RESUMED_MAJORITY || id == UNRELIABLE) {
                restart(state, id, successors);
            }
            for (int peer = 0; peer < VOTERS.size(); peer++) {
                if (peer != id) {
                    probe(state, id, peer, successors);
                }
                if (peer != id && state.get(peer).role() != Role.DAMAGED) {
                    requestVote(state, id, peer, successors);
                    replicate(state, id, peer, successors);
                }
            }
        }
        if (scenario == Scenario.RESTORED_DISK || scenario == Scenario.DAMAGE_AT_RESTART) {
            copyDisk(state, successors);
        }
        return successors;
    }

    /** A leader changes the configuration only after it has committed an entry of its term. */
    private static void demoteVoter(State state, int id, List<State> successors) {
        Replica leader = state.get(id);
        if (id != DEMOTABLE
                && leader.role() == Role.LEADER
                && leader.disk().countDemotionEntries() < 2
                && state.committed().equals(leader.disk().log())) {
            Step step = new Step(state).set(id, leader.disk().appendEntry(true), Role.LEADER, leader.fence());
            step.responses.remove(new Response(id, Role.LEADER));
            successors.add(step.finish());
        }
    }

    /** Applies a log that is committed as a whole, and restarts with any shorter part of it. */
    private void cutAppliedLog(State state, int id, List<State> successors) {
        Disk disk = state.get(id).disk();
        if (state.restartCount() >= maxRestartCount || !isPrefix(disk.log(), state.committed())) {
            return;
        }
        Disk applied = rule == Rule.NO_COMMITTED_POSITION ? disk : disk.applyLog();
        for (int length = 0; length < disk.log().size(); length++) {
            Disk cut = applied.withLog(List.copyOf(disk.log().subList(0, length)));
            Step step = new Step(state).set(id, cut, Role.FOLLOWER, RecoveryFence.raise(VOTERS.get(id)));
            step.restartCount++;
            successors.add(step.finish());
        }
    }

    private void cutDamagedLog(State state, int id, List<State> successors) {
        Disk disk = state.get(id).disk();
        for (int length = 0; length < disk.log().size() && state.restartCount() < maxRestartCount; length++) {
            Disk cut = disk.cutLog(length);
            Replica intact = state.get(DEMOTABLE);
            Step step = new Step(state)
                    .set(id, cut, Role.FOLLOWER, RecoveryFence.raise(VOTERS.get(id)))
                    .set(DEMOTABLE, intact.disk(), Role.FOLLOWER, raiseFence(intact));
            restart(step.finish(), UNRELIABLE, successors);
            if (scenario == Scenario.DAMAGE_AT_RESTART && length == 0) {
                restart(
                        step.set(id, disk, Role.DAMAGED, RecoveryFence.raise(VOTERS.get(id)))
                                .finish(),
                        UNRELIABLE,
                        successors);
            }
        }
    }

    private RecoveryFence raiseFence(Replica replica) {
        RecoveryFence fence = replica.fence();
        boolean reachedFloors = fence.lifted() && replica.disk().term() >= fence.getTermFloor();
        return RecoveryFence.raise(fence.self(), continuity && (fence.continuous() || reachedFloors));
    }

    private void damageData(State state, int id, List<State> successors) {
        Replica replica = state.get(id);
        if (state.restartCount() < maxRestartCount && !replica.disk().log().isEmpty()) {
            Step step = new Step(state).set(id, replica.disk(), Role.DAMAGED, raiseFence(replica));
            step.restartCount++;
            successors.add(step.finish());
        }
    }

    private void discardData(State state, int id, List<State> successors) {
        Disk disk = state.get(id).disk();
        List<Integer> peerIds = List.of((id + 1) % 3, (id + 2) % 3);
        LogPosition required = rule == Rule.DISCARD_FOR_ANY_PEER ? new LogPosition(1, 1) : disk.getLastEntry();
        if (peerIds.stream()
                .filter(peer -> state.get(peer).disk().listVoters().contains(VOTERS.get(peer)))
                .noneMatch(peer -> isProof(createPeerReport(state.get(peer)), VOTERS.get(peer), required))) {
            return;
        }
        LogPosition discarded = rule == Rule.NO_DISCARDED_POSITION
                ? LogPosition.EMPTY
                : disk.getLastEntry().max(disk.discardedEntry());
        Step step = new Step(state)
                .set(
                        id,
                        disk.withLog(List.of()).withDiscardedEntry(discarded),
                        Role.FOLLOWER,
                        state.get(id).fence());
        if (isPrefix(state.committed(), disk.log())
                && peerIds.stream()
                        .map(state::get)
                        .noneMatch(
                                peer -> isPrefix(state.committed(), peer.disk().log()))) {
            step.violation = "the last copy of a committed entry is discarded";
        }
        successors.add(step.finish());
    }

    private boolean isProof(ReplicaReport report, NodeAddress peer, LogPosition requiredEntry) {
        return report.lastEntry().isAtLeast(requiredEntry)
                || (rule == Rule.ANY_QUORUM_SIZE_PROVES
                        ? report.isUnfencedAndIntact()
                        : report.holdsAllCommittedEntries(peer));
    }

    private static void resumeFromMajority(State state, int id, List<State> successors) {
        Replica replica = state.get(id);
        if (!replica.fence().lifted()) {
            successors.add(new Step(state)
                    .set(
                            id,
                            replica.disk(),
                            replica.role(),
                            replica.fence().acceptMajority(createReport(replica.disk())))
                    .finish());
        }
    }

    private void campaign(State state, int id, List<State> successors) {
        Replica replica = state.get(id);
        int term = (int) Math.max(replica.disk().term(), replica.fence().getTermFloor()) + 1;
        if (term <= maxTerm
                && replica.disk().listVoters().contains(VOTERS.get(id))
                && replica.role() != Role.LEADER
                && replica.fence().allowsCampaign(term)) {
            Disk disk = replica.disk().withVote(term, id);
            successors.add(new Step(state)
                    .set(id, disk, Role.CANDIDATE, replica.fence())
                    .finish());
        }
    }

    private void requestVote(State state, int id, int voterId, List<State> successors) {
        Disk candidate = state.get(id).disk();
        Replica voter = state.get(voterId);
        if (state.get(id).role() != Role.CANDIDATE
                || voter.disk().term() > candidate.term()
                || !voter.fence().allowsVote(candidate.term(), candidate.getLastEntry())) {
            return;
        }
        Step step = new Step(state);
        Disk disk = voter.disk().enterTerm(candidate.term());
        if (disk.vote() == NOBODY && candidate.getLastEntry().isAtLeast(disk.getLastEntry())) {
            disk = disk.withVote(disk.term(), id);
            if (candidate.isQuorum(id, voterId)) {
                step.responses.add(new Response(id, Role.CANDIDATE));
            }
        }
        Role role = disk.term() > voter.disk().term() ? Role.FOLLOWER : voter.role();
        successors.add(step.set(voterId, disk, role, voter.fence()).finish());
    }

    private void replicate(State state, int id, int followerId, List<State> successors) {
        Disk leader = state.get(id).disk();
        Replica follower = state.get(followerId);
        if (state.get(id).role() == Role.LEADER
                && follower.disk().term() <= leader.term()
                && follower.fence().allowsAcknowledgement(leader.term())) {
            Disk disk = follower.disk().enterTerm(leader.term()).withLog(leader.log());
            Step step = new Step(state).set(followerId, disk, Role.FOLLOWER, follower.fence());
            if (leader.isQuorum(id, followerId)) {
                step.responses.add(new Response(id, Role.LEADER));
            }
            successors.add(step.finish());
        }
    }

    private void receiveResponse(State state, int id, List<State> successors) {
        Replica replica = state.get(id);
        Disk disk = replica.disk();
        if (!state.responses().contains(new Response(id, replica.role()))) {
            return;
        }
        Step step = new Step(state);
        if (replica.role() == Role.CANDIDATE) {
            Disk elected = disk.appendEntry(false);
            step.set(id, elected, Role.LEADER, replica.fence());
            if (!step.termsWithLeader.add(disk.term())) {
                step.violation = "two leaders in one term";
            } else if (disk.term() > state.commitTerm() && !isPrefix(state.committed(), elected.log())) {
                step.violation = "a leader lacks a committed entry";
            }
        } else if (isPrefix(state.committed(), disk.log())) {
            step.committed = disk.log();
            step.commitTerm = disk.term();
        } else if (!isPrefix(disk.log(), state.committed())) {
            step.violation = "two different entries committed at one index";
        }
        successors.add(step.finish());
    }

    private static boolean isPrefix(List<Entry> prefix, List<Entry> log) {
        return prefix.size() <= log.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    private void restart(State state, int id, List<State> successors) {
        if (state.restartCount() >= maxRestartCount) {
            return;
        }
        Disk current = state.get(id).disk();
        for (Disk disk : id == UNRELIABLE ? List.of(current, state.backup(), EMPTY_DISK) : List.of(current)) {
            RecoveryFence fence = disk.equals(current) || rule == Rule.ANY_DISK_IS_CONTINUOUS
                    ? raiseFence(state.get(id))
                    : RecoveryFence.raise(VOTERS.get(id));
            Step step = new Step(state).set(id, disk, Role.FOLLOWER, rule == Rule.NO_FENCE ? fence.override() : fence);
            step.restartCount++;
            if (step.restartCount == maxRestartCount) {
                step.backup = EMPTY_DISK;
            }
            successors.add(step.finish());
        }
    }

    private void copyDisk(State state, List<State> successors) {
        if (state.restartCount() < maxRestartCount) {
            Step step = new Step(state);
            step.backup = state.get(UNRELIABLE).disk();
            successors.add(step.finish());
        }
    }

    private ReplicaReport createPeerReport(Replica peer) {
        ReplicaReport reported =
                createReport(peer.role() == Role.DAMAGED ? peer.disk().cutLog(0) : peer.disk());
        return new ReplicaReport(
                rule == Rule.NO_TERM_FLOOR ? 0 : reported.term(),
                rule == Rule.NO_LOG_FLOOR ? LogPosition.EMPTY : reported.lastEntry(),
                reported.voters(),
                reported.incomplete(),
                reported.discardedEntry(),
                reported.committedEntry(),
                reported.startedEmpty(),
                reported.hosts(),
                continuity && (peer.fence().lifted() || rule == Rule.ANY_PEER_IS_UNFENCED),
                Map.of());
    }

    private void probe(State state, int id, int peer, List<State> successors) {
        Replica replica = state.get(id);
        if (replica.fence().lifted()) {
            return;
        }
        ReplicaReport report = createPeerReport(state.get(peer));
        RecoveryFence fence = replica.fence().withReport(VOTERS.get(peer), report, createReport(replica.disk()));
        if (rule == Rule.ONE_REPORT_SUFFICES) {
            int thirdId = 3 - id - peer;
            fence = fence.withReport(VOTERS.get(thirdId), report, createReport(replica.disk()));
        }
        successors.add(
                new Step(state).set(id, replica.disk(), replica.role(), fence).finish());
    }
}
