package org.mailrewind.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.client.ShardClient;

/** Runs a test's main method in a process of its own, which exits at its first {@link OutOfMemoryError}. */
public final class CappedHeap {
    private CappedHeap() {}

    /** Fails unless the process exits with status 0. */
    public static void runMain(Class<?> mainClass, List<String> javaOptions, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(ProcessHandle.current().info().command().orElseThrow());
        command.add("-Dmailrewind.request_timeout_ms=" + ShardClient.MAILBOX_TIMEOUT.toMillis());
        command.addAll(javaOptions);
        command.addAll(List.of("-XX:+ExitOnOutOfMemoryError", mainClass.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Returns the size of the reachable objects. It is exact with {@link #listExactOptions}. */
    public static long measureRetainedBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Selects a collector that leaves no dead space and has no allocation buffers. */
    public static List<String> listExactOptions(int heapMebibytes) {
        return List.of("-Xmx" + heapMebibytes + "m", "-XX:+UseSerialGC", "-XX:MarkSweepDeadRatio=0", "-XX:-UseTLAB");
    }
}
