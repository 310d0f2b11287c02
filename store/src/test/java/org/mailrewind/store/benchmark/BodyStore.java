package org.mailrewind.store.benchmark;

import java.io.IOException;

/** The bodies of one shard replica. One thread writes, and any number read once it has finished. */
interface BodyStore extends AutoCloseable {
    void put(byte[] key, byte[] body) throws IOException;

    /** Returns the body, which must exist, after verifying its checksum. */
    byte[] get(byte[] key) throws IOException;

    void delete(byte[] key) throws IOException;

    /** Makes the writes so far durable, as a Raft checkpoint does. */
    void checkpoint() throws IOException;

    @Override
    void close() throws IOException;
}
