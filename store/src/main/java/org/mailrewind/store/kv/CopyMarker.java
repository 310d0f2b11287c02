package org.mailrewind.store.kv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.RangeDigest.Start;

/**
 * Marks rows that came from a checkpoint, and so share any error of its writer. The file holds the key before which all
 * replicas have since agreed, and is deleted when they have agreed on every row. One thread at a time confirms ranges.
 *
 * @param directory see {@link Snapshot#getDirectory}
 */
public record CopyMarker(Path directory) {
    private static final Comparator<Start> ORDER = Comparator.comparing(Start::family)
            .thenComparing(Start::key, ByteString.unsignedLexicographicalComparator());

    private Path getFile() {
        return directory.resolve("copied");
    }

    void createFile() throws IOException {
        Files.createFile(getFile());
    }

    /** Returns whether no row before {@code end}, or with null no row at all, is an unconfirmed copy. */
    public boolean isConfirmed(@Nullable Start end) {
        return Files.notExists(getFile()) || (end != null && ORDER.compare(end, readConfirmedEnd()) <= 0);
    }

    /** Records that all replicas agree from {@code start} to {@code end}. A range after a gap waits for the next pass. */
    public void confirmRange(Start start, @Nullable Start end) throws IOException {
        if (isConfirmed(end) || !isConfirmed(start)) {
            return;
        }
        if (end == null) {
            Files.delete(getFile());
        } else {
            // A write that a crash loses or cuts only confirms less.
            Files.writeString(getFile(), end.toString(), ISO_8859_1);
        }
    }

    private Start readConfirmedEnd() {
        try {
            String[] fields = Files.readString(getFile(), ISO_8859_1).split(":", 2);
            return fields.length < 2
                    ? Start.FIRST
                    : new Start(
                            Family.valueOf(fields[0]),
                            ByteString.copyFrom(HexFormat.of().parseHex(fields[1])));
        } catch (IOException | IllegalArgumentException _) {
            return Start.FIRST;
        }
    }
}
