package org.mailrewind.shard.undo.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.database.StorageEngine;

class UndoWarmUpTest {
    @Test
    void commitsChangesAndLeavesNoFile(@TempDir Path directory) throws IOException, InterruptedException {
        try (StorageEngine engine = new StorageEngine(64 << 20, 2)) {
            UndoWarmUp warmUp = new UndoWarmUp(engine, directory.resolve("warm-up"), () -> 0, () -> false);

            assertThat(warmUp.runUndos(20)).isGreaterThan(100);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void deferredWarmUpWaitsUntilItIsCancelled(@TempDir Path directory) {
        try (StorageEngine engine = new StorageEngine(64 << 20, 2)) {
            AtomicInteger pollCount = new AtomicInteger();
            UndoWarmUp warmUp = new UndoWarmUp(engine, directory.resolve("warm-up"), () -> 0, () -> {
                if (pollCount.incrementAndGet() == 2) {
                    Thread.currentThread().interrupt();
                }
                return true;
            });

            assertThatThrownBy(() -> warmUp.runUndos(20))
                    .isInstanceOf(InterruptedException.class)
                    .hasMessageContaining("sleep");
        }
        assertThat(directory).isEmptyDirectory();
    }
}
