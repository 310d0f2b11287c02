package org.mailrewind.store.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An immutable file with every verb after {@code startPosition} up to {@code endPosition}. Thread-safe. */
final class ReplaySegment {
    /** A change of the format changes the suffix, so that older files are deleted and rebuilt. */
    private static final String SUFFIX = ".replay8";

    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})" + Pattern.quote(SUFFIX));

    final Path path;
    final long startPosition;
    final long endPosition;
    final long sizeBytes;
    private SoftReference<@Nullable SegmentIndex> cachedIndex = new SoftReference<>(null);

    ReplaySegment(Path path, long startPosition, long endPosition) {
        this.path = path;
        this.startPosition = startPosition;
        this.endPosition = endPosition;
        sizeBytes = path.toFile().length();
    }

    static String formatFileName(long startPosition, long endPosition) {
        return startPosition + "-" + endPosition + SUFFIX;
    }

    /** Returns null if {@code path} does not name a segment of this format. */
    static @Nullable ReplaySegment parsePath(Path path) {
        Matcher name = FILE_NAME.matcher(path.getFileName().toString());
        return name.matches()
                ? new ReplaySegment(path, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
                : null;
    }

    RandomAccessFile openFile() throws IOException {
        return new RandomAccessFile(path.toFile(), "r");
    }

    synchronized SegmentIndex loadIndex() throws IOException {
        SegmentIndex index = cachedIndex.get();
        if (index == null) {
            try (RandomAccessFile file = openFile()) {
                index = SegmentIndex.read(path.getFileName().toString(), file);
            }
            cachedIndex = new SoftReference<>(index);
        }
        return index;
    }
}
