package org.mailrewind.backup.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TimeoutStoreTest {
    /** The opening of a FIFO blocks in the kernel, like any access to a hung mount. */
    @Test
    void hungDirectoryHoldsNoCarrierThread(@TempDir Path directory) throws IOException, InterruptedException {
        Path fifo = directory.resolve("object");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        try (ObjectStore store = new TimeoutStore(new DirectoryStore(directory), Duration.ofMillis(100))) {
            List<CompletableFuture<Void>> reads = IntStream.range(
                            0, 2 * Runtime.getRuntime().availableProcessors())
                    .mapToObj(_ ->
                            CompletableFuture.runAsync(() -> store.findObject("object"), Thread::startVirtualThread))
                    .toList();

            for (CompletableFuture<Void> read : reads) {
                assertThat(read)
                        .failsWithin(Duration.ofSeconds(30))
                        .withThrowableOfType(ExecutionException.class)
                        .withCauseInstanceOf(BackupException.TransientException.class);
            }
        } finally {
            // A writer releases the blocked threads.
            try (RandomAccessFile _ = new RandomAccessFile(fifo.toFile(), "rw")) {
                Files.delete(fifo);
            }
        }
    }
}
