package org.mailrewind.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Small files that hold a 4-byte CRC-32C and the content that it covers. */
public final class ChecksummedFiles {
    private ChecksummedFiles() {}

    /** Creates or replaces {@code file}, atomically and durably. */
    public static void writeContent(Path file, byte[] content) throws IOException {
        DurableFiles.replaceFile(
                file,
                (_, channel) -> Channels.newOutputStream(channel)
                        .write(prependChecksum(content).array()));
        DurableFiles.sync(file.resolveSibling("."));
    }

    /** Returns the bytes of a file that holds {@code content}. */
    static ByteBuffer prependChecksum(byte[] content) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + content.length).put(Integer.BYTES, content);
        return bytes.putInt(0, LogRecord.computeChecksum(bytes, 0, bytes.limit()));
    }

    /** Returns the content, or nothing if it is empty or fails its checksum. Zeros alone would pass as empty. */
    public static Optional<ByteBuffer> readContent(Path file) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        boolean intact =
                bytes.limit() > Integer.BYTES && bytes.getInt(0) == LogRecord.computeChecksum(bytes, 0, bytes.limit());
        return intact ? Optional.of(bytes.position(Integer.BYTES)) : Optional.empty();
    }
}
