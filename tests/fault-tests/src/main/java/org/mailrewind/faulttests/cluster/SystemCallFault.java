package org.mailrewind.faulttests.cluster;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Makes system calls of a running node fail or wait, until it is closed. It attaches strace to the process. */
public final class SystemCallFault implements AutoCloseable {
    private final Process tracer;

    private SystemCallFault(Node node, String calls, String effect, List<Path> files) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "strace",
                "--follow-forks",
                "--output=/dev/null",
                "--attach=" + node.getProcessId(),
                "--trace=" + calls,
                "--inject=" + calls + ":" + effect));
        files.forEach(file -> command.add("--trace-path=" + file));
        tracer = new ProcessBuilder(command).start();
        BufferedReader messages = tracer.errorReader();
        String firstMessage = String.valueOf(messages.readLine());
        if (!firstMessage.contains("attached")) {
            close();
            throw new IOException("strace did not attach to " + node + ": " + firstMessage);
        }
        // It reports each new thread, and would block on a full pipe.
        Thread.startVirtualThread(() -> messages.lines().forEach(_ -> {}));
    }

    /** Makes each read of {@code files}, of which there is at least one, fail with EIO. */
    public static SystemCallFault failReads(Node node, List<Path> files) throws IOException {
        return new SystemCallFault(node, "read,pread64", "error=EIO", files);
    }

    /** Delays each sync by {@code delay}, or until the fault is closed. */
    public static SystemCallFault delaySyncs(Node node, Duration delay) throws IOException {
        return new SystemCallFault(node, "fsync,fdatasync", "delay_enter=" + delay.toMillis() + "ms", List.of());
    }

    @Override
    public void close() {
        tracer.toHandle().destroy();
        tracer.onExit().join();
    }
}
