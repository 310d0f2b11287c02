package org.mailrewind.raft.integrity;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.PositionFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first entry of the last term that a state has applied, stored {@linkplain StateMachine#findStateDirectory with that
 * state}. An index alone cannot outrank a stale log whose unacknowledged tail reaches it. Not thread-safe.
 */
public final class AppliedTermFile {
    private static final Logger LOG = LoggerFactory.getLogger(AppliedTermFile.class);

    private record Version(Path directory, LogPosition termStart) {}

    private final StateMachine<?, ?> stateMachine;
    private @Nullable Version written;

    public AppliedTermFile(StateMachine<?, ?> stateMachine) {
        this.stateMachine = stateMachine;
    }

    private static PositionFile openFile(Path directory) {
        return new PositionFile(directory.resolve("applied-term"));
    }

    public Optional<LogPosition> readTermStart() {
        return stateMachine
                .findStateDirectory()
                .flatMap(directory -> openFile(directory).readContent())
                .map(content -> new LogPosition(content.getLong(), content.getLong()));
    }

    /** Writes the last of {@code termStarts} if it or the state's directory has changed, and syncs in the background. */
    public void recordTerm(List<LogPosition> termStarts) {
        Optional<Path> directory = stateMachine.findStateDirectory();
        if (directory.isEmpty() || termStarts.isEmpty()) {
            return;
        }
        Version version = new Version(directory.get(), termStarts.getLast());
        if (version.equals(written)) {
            return;
        }
        written = version;
        try (PositionFile file = openFile(version.directory())) {
            file.writeContent(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(version.termStart().term())
                    .putLong(version.termStart().index())
                    .array());
            Workers.runBlocking(file::syncContent);
        } catch (IOException e) {
            LOG.debug("Failed to close the term's file in {}", version.directory(), e);
        }
    }
}
