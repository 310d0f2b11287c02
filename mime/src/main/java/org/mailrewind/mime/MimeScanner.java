package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Finds the part boundaries of an email in one forward pass. A delimiter of any enclosing multipart ends a part
 * (RFC 2046 5.1.2), so a truncated inner multipart does not hide the parts after it.
 */
final class MimeScanner {
    private static final int NO_DELIMITER = -1;
    private static final int LINES_PER_PROGRESS_CALL = 4;

    private final ByteBuffer email;
    private final int limit;
    private final DecodingVersion version;
    private final IntConsumer headerListener;
    private final LongConsumer retainedMemory;
    private final Runnable progressListener;
    private int comparedLineCount;

    /** The boundaries of the open multiparts, outermost first. */
    private final List<byte[]> boundaries = new ArrayList<>();

    private int partCount;

    /** Where the last scan stopped: the start of a delimiter line, or {@code limit}. */
    private int stopIndex;

    /** The index in {@code boundaries} of the delimiter at {@code stopIndex}, or {@link #NO_DELIMITER}. */
    private int stopLevel = NO_DELIMITER;

    MimeScanner(
            ByteBuffer email,
            DecodingVersion version,
            IntConsumer headerListener,
            LongConsumer retainedMemory,
            Runnable progressListener) {
        this.version = version;
        this.progressListener = progressListener;
        this.headerListener = headerListener;
        this.retainedMemory = retainedMemory;
        this.email = email;
        this.limit = email.limit();
    }

    MimePart scanEmail() {
        return scanPart(email.position(), 0, false);
    }

    private MimePart scanPart(int start, int depth, boolean inDigest) {
        partCount++;
        boolean mayNest = depth < MimePart.MAX_DEPTH && partCount < MimePart.MAX_PART_COUNT;
        int headerEnd = findHeaderEnd(start);
        headerListener.accept(headerEnd - start);
        progressListener.run();
        PartHeader header = PartHeader.parse(email, start, headerEnd, inDigest, mayNest, version);
        retainedMemory.accept(header.estimateRetainedBytes() + (email.hasArray() ? 0 : headerEnd - start));
        return switch (header.kind()) {
            case MULTIPART -> scanMultipart(header, depth);
            case MESSAGE -> {
                MimePart child = scanPart(header.end(), depth + 1, false);
                yield new MimePart(email, header, child.getEnd(), List.of(child), header.end(), child.getEnd());
            }
            case LEAF -> createLeaf(header, scanContent(header.end()));
        };
    }

    private MimePart scanMultipart(PartHeader header, int depth) {
        String boundary = header.boundary();
        int level = boundaries.size();
        if (boundary != null && !boundary.isEmpty()) {
            boundaries.add(boundary.getBytes(UTF_8));
        }
        int preambleEnd = scanContent(header.end());
        List<MimePart> children = new ArrayList<>();
        while (stopLevel == level && !isClosingDelimiter()) {
            children.add(scanPart(
                    findNextLine(stopIndex), depth + 1, header.subtype().equals("digest")));
        }
        boundaries.subList(level, boundaries.size()).clear();
        if (children.isEmpty()) {
            children.add(
                    createLeaf(PartHeader.parse(email, preambleEnd, preambleEnd, false, false, version), preambleEnd));
        }
        int end = children.getLast().getEnd();
        int epilogueStart = end;
        if (stopLevel == level) {
            epilogueStart = findNextLine(stopIndex);
            end = scanContent(epilogueStart);
        }
        return new MimePart(email, header, end, List.copyOf(children), preambleEnd, epilogueStart);
    }

    private MimePart createLeaf(PartHeader header, int end) {
        return new MimePart(email, header, end, List.of(), header.end(), end);
    }

    /** A header block ends after a blank line or, in broken mail, before a delimiter. */
    private int findHeaderEnd(int start) {
        int lineStart = start;
        while (lineStart < limit && matchDelimiter(lineStart) == NO_DELIMITER) {
            int lineFeed = Bytes.find(email, lineStart, limit, '\n');
            if (lineFeed == limit) {
                return limit;
            }
            if (HeaderBlock.isBlankLine(email, lineStart, lineFeed)) {
                return lineFeed + 1;
            }
            lineStart = lineFeed + 1;
        }
        return lineStart;
    }

    /** Stops at the next delimiter and returns the end of the content that begins at the line start {@code start}. */
    private int scanContent(int start) {
        int lineStart = boundaries.isEmpty() ? limit : start;
        while (lineStart < limit) {
            stopLevel = matchDelimiter(lineStart);
            if (stopLevel != NO_DELIMITER) {
                stopIndex = lineStart;
                int lineBreakLength = lineStart - 2 >= start && email.get(lineStart - 2) == '\r' ? 2 : 1;
                return Math.max(start, lineStart - lineBreakLength);
            }
            lineStart = findHyphenLine(lineStart);
        }
        stopLevel = NO_DELIMITER;
        stopIndex = limit;
        return limit;
    }

    /**
     * Returns the start of the first line after the one at {@code index} that begins with a hyphen, or {@code limit}.
     * Base64 has no hyphen, so one search passes a whole attachment.
     */
    private int findHyphenLine(int index) {
        int hyphen = index;
        do {
            hyphen = Bytes.find(email, findNextLine(hyphen), limit, '-');
        } while (hyphen < limit && email.get(hyphen - 1) != '\n');
        return hyphen;
    }

    /** Returns the level of the longest boundary that the line starts with; the innermost wins a tie. */
    private int matchDelimiter(int lineStart) {
        if (++comparedLineCount % LINES_PER_PROGRESS_CALL == 0) {
            progressListener.run();
        }
        int bestLevel = NO_DELIMITER;
        if (partCount < MimePart.MAX_PART_COUNT && hasTwoHyphens(lineStart)) {
            int bestLength = 0;
            for (int level = boundaries.size() - 1; level >= 0; level--) {
                byte[] boundary = boundaries.get(level);
                if (boundary.length > bestLength && startsWith(lineStart + 2, boundary)) {
                    bestLevel = level;
                    bestLength = boundary.length;
                }
            }
        }
        return bestLevel;
    }

    private boolean isClosingDelimiter() {
        return hasTwoHyphens(stopIndex + 2 + boundaries.get(stopLevel).length);
    }

    private boolean hasTwoHyphens(int index) {
        return index + 1 < limit && email.get(index) == '-' && email.get(index + 1) == '-';
    }

    private boolean startsWith(int start, byte[] prefix) {
        if (prefix.length > limit - start) {
            return false;
        }
        for (int index = 0; index < prefix.length; index++) {
            if (email.get(start + index) != prefix[index]) {
                return false;
            }
        }
        return true;
    }

    private int findNextLine(int index) {
        return Math.min(Bytes.find(email, index, limit, '\n') + 1, limit);
    }
}
