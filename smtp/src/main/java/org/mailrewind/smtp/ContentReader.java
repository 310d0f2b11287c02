package org.mailrewind.smtp;

import io.netty.buffer.ByteBuf;

/** Reads the bytes that follow a DATA or BDAT command. */
@FunctionalInterface
interface ContentReader {
    /** Consumes what it can of {@code input}, and returns true once it has consumed the end of the content. */
    boolean readContent(ByteBuf input);
}
