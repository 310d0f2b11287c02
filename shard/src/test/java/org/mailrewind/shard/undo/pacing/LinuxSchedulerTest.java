package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxSchedulerTest {
    /** In /proc/PID/stat, counted from the field after the command's name. */
    private static final int POLICY_FIELD_INDEX = 38;

    @Test
    void policyOfAnotherThreadChanges() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            int threadId = executor.submit(LinuxScheduler::getCurrentThreadId).get();

            assertThat(LinuxScheduler.setIdlePolicy(threadId, true)).isTrue();
            String idlePolicy = readPolicy(threadId);
            boolean hasLeft = LinuxScheduler.setIdlePolicy(threadId, false);

            assertThat(List.of(idlePolicy, readPolicy(threadId))).containsExactly("5", hasLeft ? "0" : "5");
        }
    }

    @Test
    void usageCoversTheProcessors() {
        assertThat(CpuUsage.readTotals().cpuCount()).isPositive();
    }

    private static String readPolicy(int threadId) throws IOException {
        String status = Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"));
        return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD_INDEX];
    }
}
