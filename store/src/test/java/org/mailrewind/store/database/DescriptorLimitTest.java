package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.kv.Family;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

/** Runs {@link #main} in a process that may open fewer files than its databases have. */
class DescriptorLimitTest {
    private static final int DESCRIPTOR_LIMIT = 256;
    private static final int DATABASE_COUNT = 4;
    private static final int FILES_PER_DATABASE = 70;

    @Test
    void readsMoreFilesThanTheProcessMayOpen(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
                        "sh",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx128m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    static void main(String[] arguments) throws RocksDBException {
        StorageEngine engine = new StorageEngine(32 << 20, 2);
        List<Generation> generations = new ArrayList<>();
        byte[] value = new byte[4096];
        for (int index = 0; index < DATABASE_COUNT; index++) {
            Generation generation = new Generation(engine, Path.of(arguments[0], "database" + index));
            generations.add(generation);
            try (WriteBuffer buffer = new WriteBuffer(generation);
                    FlushOptions options = new FlushOptions()) {
                for (int file = 0; file < FILES_PER_DATABASE; file++) {
                    buffer.put(Family.BODIES, getKey(file), value);
                    buffer.commit();
                    generation.rocks.flush(options, generation.getHandle(Family.BODIES));
                }
            }
        }
        for (Generation generation : generations) {
            try (Snapshot snapshot = new Snapshot(generation, false)) {
                for (int file = 0; file < FILES_PER_DATABASE; file++) {
                    assertThat(snapshot.get(Family.BODIES, getKey(file))).isEqualTo(value);
                }
            }
        }
        generations.forEach(generation -> generation.retire(false).join());
        engine.close();
    }

    private static byte[] getKey(int file) {
        return ("mailbox1-" + file).getBytes(UTF_8);
    }
}
