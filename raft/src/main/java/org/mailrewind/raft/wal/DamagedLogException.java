package org.mailrewind.raft.wal;

import java.io.IOException;

/** A record that was once synced no longer matches its checksum. */
public final class DamagedLogException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedLogException(String message) {
        super(message);
    }
}
