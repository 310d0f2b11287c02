package org.mailrewind.shard.undo.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.database.StorageEngine;

class UndoWarmUpTest {
    @Test
    void commitsChangesAndLeavesNoFile(@TempDir Path directory) throws IOException, InterruptedException {
        try (StorageEngine engine = new StorageEngine(64 << 20, 2)) {
            UndoWarmUp warmUp = new UndoWarmUp(engine, directory.resolve("warm-up"), () -> 0);

            assertThat(warmUp.runUndos(20)).isGreaterThan(100);
        }
        assertThat(directory).isEmptyDirectory();
    }
}
