package org.mailrewind.bench.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster in a temporary directory on free ports. Closing it, or the JVM's exit, removes all of it. */
public final class TemporaryCluster implements Closeable {
    private final Path directory;
    private final PortRange ports;
    private final CommandLineClient commandLine;
    private boolean closed;

    /** Reserves the directory and the ports; {@link #start} starts the nodes. */
    public TemporaryCluster(Duration commandTimeout) throws IOException {
        ports = PortRange.reserve();
        directory = Files.createTempDirectory("mailrewind-").toRealPath();
        commandLine = new CommandLineClient(directory.resolve("cluster"), commandTimeout);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "temporary-cluster-cleanup"));
    }

    /** Runs {@code cluster up} with these options, and returns when the cluster serves mail. */
    public ClusterStatus start(List<String> options) throws IOException {
        return start(commandLine, options);
    }

    /** Like {@link #start(List)}. The nodes run the release of {@code client}. */
    public ClusterStatus start(CommandLineClient client, List<String> options) throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("cluster", "up", "--base-port", Integer.toString(ports.getBasePort())));
        arguments.addAll(options);
        return ClusterStatus.parse(client.run(arguments.toArray(String[]::new)));
    }

    /** Returns the parent of the cluster's directory, which callers may use for their own files. */
    public Path getDirectory() {
        return directory;
    }

    public int getBasePort() {
        return ports.getBasePort();
    }

    public CommandLineClient getCommandLine() {
        return commandLine;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        killProcesses();
        try (ports) {
            deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete " + directory, e);
        }
    }

    public static void deleteRecursively(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /**
     * The data is discarded, so SIGKILL is enough. Matching this cluster's own directory also finds paused nodes and
     * those of a {@code cluster up} that failed halfway.
     */
    private void killProcesses() {
        String prefix = directory + "/";
        List<ProcessHandle> processes = ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(prefix))
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
