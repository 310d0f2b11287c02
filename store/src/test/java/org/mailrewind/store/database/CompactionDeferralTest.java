package org.mailrewind.store.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.kv.Family;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

class CompactionDeferralTest {
    @Test
    @Timeout(120)
    void deferralEndsBeforeWritesAreDelayed(@TempDir Path directory) throws RocksDBException, InterruptedException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2)) {
            Generation generation = new Generation(engine, directory.resolve("database"));
            try (WriteBuffer buffer = new WriteBuffer(generation);
                    FlushOptions options = new FlushOptions()) {
                for (int fileCount = 1; fileCount <= 16; fileCount++) {
                    engine.setCompactionDeferred(true);
                    buffer.put(Family.STATE, new byte[8], new byte[fileCount]);
                    buffer.commit();
                    generation.rocks.flush(options, generation.getHandle(Family.STATE));
                    assertThat(generation.getMaxLevel0FileCount()).isEqualTo(fileCount);
                }

                engine.setCompactionDeferred(true);

                while (generation.getMaxLevel0FileCount() == 16) {
                    Thread.sleep(10);
                }
            } finally {
                engine.setCompactionDeferred(false);
                generation.retire(false).join();
            }
        }
    }
}
