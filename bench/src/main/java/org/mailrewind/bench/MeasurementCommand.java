package org.mailrewind.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.TemporaryCluster;
import org.mailrewind.bench.report.Json;
import org.mailrewind.bench.report.Progress;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What this module's commands share: the inherited {@code --cluster} and {@code --json} options, and their output. */
abstract class MeasurementCommand implements Callable<Integer> {
    static final Duration COMMAND_TIMEOUT = Duration.ofHours(2);

    /** Work on a running cluster, which returns an exit status. */
    @FunctionalInterface
    interface ClusterTask {
        int run(CommandLineClient commandLine) throws IOException;
    }

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    /** Returns {@code --cluster} only if it was typed: no default may direct generated load at a real cluster. */
    final @Nullable Path findCluster() {
        return spec.findOption("--cluster").getValue();
    }

    final boolean isJson() {
        return Boolean.TRUE.equals(spec.findOption("--json").getValue());
    }

    /** Runs {@code task} on {@code --cluster}, or else on a temporary cluster with these {@code cluster up} options. */
    final int runOnCluster(List<String> temporaryOptions, ClusterTask task) throws IOException {
        Path cluster = findCluster();
        if (cluster != null) {
            return task.run(new CommandLineClient(cluster, COMMAND_TIMEOUT));
        }
        getProgress().print("Starting a temporary cluster");
        try (TemporaryCluster temporary = new TemporaryCluster(COMMAND_TIMEOUT)) {
            temporary.start(temporaryOptions);
            return task.run(temporary.getCommandLine());
        }
    }

    final Progress getProgress() {
        return new Progress(spec.commandLine().getErr());
    }

    /** Returns where text for a person goes: stdout, unless that is reserved for JSON. */
    final PrintWriter getTextWriter() {
        return isJson() ? spec.commandLine().getErr() : spec.commandLine().getOut();
    }

    final void printResult(Object json, String text) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        output.println(isJson() ? Json.MAPPER.writeValueAsString(json) : text);
        output.flush();
    }

    /** Ends the command with exit status 2 unless {@code condition} holds. */
    final void checkUsage(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    /** Reports an {@link IllegalArgumentException} from {@code conversion} as a usage error. */
    final <T> T convertOptions(Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }
}
