package org.mailrewind.raft.wal;

import java.nio.ByteBuffer;

/** One entry of a group's log. The log never changes the position of {@code payload}. */
public record WalEntry(long index, long term, boolean command, ByteBuffer payload) {}
