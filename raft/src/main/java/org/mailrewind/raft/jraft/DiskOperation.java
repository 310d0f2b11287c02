package org.mailrewind.raft.jraft;

import java.io.IOException;

/** A step that blocks on disk I/O. */
@FunctionalInterface
interface DiskOperation {
    void run() throws IOException;
}
