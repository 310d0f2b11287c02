package org.mailrewind.bench.serve;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Finds the processes that {@code --server-pid} names. */
final class ServerProcesses {
    private ServerProcesses() {}

    /** Returns the processes {@code pids} and their descendants. */
    static List<ProcessHandle> listProcesses(List<Long> pids) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (long pid : pids) {
            ProcessHandle root = ProcessHandle.of(pid)
                    .orElseThrow(
                            () -> new IOException("No process " + pid + " runs on this machine. Check --server-pid."));
            processes.add(root);
            root.descendants().forEach(processes::add);
        }
        return processes;
    }
}
