package org.mailrewind.faulttests;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.mailrewind.faulttests.fault.Fault;
import org.mailrewind.faulttests.fault.FaultKind;
import org.mailrewind.faulttests.fault.FaultTarget;
import org.mailrewind.faulttests.history.Repair;

/**
 * One undo and the faults during it.
 *
 * @param ending what follows the replay; {@code COMMIT} unless {@code kind} is {@code FULL}
 * @param revised whether another repair is replayed first
 */
record UndoPlan(Map<Phase, Fault> faults, Ending ending, Repair.Kind kind, boolean revised, CommitMode commitMode) {
    private static final UndoPlan FAULT_FREE = new UndoPlan(Map.of(), Ending.COMMIT);
    private static final int DRAWN_FULL_UNDO_COUNT = 2;
    private static final List<Repair.Kind> PARTIAL_KINDS =
            List.of(Repair.Kind.SCOPED, Repair.Kind.SINCE_TIME, Repair.Kind.BOUNDED);

    UndoPlan(Map<Phase, Fault> faults, Ending ending) {
        this(faults, ending, Repair.Kind.FULL, false);
    }

    UndoPlan(Map<Phase, Fault> faults, Ending ending, Repair.Kind kind, boolean revised) {
        this(faults, ending, kind, revised, CommitMode.WHOLE);
    }

    enum CommitMode {
        WHOLE,
        /** One domain, then half of the mailboxes, then the rest. */
        STAGED,
        /** Only for {@code SCOPED}: the undo has no scope, commits that scope as a stage and is then aborted. */
        ABORTED_AFTER_STAGE,
        /** Some shards stop before the rewind, the replay or the commit, and return when the others have committed. */
        WITHOUT_STOPPED_SHARDS
    }

    /** Returns this plan with a random partial commit, if it has faults and commits in steps. */
    UndoPlan drawCommitMode(boolean canStopShards, Random random) {
        if (faults.isEmpty() || ending != Ending.COMMIT) {
            return this;
        }
        if (canStopShards && random.nextBoolean()) {
            // Any further fault would wait for a healthy cluster.
            Map<Phase, Fault> earlierFaults = new EnumMap<>(faults);
            earlierFaults.keySet().retainAll(List.of(Phase.IDLE));
            return new UndoPlan(earlierFaults, ending, kind, revised, CommitMode.WITHOUT_STOPPED_SHARDS);
        }
        boolean aborts = kind == Repair.Kind.SCOPED && random.nextInt(3) > 0;
        return new UndoPlan(faults, ending, kind, revised, aborts ? CommitMode.ABORTED_AFTER_STAGE : CommitMode.STAGED);
    }

    /** {@code IDLE} is the time before the rewind. The others are the states of {@code undo status}. */
    enum Phase {
        IDLE,
        REWOUND,
        REPLAYING,
        REPLAYED,
        COMMITTING;

        String getState() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    enum Ending {
        COMMIT,
        ABORT,
        /** The whole undo is one {@code undo run} whose process is killed. Only a {@code REPLAYING} fault applies. */
        KILLED_COMMAND
    }

    /**
     * Draws the undos of one round. The last is {@code FULL}, which restores the deleted mailbox, and has no faults.
     *
     * @param faultKinds empty if the faults come from elsewhere
     */
    static List<UndoPlan> drawRound(List<FaultKind> faultKinds, Random random) {
        List<UndoPlan> plans = new ArrayList<>();
        for (int count = 0; count < DRAWN_FULL_UNDO_COUNT; count++) {
            int choice = random.nextInt(8);
            Ending ending = choice == 0
                    ? Ending.ABORT
                    : choice == 1 && !faultKinds.isEmpty() ? Ending.KILLED_COMMAND : Ending.COMMIT;
            plans.add(new UndoPlan(
                    drawFaults(faultKinds, random),
                    ending,
                    Repair.Kind.FULL,
                    ending != Ending.KILLED_COMMAND && random.nextInt(3) == 0));
            Repair.Kind kind = ending == Ending.COMMIT && random.nextInt(5) < 2
                    ? Repair.Kind.REVERT
                    : PARTIAL_KINDS.get(random.nextInt(PARTIAL_KINDS.size()));
            boolean faultFree = random.nextInt(8) == 0;
            plans.add(new UndoPlan(
                    faultFree ? Map.of() : drawFaults(faultKinds, random),
                    Ending.COMMIT,
                    kind,
                    random.nextInt(3) == 0));
        }
        plans.add(FAULT_FREE);
        return plans;
    }

    private static Map<Phase, Fault> drawFaults(List<FaultKind> kinds, Random random) {
        Map<Phase, Fault> faults = new EnumMap<>(Phase.class);
        for (Phase phase : Phase.values()) {
            boolean running = phase == Phase.REPLAYING || phase == Phase.COMMITTING;
            if (!kinds.isEmpty() && (running || random.nextInt(3) == 0)) {
                faults.put(phase, Fault.draw(kinds, random));
            }
        }
        return faults;
    }

