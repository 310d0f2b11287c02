package org.mailrewind.store.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.mailrewind.store.kv.Database;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.Snapshot;
import org.mailrewind.store.kv.StorageEngine;
import org.mailrewind.store.kv.WriteBuffer;

/** The product's layout: values of the BODIES family, which RocksDB moves to blob files when it flushes. */
final class BlobBodyStore implements BodyStore {
    private final Database database;
    final WriteBuffer rows;
    private final Path checkpointDirectory;

    BlobBodyStore(StorageEngine engine, Path directory) throws IOException {
        database = new Database(engine, directory.resolve("database"));
        rows = database.openWriteBuffer();
        checkpointDirectory = directory.resolve("checkpoint");
    }

    @Override
    public void put(byte[] key, byte[] body) {
        rows.put(Family.BODIES, key, body);
        rows.commit();
    }

    @Override
    public byte[] get(byte[] key) {
        try (Snapshot snapshot = database.openBulkSnapshot()) {
            return Objects.requireNonNull(snapshot.get(Family.BODIES, key));
        }
    }

    @Override
    public void delete(byte[] key) {
        rows.delete(Family.BODIES, key);
        rows.commit();
    }

    @Override
    public void checkpoint() throws IOException {
        database.writeCheckpoint(checkpointDirectory);
        Database.deleteRecursively(checkpointDirectory);
    }

    @Override
    public void close() {
        rows.close();
        database.close();
    }
}
