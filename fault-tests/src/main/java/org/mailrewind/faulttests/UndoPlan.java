package org.mailrewind.faulttests;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.mailrewind.faulttests.fault.Fault;
import org.mailrewind.faulttests.fault.FaultKind;
import org.mailrewind.faulttests.fault.FaultTarget;

/**
 * One undo and the faults during it.
 *
 * @param ending what follows the replay
 */
record UndoPlan(Map<Phase, Fault> faults, Ending ending) {
    static final UndoPlan FAULT_FREE = new UndoPlan(Map.of(), Ending.COMMIT);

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

    static UndoPlan draw(List<FaultKind> kinds, Random random) {
        Map<Phase, Fault> faults = new EnumMap<>(Phase.class);
        for (Phase phase : Phase.values()) {
            boolean running = phase == Phase.REPLAYING || phase == Phase.COMMITTING;
            if (running || random.nextInt(3) == 0) {
                faults.put(phase, Fault.draw(kinds, random));
            }
        }
        int choice = random.nextInt(8);
        return new UndoPlan(faults, choice == 0 ? Ending.ABORT : choice == 1 ? Ending.KILLED_COMMAND : Ending.COMMIT);
    }

    /** The fixed suite: one fault of most kinds, with a fault in every phase. */
    static List<UndoPlan> listSuite() {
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
                                Phase.REWOUND,
                                new Fault(FaultKind.SPLIT, FaultTarget.COORDINATOR_LEADER),
                                Phase.REPLAYING,
                                new Fault(FaultKind.FULL_DISK, FaultTarget.SHARD_LEADER)),
                        Ending.ABORT),
                new UndoPlan(
                        Map.of(Phase.REPLAYING, new Fault(FaultKind.EMPTY_DISK, FaultTarget.COORDINATOR_LEADER)),
                        Ending.KILLED_COMMAND),
                new UndoPlan(
                        Map.of(
                                Phase.REPLAYING, new Fault(FaultKind.CORRUPT_FILE, FaultTarget.FOLLOWER),
                                Phase.COMMITTING, new Fault(FaultKind.DROP_OUTBOUND, FaultTarget.SHARD_LEADER)),
                        Ending.COMMIT));
    }
}
