package org.mailrewind.faulttests.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One server process with its own network namespace, disk and clock. */
public final class Node {
    private static final String FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketime.so.1";

    private final String name;
    private final String host;
    private final Path directory;
    private final Path logFile;
    private final Disk disk;
    private Path launcher;
    private @Nullable Process process;

    Node(String name, String host, Path launcher, Path directory, Path logFile) throws IOException {
        this.name = name;
        this.host = host;
        this.launcher = launcher;
        this.directory = Files.createDirectories(directory);
        this.logFile = logFile;
        disk = new Disk(directory);
        Programs.runProgram("ip", "netns", "add", name);
        Programs.runProgram(
                "ip",
                "link",
                "add",
                "name",
                name,
                "master",
                Sandbox.BRIDGE,
                "up",
                "type",
                "veth",
                "peer",
                "name",
                "eth0",
                "netns",
                name);
        Programs.runProgram("ip", "-n", name, "address", "add", host + "/24", "dev", "eth0");
        Programs.runProgram("ip", "-n", name, "link", "set", "eth0", "up");
        Programs.runProgram("ip", "-n", name, "link", "set", "lo", "up");
    }

    public String getName() {
        return name;
    }

    public String getHost() {
        return host;
    }

    public Disk getDisk() {
        return disk;
    }

    Path getConfigurationFile() {
        return directory.resolve("node.yaml");
    }

    void setLauncher(Path newLauncher) {
        launcher = newLauncher;
    }

    long getProcessId() {
        return requireNonNull(process).pid();
    }

    public boolean isRunning() {
        return process != null && process.isAlive();
    }

    public void start() throws IOException {
        startProcess(Map.of());
    }

    /** Starts the node with a wall clock that follows {@link #setClockOffset}. */
    public void startWithAdjustableClock() throws IOException {
        setClockOffset(Duration.ZERO);
        startProcess(Map.of(
                "LD_PRELOAD", System.getenv().getOrDefault("FAKETIME_LIBRARY", FAKETIME_LIBRARY),
                "FAKETIME_TIMESTAMP_FILE", directory.resolve("clock").toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1"));
    }

    public void setClockOffset(Duration offset) throws IOException {
        // The dynamic linker only warns about a missing library, which would turn the fault into none.
        if (!offset.isZero()
                && !Files.readString(Path.of("/proc/" + getProcessId() + "/maps"))
                        .contains("libfaketime")) {
            throw new IOException(name + " has not loaded libfaketime; install it or set FAKETIME_LIBRARY");
        }
        Path file = Files.writeString(
                directory.resolve("clock.new"), String.format(Locale.ROOT, "%+d%n", offset.toSeconds()));
        Files.move(file, directory.resolve("clock"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Sends SIGKILL without waiting for the exit. */
    public void sendKillSignal() {
        if (process != null) {
            process.destroyForcibly();
        }
    }

    public void kill() {
        sendKillSignal();
        awaitExit();
    }

    public void sendSignal(String signal) throws IOException {
        Programs.runProgram("bash", "-c", "kill -" + signal + " " + getProcessId());
    }

    public void awaitExit() {
        if (process != null) {
            process.onExit().join();
        }
    }

    /** Silently drops every packet that arrives from {@code senders}. */
    public void dropPacketsFrom(Collection<Node> senders) throws IOException {
        dropPacketsFrom(senders, "");
    }

    /** Drops only the packets that match {@code condition}, an nftables expression. */
    public void dropPacketsFrom(Collection<Node> senders, String condition) throws IOException {
        String hosts = senders.stream().map(Node::getHost).collect(Collectors.joining(", "));
        runNftables("add table ip fault; add chain ip fault input { type filter hook input priority 0; }; "
                + "add rule ip fault input ip saddr { " + hosts + " } " + condition + " drop");
    }

    public void acceptAllPackets() throws IOException {
        runNftables("flush ruleset");
    }

    private void runNftables(String commands) throws IOException {
        Programs.runProgram("nsenter", "--net=/run/netns/" + name, "nft", commands);
    }

    private void startProcess(Map<String, String> environment) throws IOException {
        // Unlike `ip netns exec`, nsenter does not copy the mounts, which would keep other nodes' disks busy.
        ProcessBuilder builder = new ProcessBuilder(
                        "nsenter",
                        "--net=/run/netns/" + name,
                        launcher.toString(),
                        "server",
                        "--config",
                        getConfigurationFile().toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().putAll(environment);
        // A killed JVM leaves its extracted native libraries behind.
        Path temporaryDirectory = directory.resolve("tmp");
        Programs.runProgram("rm", "-rf", temporaryDirectory);
        Files.createDirectory(temporaryDirectory);
        builder.environment()
                .put(
                        "MAILREWIND_NODE_JAVA_OPTIONS",
                        "-Xmx1g -XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 -Djava.io.tmpdir="
                                + temporaryDirectory);
        process = builder.start();
    }

    @Override
    public String toString() {
        return name;
    }
}
