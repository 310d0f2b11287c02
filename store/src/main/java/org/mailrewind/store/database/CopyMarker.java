package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.database.RangeDigest.Start;

/**
 * Marks rows that came from a checkpoint, and so share any error of its writer. The file holds the key before which all
 * replicas have since agreed. Release 0.2.0 wrote none, so without it any generation but the first counts as a copy. One
 * thread at a time confirms ranges.
 *
 * @param directory see {@link Snapshot#getDirectory}
 */
public record CopyMarker(Path directory) {
    private static final Comparator<Start> ORDER = Comparator.comparing(Start::family)
            .thenComparing(Start::key, ByteString.unsignedLexicographicalComparator());

    private static final String ALL_ROWS = "all";

    private Path getFile() {
        return directory.resolve("copied");
    }

    void createFile(boolean copied) throws IOException {
        Files.writeString(getFile(), copied ? "" : ALL_ROWS, ISO_8859_1);
    }

    /** Returns whether no row before {@code end}, or with null no row at all, is an unconfirmed copy. */
    public boolean isConfirmed(@Nullable Start end) {
        String content = readContent();
        return content.equals(ALL_ROWS) || (end != null && ORDER.compare(end, Start.parse(content)) <= 0);
    }

    /** Records that all replicas agree from {@code start} to {@code end}. A range after a gap waits for the next pass. */
    public void confirmRange(Start start, @Nullable Start end) throws IOException {
        if (isConfirmed(end) || !isConfirmed(start)) {
            return;
        }
        // A write that a crash loses or cuts only confirms less.
        Files.writeString(getFile(), end == null ? ALL_ROWS : end.toString(), ISO_8859_1);
    }

    private String readContent() {
        try {
            return Files.readString(getFile(), ISO_8859_1);
        } catch (NoSuchFileException _) {
            return directory.endsWith(Long.toString(Database.FIRST_GENERATION_NUMBER)) ? ALL_ROWS : "";
        } catch (IOException _) {
            return "";
        }
    }
}
