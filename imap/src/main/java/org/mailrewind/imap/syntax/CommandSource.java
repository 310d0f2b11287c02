package org.mailrewind.imap.syntax;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The blocking byte stream that commands are read from. Its methods throw a BYE once the stream has ended. */
public interface CommandSource {
    /** Returns the bytes up to and including the next LF, or the next {@code maxBytes} bytes if they have no LF. */
    byte[] readLine(int maxBytes);

    /** Passes the next {@code sizeBytes} bytes to {@code consumer}, in pieces. */
    void readBytes(long sizeBytes, Consumer<ByteBuffer> consumer);

    /** Announces that the command will hold at least {@code sizeBytes}. Throws a BYE if there is no memory for them. */
    void reserveBytes(int sizeBytes);

    /** Sends the continuation request that a synchronizing literal waits for. */
    void requestLiteral();
}
