package org.mailrewind.raft.checkpoint;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.StateMachine;

/**
 * Decides whether a checkpoint is intact. The manifest's checksums show only that a file is unchanged since the
 * checkpoint was written, so the state machine also verifies the content. Any thread may call the methods, which block.
 * They throw {@link Checkpoint.DamagedException} for damage.
 */
public record CheckpointVerifier(StateMachine<?, ?> stateMachine, GroupDirectory directory) {
    /** Reads the whole checkpoint. Returns false if it is intact but its manifest has an outdated checksum. */
    public boolean verifyCheckpoint(Checkpoint checkpoint) throws IOException {
        checkpoint.verifyLibraryListing();
        checkpoint.verifyChecksums(name -> !stateMachine.isRepairedInPlace(name));
        verifyContent(checkpoint, Optional.empty(), () -> false);
        return !checkpoint.markOutdatedChecksums(stateMachine::isRepairedInPlace);
    }

    /** Verifies the bytes of {@code checkpoint} that it does not share with {@code previous} through hard links. */
    void verifyContent(Checkpoint checkpoint, Optional<Checkpoint> previous, BooleanSupplier isCancelled)
            throws IOException {
        Path links = directory.createVerificationPath();
        try {
            checkpoint.linkFilesInto(links);
            verifyFiles(links, previous, isCancelled);
        } finally {
            FileUtils.deleteQuietly(links.toFile());
        }
    }

    /** Like {@link #verifyContent}, for a directory whose files have the state machine's names. */
    public void verifyFiles(Path files, Optional<Checkpoint> previous, BooleanSupplier isCancelled) throws IOException {
        try {
            stateMachine.verifyCheckpoint(
                    files, previous.isPresent() ? previous.get().findSharedSizes(files) : Map.of(), isCancelled);
        } catch (CorruptCheckpointException e) {
            throw new Checkpoint.DamagedException("a checkpoint file is damaged: " + e.getMessage(), e);
        }
    }
}
