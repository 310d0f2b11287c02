package org.mailrewind.cli.local;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Starts, finds and stops the processes of a local cluster. A node is recognized by the configuration file in its
 * command line: unlike a pid file, that cannot go stale, name a reused pid or match a zombie.
 */
record NodeProcesses(ClusterDirectory directory) {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final String OPTIONS_VARIABLE = "MAILREWIND_NODE_JAVA_OPTIONS";

    /** Returns the running nodes by name. Behind a wrapper command, that is the JVM. */
    Map<String, ProcessHandle> findProcesses() throws IOException {
        Path configurationDirectory = directory.getConfigurationFile("any").getParent();
        Map<String, ProcessHandle> processes = new HashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            ProcessHandle.Info info = process.info();
            List<String> arguments = List.of(info.arguments().orElse(new String[0]));
            int index = arguments.size() - 3;
            if (index >= 0 && arguments.subList(index, index + 2).equals(List.of("server", "--config"))) {
                Path file = Path.of(arguments.getLast());
                if (Objects.equals(file.getParent(), configurationDirectory)) {
                    String name = file.getFileName().toString().replaceFirst("\\.yaml$", "");
                    processes.merge(name, process, (other, _) -> arguments.contains("-jar") ? process : other);
                }
            }
        });
        return processes;
    }

    /** Starts a node in its own session where the system has setsid, so that the terminal's signals do not reach it. */
    Process startProcess(String name, List<String> wrapper) throws IOException {
        String launcher = System.getProperty("mailrewind.launcher");
        if (launcher == null) {
            throw new IOException(
                    "the system property mailrewind.launcher is not set; run this command through bin/mailrewind");
        }
        List<String> command = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
        command.addAll(wrapper);
        command.addAll(List.of(
                launcher,
                "server",
                "--config",
                directory.getConfigurationFile(name).toString()));
        Files.createDirectories(directory.path().resolve("logs"));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.path().toFile())
                .redirectInput(Path.of("/dev/null").toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(directory.getLogFile(name).toFile()));
        Map<String, String> environment = builder.environment();
        environment.put("MAILREWIND_SKIP_BUILD", "1");
        environment.put(
                OPTIONS_VARIABLE,
                "-Xmx" + (directory.getHeapBytes() >> 20) + "m -Xms256m "
                        + environment.getOrDefault(OPTIONS_VARIABLE, ""));
        return builder.start();
    }

    /** Sends SIGTERM, and SIGKILL to the processes that are frozen or outlast the timeout. Returns when all have exited. */
    static void stopProcesses(Collection<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (ProcessHandle process : processes) {
            while (process.isAlive() && process.info().arguments().isPresent()) {
                if (System.nanoTime() - deadlineNanos >= 0 || isSuspended(process)) {
                    process.destroyForcibly();
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Whether SIGSTOP keeps the process from handling SIGTERM. Known only on Linux. */
    private static boolean isSuspended(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"))
                    .contains("\nState:\tT");
        } catch (IOException e) {
            return false;
        }
    }
}
