package org.mailrewind.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.wal.WalEntry;

/** Reads a replica's log and checkpoint for a backup. The methods block, and their thread must never be interrupted. */
public interface CommittedData {
    /** Hard links to a checkpoint's files, which keep their disk space until {@link #close}. */
    interface CheckpointLinks extends AutoCloseable {
        /** The checkpoint contains every entry up to this index, and possibly later ones. */
        long getIndex();

        Path getDirectory();

        /** A file can be longer than its listed size. */
        List<CheckpointManifest.File> listFiles();

        /** Repairs a file that differs from its listed checksum, and throws unless it is then intact. */
        void repairFile(String name) throws IOException;

        @Override
        void close() throws IOException;
    }

    /** Returns the index of the oldest entry that the log holds or would hold. */
    long getFirstIndex();

    /**
     * Returns consecutive entries from {@code firstIndex} to at most the committed {@code lastIndex}. It stops once they have
     * {@code maxBytes}, and at an entry that the log no longer holds or has yet to write.
     */
    List<WalEntry> readEntries(long firstIndex, long lastIndex, int maxBytes) throws IOException;

    /** Returns nothing if the replica has no checkpoint. */
    Optional<CheckpointLinks> linkLatestCheckpoint() throws IOException;
}
