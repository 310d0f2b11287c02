package org.mailrewind.store.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;

/** Cursors bypass the cache, so they give the expected value of every cached read. */
@ParameterizedClass
@EnumSource(names = {"STATE", "META"})
class RowCacheTest {
    private static final byte[] KEY = {1};
    private static final byte[] OTHER_KEY = {2};

    @Parameter
    private Family family;

    @AutoClose
    private final StorageEngine engine = new StorageEngine(32 << 20, 2);

    @TempDir
    private Path directory;

    @Test
    void snapshotKeepsItsValueWhenACachedRowChanges() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            byte[] small = {1};
            // The row is cached, changed, deleted, cached again, and grown beyond a slot.
            for (byte[] value : Arrays.asList(small, new byte[] {2}, null, small, new byte[1000], small)) {
                byte[] previous = buffer.get(family, KEY);
                buffer.commit();
                try (Snapshot before = database.openSnapshot()) {
                    write(buffer, KEY, value);
                    buffer.commit();
                    assertThat(buffer.get(family, KEY)).isEqualTo(value);
                    assertThat(before.get(family, KEY)).isEqualTo(previous);
                }
                try (Snapshot after = database.openSnapshot()) {
                    assertThat(after.get(family, KEY)).isEqualTo(value);
                }
            }
        }
    }

    @Test
    void snapshotDoesNotCacheAValueThatALaterCommitHasReplaced() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer();
                Snapshot stale = database.openSnapshot()) {
            write(buffer, KEY, new byte[] {2});
            buffer.commit();
            assertThat(stale.get(family, KEY)).isNull();
            assertThat(buffer.get(family, KEY)).containsExactly(2);
            assertThat(stale.get(family, KEY)).isNull();
        }
    }

    @Test
    void familiesDoNotShareARow() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"));
                WriteBuffer buffer = database.openWriteBuffer()) {
            write(buffer, KEY, new byte[] {2});
            buffer.commit();
            assertThat(buffer.get(family, KEY)).containsExactly(2);
            assertThat(buffer.get(family == Family.META ? Family.STATE : Family.META, KEY))
                    .isNull();
        }
    }

    @Test
    void readsAgreeWithCursorsWhileRowsChangeAndEvictEachOther() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"))) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> writeRandomRows(database));
            Random random = new Random(1);
            while (!writer.isDone()) {
                try (Snapshot snapshot = database.openSnapshot()) {
                    for (int i = 0; i < 8; i++) {
                        checkRead(snapshot, chooseKey(random));
                    }
                }
            }
            writer.join();
        }
    }

    @Test
    void snapshotsSeeWholeCommitsAndNeverAnEarlierOne() throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"))) {
            AtomicInteger committedCounter = new AtomicInteger();
            CompletableFuture<Void> writer =
                    CompletableFuture.runAsync(() -> incrementCounter(database, committedCounter));
            int counter = 0;
            while (!writer.isDone()) {
                int minCounter = Math.max(counter, committedCounter.get());
                try (Snapshot snapshot = database.openSnapshot()) {
                    counter = readCounter(snapshot);
                }
                assertThat(counter).isGreaterThanOrEqualTo(minCounter);
            }
            writer.join();
        }
    }

    /** The counter alternates between two rows, so each commit deletes one and creates the other. */
    private void incrementCounter(Database database, AtomicInteger committedCounter) {
        try (WriteBuffer buffer = database.openWriteBuffer()) {
            for (int counter = 1; counter <= 200_000; counter++) {
                byte[] value =
                        ByteBuffer.allocate(Integer.BYTES).putInt(counter).array();
                write(buffer, KEY, counter % 2 == 0 ? value : null);
                write(buffer, OTHER_KEY, counter % 2 == 0 ? null : value);
                buffer.commit();
                committedCounter.set(counter);
            }
        }
    }

    private int readCounter(RowReader rows) {
        byte[] even = rows.get(family, KEY);
        byte[] odd = rows.get(family, OTHER_KEY);
        assertThat(even == null || odd == null).as("at most one row exists").isTrue();
        byte[] value = even != null ? even : odd;
        return value == null ? 0 : ByteBuffer.wrap(value).getInt();
    }

    private void writeRandomRows(Database database) {
        Random random = new Random(2);
        try (WriteBuffer buffer = database.openWriteBuffer()) {
            for (int i = 0; i < 50_000; i++) {
                byte[] key = chooseKey(random);
                checkRead(buffer, key);
                byte[] value = new byte[random.nextInt(450)];
                Arrays.fill(value, (byte) i);
                write(buffer, key, random.nextInt(10) == 0 ? null : value);
                if (random.nextBoolean()) {
                    buffer.commit();
                }
            }
        }
    }

    /** Half of the keys are among four; the others outnumber the slots. */
    private static byte[] chooseKey(Random random) {
        int number = random.nextInt(random.nextBoolean() ? 4 : 10_000);
        return new byte[] {(byte) (number >> 8), (byte) number};
    }

    private void checkRead(RowReader rows, byte[] key) {
        byte[] actual = rows.get(family, key);
        try (Cursor cursor = rows.scan(family, key, Arrays.copyOf(key, key.length + 1))) {
            assertThat(actual).isEqualTo(cursor.next() ? cursor.getValue() : null);
        }
    }

    private void write(Rows rows, byte[] key, byte @Nullable [] value) {
        if (value == null) {
            rows.delete(family, key);
        } else {
            rows.put(family, key, value);
        }
    }
}
