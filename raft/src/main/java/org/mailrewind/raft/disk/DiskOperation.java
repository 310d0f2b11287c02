package org.mailrewind.raft.disk;

import java.io.IOException;

/** A step that blocks on disk I/O. */
@FunctionalInterface
public interface DiskOperation {
    void run() throws IOException;
}
