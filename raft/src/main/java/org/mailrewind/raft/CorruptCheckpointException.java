package org.mailrewind.raft;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The state machine has found damage in the files of a checkpoint that it writes or verifies. */
public final class CorruptCheckpointException extends IOException {
    private static final long serialVersionUID = 1;

    private final @Nullable String fileName;

    public CorruptCheckpointException(@Nullable String fileName, Throwable cause) {
        super(cause.getMessage(), cause);
        this.fileName = fileName;
    }

    /** Returns the name of the damaged file, or null if it is unknown. */
    public @Nullable String getFileName() {
        return fileName;
    }
}
