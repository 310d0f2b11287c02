package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.RenewalBounds;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a node's {@link RenewalWitness}. The other nodes have copies, so a failure of this disk stops no request. */
public final class RenewalFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RenewalFile.class);
    private static final long WRITE_TIMEOUT_MS = 1000;

    private final Path file;
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("renewal-writer").daemon().factory());

    public RenewalFile(Path dataDirectory) {
        this.file = dataDirectory.resolve("renewals.pb");
    }

    /** Returns a witness that starts with the file's bounds, and writes each change to it. */
    public RenewalWitness loadWitness() {
        return new RenewalWitness(
                readBounds(),
                bounds -> CompletableFuture.runAsync(() -> writeBounds(bounds), writerThread)
                        .completeOnTimeout(null, WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS));
    }

    private RenewalBounds readBounds() {
        try {
            if (Files.exists(file)) {
                ByteBuffer content =
                        ChecksummedFiles.readContent(file).orElseThrow(() -> new IOException("checksum mismatch"));
                return RenewalBounds.parseFrom(content);
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}; the other nodes will supply its content: {}", file, e.toString());
        }
        return RenewalBounds.getDefaultInstance();
    }

    private void writeBounds(RenewalBounds bounds) {
        try {
            ChecksummedFiles.writeContent(file, bounds.toByteArray());
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }

    @Override
    public void close() {
        writerThread.shutdown();
    }
}
