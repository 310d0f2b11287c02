package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

class FailedInstallTest {
    @Test
    void rowsThatCannotBeDecodedAreDeletedByTheNextReset(@TempDir Path root) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, root.resolve("shard"));
                ShardStateMachine machine =
                        new ShardStateMachine(database, (_, _) -> true, (_, _) -> {}, Runnable::run)) {
            machine.endBatch(1);
            machine.close();
            try (WriteBuffer rows = database.openWriteBuffer();
                    Cursor counters = rows.scan(Family.META, new byte[0], new byte[] {(byte) 0xFF})) {
                assertThat(counters.next()).isTrue();
                rows.put(Family.META, counters.getKey(), new byte[0]);
                rows.commit();
            }
            database.writeCheckpoint(root.resolve("checkpoint"));

            assertThatThrownBy(() -> machine.installCheckpoint(root.resolve("checkpoint")))
                    .isInstanceOf(RuntimeException.class);
            machine.reset();

            assertThat(root.resolve("shard").toFile().list()).hasSize(1);
        }
    }
}
