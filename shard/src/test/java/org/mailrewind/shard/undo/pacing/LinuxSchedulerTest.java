package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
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
            MemorySegment thread =
                    executor.submit(LinuxScheduler::getCurrentThread).get();
            Path directory = executor.submit(() -> Path.of("/proc/thread-self").toRealPath())
                    .get();

            assertThat(LinuxScheduler.setIdlePolicy(thread, true)).isTrue();
            String idlePolicy = readPolicy(directory);
            boolean hasLeft = LinuxScheduler.setIdlePolicy(thread, false);

            assertThat(List.of(idlePolicy, readPolicy(directory))).containsExactly("5", hasLeft ? "0" : "5");
        }
    }

    private static String readPolicy(Path directory) throws IOException {
        String status = Files.readString(directory.resolve("stat"));
        return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD_INDEX];
    }
}
