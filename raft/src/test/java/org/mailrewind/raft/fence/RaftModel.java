package org.mailrewind.raft.fence;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.rpc.NodeAddress;

/**
 * An abstract three-replica Raft whose disks can go back in time, guarded by the production {@link RecoveryFence}.
 *
 * <p>Each message exchange is one atomic step, but its result stays in the receiver's memory (votes, match indexes,
 * reports) for any number of steps, which covers delayed responses. An entry is represented by its term.
 */
record RaftModel(Rule rule, int maxTerm, int maxRestartCount) {
    /** The production rule, and weakened ones that must fail. */
    enum Rule {
        COMPLETE,
        NO_FENCE,
        ONE_REPORT_SUFFICES,
        NO_LOG_FLOOR,
        NO_TERM_FLOOR
    }

    private static final List<NodeAddress> VOTERS = IntStream.rangeClosed(1, 3)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();
    private static final int NOBODY = -1;
    private static final Disk EMPTY_DISK = new Disk(0, NOBODY, List.of());
    /** The replicas are symmetric, so letting only this one lose data covers every single-disk failure. */
    private static final int UNRELIABLE = 0;

    record Disk(int term, int vote, List<Integer> log) {
        LogPosition getLastEntry() {
            return log.isEmpty() ? LogPosition.EMPTY : new LogPosition(log.getLast(), log.size());
        }

        Disk enterTerm(int newTerm) {
            return newTerm > term ? new Disk(newTerm, NOBODY, log) : this;
        }
    }

    enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    record Replica(Disk disk, Role role, RecoveryFence fence) {}

    /** With three replicas, the first vote elects and the first acknowledgement commits, so no tally is kept. */
    record State(
            List<Replica> replicas,
            Set<Response> responses,
            Disk backup,
            int restartCount,
            Set<Integer> termsWithLeader,
            List<Integer> committed,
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
        List<Integer> committed;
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
            replicas.set(id, new Replica(disk, role, fence.withOwnState(createReport(disk))));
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
        return new ReplicaReport(disk.term(), disk.getLastEntry(), VOTERS);
    }

    State createInitialState() {
        List<Replica> replicas = VOTERS.stream()
                .map(address -> new Replica(
                        EMPTY_DISK, Role.FOLLOWER, RecoveryFence.raise(address).override()))
                .toList();
        return new State(replicas, Set.of(), EMPTY_DISK, 0, Set.of(), List.of(), 0, "");
    }

    List<State> listSuccessors(State state) {
        List<State> successors = new ArrayList<>();
        for (int id = 0; id < VOTERS.size(); id++) {
            campaign(state, id, successors);
            receiveResponse(state, id, successors);
            restart(state, id, successors);
            for (int peer = 0; peer < VOTERS.size(); peer++) {
                if (peer != id) {
                    probe(state, id, peer, successors);
                    requestVote(state, id, peer, successors);
                    replicate(state, id, peer, successors);
                }
            }
        }
        return successors;
    }

    private void campaign(State state, int id, List<State> successors) {
        Replica replica = state.get(id);
        int term = (int) Math.max(replica.disk().term(), replica.fence().getTermFloor()) + 1;
        if (term <= maxTerm && replica.role() != Role.LEADER && replica.fence().allowsCampaign(term)) {
            Disk disk = new Disk(term, id, replica.disk().log());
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
            disk = new Disk(disk.term(), id, disk.log());
            step.responses.add(new Response(id, Role.CANDIDATE));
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
            Disk disk = new Disk(
                    leader.term(), follower.disk().enterTerm(leader.term()).vote(), leader.log());
            Step step = new Step(state).set(followerId, disk, Role.FOLLOWER, follower.fence());
            step.responses.add(new Response(id, Role.LEADER));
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
            List<Integer> log =
                    Stream.concat(disk.log().stream(), Stream.of(disk.term())).toList();
            step.set(id, new Disk(disk.term(), id, log), Role.LEADER, replica.fence());
            if (!step.termsWithLeader.add(disk.term())) {
                step.violation = "two leaders in one term";
            } else if (disk.term() > state.commitTerm() && !isPrefix(state.committed(), log)) {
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

    private static boolean isPrefix(List<Integer> prefix, List<Integer> log) {
        return prefix.size() <= log.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    private void restart(State state, int id, List<State> successors) {
        if (state.restartCount() >= maxRestartCount) {
            return;
        }
        Disk current = state.get(id).disk();
        RecoveryFence fence = RecoveryFence.raise(VOTERS.get(id));
        for (Disk disk : id == UNRELIABLE ? List.of(current, state.backup(), EMPTY_DISK) : List.of(current)) {
            Step step = new Step(state).set(id, disk, Role.FOLLOWER, rule == Rule.NO_FENCE ? fence.override() : fence);
            step.restartCount++;
            if (step.restartCount == maxRestartCount) {
                step.backup = EMPTY_DISK;
            }
            successors.add(step.finish());
        }
        if (id == UNRELIABLE) {
            Step step = new Step(state);
            step.backup = current;
            successors.add(step.finish());
        }
    }

    private void probe(State state, int id, int peer, List<State> successors) {
        Replica replica = state.get(id);
        if (replica.fence().lifted()) {
            return;
        }
        Disk reported = state.get(peer).disk();
        ReplicaReport report = new ReplicaReport(
                rule == Rule.NO_TERM_FLOOR ? 0 : reported.term(),
                rule == Rule.NO_LOG_FLOOR ? LogPosition.EMPTY : reported.getLastEntry(),
                VOTERS);
        RecoveryFence fence = replica.fence().withReport(VOTERS.get(peer), report, createReport(replica.disk()));
        if (rule == Rule.ONE_REPORT_SUFFICES) {
            int thirdId = 3 - id - peer;
            fence = fence.withReport(VOTERS.get(thirdId), report, createReport(replica.disk()));
        }
        successors.add(
                new Step(state).set(id, replica.disk(), replica.role(), fence).finish());
    }
}
