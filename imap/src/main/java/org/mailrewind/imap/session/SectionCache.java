package org.mailrewind.imap.session;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;

/** Keeps in a file the section that a session is downloading in chunks, so that a chunk does not load the email again. */
public final class SectionCache implements AutoCloseable {
    private record Entry(Object key, EmailSpool spool, ByteBuffer bytes) {}

    private final Transport transport;
    private final Duration expiryInterval;
    private @Nullable Entry entry;
    private boolean usedInInterval;
    private long intervalEndNanos;

    SectionCache(Transport transport, Duration expiryInterval) {
        this.expiryInterval = expiryInterval;
        this.transport = transport;
    }

    /** The result is valid until the next call of another method. */
    public @Nullable ByteBuffer find(Object key) {
        if (entry == null || !entry.key().equals(key)) {
            return null;
        }
        usedInInterval = true;
        return entry.bytes();
    }

    /** Replaces the cached section with what {@code loader} appends to {@code spool}, which this cache then owns. */
    public ByteBuffer load(Object key, EmailSpool spool, Consumer<EmailSpool> loader) {
        close();
        try {
            spool.moveToFile();
            loader.accept(spool);
            entry = new Entry(key, spool, spool.getBytes());
        } catch (RuntimeException e) {
            spool.close();
            throw e;
        }
        startInterval();
        return entry.bytes();
    }

    /** Drops a section that has not been read for a whole interval. Call it at each wake-up. */
    public void expireUnusedEntry() {
        if (entry != null && System.nanoTime() - intervalEndNanos >= 0) {
            if (usedInInterval) {
                startInterval();
            } else {
                close();
            }
        }
    }

    private void startInterval() {
        usedInInterval = false;
        intervalEndNanos = System.nanoTime() + expiryInterval.toNanos();
        transport.scheduleWakeUp(expiryInterval);
    }

    @Override
    public void close() {
        if (entry != null) {
            entry.spool().close();
            entry = null;
        }
    }
}
