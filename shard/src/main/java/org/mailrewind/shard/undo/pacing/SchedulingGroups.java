package org.mailrewind.shard.undo.pacing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the cgroup of the CPU controller. The threads of other groups cannot starve a {@code SCHED_IDLE} thread. */
final class SchedulingGroups {
    private SchedulingGroups() {}

    /**
     * Returns whether process {@code pid} is the only one in its scheduling group, or false if that is unknown.
     *
     * @param root the directory that contains {@code proc} and {@code sys}
     */
    static boolean isSoleMember(Path root, long pid) {
        try {
            for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
                String[] fields = line.split(":", 3);
                boolean isVersion1 = List.of(fields[1].split(",")).contains("cpu");
                Path group = root.resolve("sys/fs/cgroup/" + fields[1] + fields[2]);
                // In version 2, a cgroup without the controller's files shares an ancestor's scheduling group.
                if (isVersion1 || (fields[1].isEmpty() && Files.exists(group.resolve("cpu.weight")))) {
                    return Files.readAllLines(group.resolve("cgroup.procs")).equals(List.of(String.valueOf(pid)));
                }
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }
}