    private static UndoPlan planOneFault(
            Repair.Kind kind, boolean revised, Phase phase, FaultKind fault, FaultTarget target) {
        return new UndoPlan(Map.of(phase, new Fault(fault, target)), Ending.COMMIT, kind, revised);
    }

    /** The fixed suite's first round: one fault of most kinds, with a fault in every phase. */
    static List<UndoPlan> listFaultSuite() {
        return List.of(
                new UndoPlan(
                        Map.of(
                                Phase.IDLE, new Fault(FaultKind.SPLIT, FaultTarget.SHARD_LEADER),
                                Phase.REWOUND, new Fault(FaultKind.KILL, FaultTarget.FRONTEND),
                                Phase.REPLAYING, new Fault(FaultKind.FREEZE, FaultTarget.COORDINATOR_LEADER),
                                Phase.REPLAYED, new Fault(FaultKind.OLD_DISK_WITH_STALE_PEER, FaultTarget.SHARD_LEADER),
                                Phase.COMMITTING, new Fault(FaultKind.CLUSTER_POWER_LOSS, FaultTarget.SHARD_LEADER)),
                        Ending.COMMIT),
                new UndoPlan(
                        Map.of(
                                Phase.IDLE,
                                new Fault(FaultKind.HUNG_DISK, FaultTarget.SHARD_LEADER),
                                Phase.REWOUND,
                                new Fault(FaultKind.SPLIT, FaultTarget.COORDINATOR_LEADER),
                                Phase.REPLAYING,
                                new Fault(FaultKind.FULL_DISK, FaultTarget.SHARD_LEADER)),
                        Ending.ABORT),
                new UndoPlan(
                        Map.of(
                                Phase.IDLE,
                                new Fault(FaultKind.READ_ERRORS, FaultTarget.SHARD_LEADER),
                                Phase.REPLAYING,
                                new Fault(FaultKind.EMPTY_DISK, FaultTarget.COORDINATOR_LEADER)),
                        Ending.KILLED_COMMAND),
                new UndoPlan(
                        Map.of(
                                Phase.REPLAYING, new Fault(FaultKind.CORRUPT_FILE, FaultTarget.FOLLOWER),
                                Phase.COMMITTING, new Fault(FaultKind.DROP_OUTBOUND, FaultTarget.SHARD_LEADER)),
                        Ending.COMMIT));
    }

    /**
     * Upgrades in {@code phase} of the first undo, or for {@code IDLE} after that undo, and then reverts it. An upgrade
     * outlasts a phase, so for {@code COMMITTING} one node is already upgraded in the replay.
     */
    static List<UndoPlan> listUpgradeSuite(Phase phase, Random random) {
        Map<Phase, Fault> undoFaults = new EnumMap<>(Phase.class);
        Map<Phase, Fault> revertFaults = new EnumMap<>(Phase.class);
        revertFaults.put(Phase.COMMITTING, new Fault(FaultKind.KILL, FaultTarget.SHARD_LEADER));
        (phase == Phase.IDLE ? revertFaults : undoFaults)
                .put(phase, new Fault(FaultKind.ROLLING_UPGRADE, FaultTarget.SHARD_LEADER));
        if (phase == Phase.COMMITTING) {
            FaultTarget target = random.nextInt(3) == 0 ? FaultTarget.SHARD_LEADER : FaultTarget.FOLLOWER;
            undoFaults.put(Phase.REPLAYING, new Fault(FaultKind.RESTART, target));
        }
        return List.of(
                new UndoPlan(undoFaults, Ending.COMMIT),
                new UndoPlan(revertFaults, Ending.COMMIT, Repair.Kind.REVERT, false),
                FAULT_FREE);
    }

    /** The fixed suite's second round: each other kind of repair, with a fault. */
    static List<UndoPlan> listRepairSuite() {
        return List.of(
                FAULT_FREE,
                planOneFault(
                        Repair.Kind.REVERT, false, Phase.COMMITTING, FaultKind.POWER_LOSS, FaultTarget.SHARD_LEADER),
                planOneFault(Repair.Kind.SCOPED, true, Phase.REWOUND, FaultKind.ISOLATE, FaultTarget.SHARD_LEADER),
                new UndoPlan(
                        Map.of(
                                Phase.IDLE,
                                new Fault(FaultKind.RESTART, FaultTarget.SHARD_LEADER),
                                Phase.REWOUND,
                                new Fault(FaultKind.DAMAGED_REPLAY_SEGMENTS, FaultTarget.SHARD_LEADER)),
                        Ending.COMMIT,
                        Repair.Kind.SINCE_TIME,
                        false),
                planOneFault(
                        Repair.Kind.BOUNDED, false, Phase.REPLAYED, FaultKind.DROP_INBOUND, FaultTarget.SHARD_LEADER),
                FAULT_FREE);
    }
}
