package org.mailrewind.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs {@code bin/mailrewind} commands against one cluster. Thread-safe. */
public final class CommandLineClient {
    private static final String LAUNCHER_PROPERTY = "mailrewind.launcher";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Supplier<String> launcher;
    private final Path cluster;
    private final Duration timeout;
    private final String nodeJavaOptions;

    /**
     * Creates a client without contacting the cluster.
     *
     * @param cluster the value of {@code --cluster}
     * @param timeout how long one command may run before it is killed
     */
    public CommandLineClient(Path cluster, Duration timeout) {
        this(CommandLineClient::getOwnLauncher, cluster, timeout, "");
    }

    private CommandLineClient(Supplier<String> launcher, Path cluster, Duration timeout, String nodeJavaOptions) {
        this.launcher = launcher;
        this.cluster = cluster;
        this.timeout = timeout;
        this.nodeJavaOptions = nodeJavaOptions;
    }

    /** Returns a client of the same cluster that runs the {@code bin/mailrewind} of another release. */
    public CommandLineClient withLauncher(Path otherLauncher) {
        return new CommandLineClient(otherLauncher::toString, cluster, timeout, nodeJavaOptions);
    }

    /** Returns a client whose commands start nodes with {@code options}, after the JVM options of the environment. */
    public CommandLineClient withNodeJavaOptions(String options) {
        return new CommandLineClient(launcher, cluster, timeout, options);
    }

    /** Returns a builder for the launcher with these arguments and no {@code --cluster}. It never rebuilds. */
    public static ProcessBuilder buildLauncherProcess(List<String> arguments) {
        return buildLauncherProcess(getOwnLauncher(), arguments);
    }

    private static String getOwnLauncher() {
        String launcher = System.getProperty(LAUNCHER_PROPERTY);
        if (launcher == null) {
            throw new IllegalStateException("The system property " + LAUNCHER_PROPERTY
                    + " is not set. Start this program with bin/mailrewind.");
        }
        return launcher;
    }

    private static ProcessBuilder buildLauncherProcess(String launcher, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("MAILREWIND_SKIP_BUILD", "1");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    /** Runs a process with an empty stdin to its end, whatever its exit status. */
    public static CommandResult capture(ProcessBuilder builder, Duration timeout) throws IOException {
        // Files instead of pipes: a node that inherits a pipe would keep it open after the command has ended.
        Path stdout = Files.createTempFile("mailrewind-", ".stdout");
        try {
            CommandResult result = runToEnd(builder.redirectOutput(stdout.toFile()), timeout);
            return new CommandResult(result.exitStatus(), Files.readString(stdout), result.stderr());
        } finally {
            Files.delete(stdout);
        }
    }

    /** The result lacks stdout, which the caller has redirected. */
    private static CommandResult runToEnd(ProcessBuilder builder, Duration timeout) throws IOException {
        Path stderr = Files.createTempFile("mailrewind-", ".stderr");
        Process process = builder.redirectError(stderr.toFile()).start();
        try {
            process.getOutputStream().close();
            if (!process.waitFor(timeout)) {
                throw new IOException("`" + String.join(" ", builder.command()) + "` did not end within "
                        + timeout.toSeconds() + " s: " + Files.readString(stderr));
            }
            return new CommandResult(process.exitValue(), "", Files.readString(stderr));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while running " + builder.command());
        } finally {
            process.destroy();
            Files.delete(stderr);
        }
    }

    public Path getCluster() {
        return cluster;
    }

    /** Returns a builder for a command on this cluster, for a caller that controls the process itself. */
    public ProcessBuilder buildProcess(String... arguments) {
        List<String> withCluster = new ArrayList<>(List.of("--cluster", cluster.toString()));
        withCluster.addAll(List.of(arguments));
        ProcessBuilder builder = buildLauncherProcess(launcher.get(), withCluster);
        builder.environment()
                .merge("MAILREWIND_NODE_JAVA_OPTIONS", nodeJavaOptions, (inherited, own) -> inherited + " " + own);
        return builder;
    }

    /** Runs a command exactly as given and returns its result, whatever its exit status. */
    public CommandResult execute(String... arguments) throws IOException {
        return capture(buildProcess(arguments), timeout);
    }

    /**
     * Runs a command with {@code --json} and parses its output.
     *
     * @throws IOException if the exit status is not 0
     */
    public JsonNode run(String... arguments) throws IOException {
        ProcessBuilder builder = buildProcess(arguments);
        builder.command().add("--json");
        CommandResult result = capture(builder, timeout);
        if (result.exitStatus() != 0) {
            throw new IOException(
                    "`mailrewind " + String.join(" ", arguments) + "` exited with status " + result.exitStatus() + ": "
                            + result.stderr().strip() + " " + result.stdout().strip());
        }
        return JSON.readTree(result.stdout());
    }

    /**
     * Runs a process from {@link #buildProcess} and discards its stdout.
     *
     * @throws IOException if the exit status is not 0
     */
    public void runSilently(ProcessBuilder builder) throws IOException {
        CommandResult result = runToEnd(builder.redirectOutput(ProcessBuilder.Redirect.DISCARD), timeout);
        if (result.exitStatus() != 0) {
            throw new IOException("`" + String.join(" ", builder.command()) + "` exited with status "
                    + result.exitStatus() + ": " + result.stderr().strip());
        }
    }

    /** Like {@link #run}, with a last argument that names a temporary file holding {@code content}. */
    public JsonNode runWithFile(CharSequence content, String... arguments) throws IOException {
        Path file = Files.writeString(Files.createTempFile("mailrewind-", ".input"), content);
        try {
            return run(Stream.concat(Stream.of(arguments), Stream.of(file.toString()))
                    .toArray(String[]::new));
        } finally {
            Files.delete(file);
        }
    }

    /** Runs {@code cluster status}. */
    public ClusterStatus getStatus() throws IOException {
        return ClusterStatus.parse(run("cluster", "status"));
    }
}
