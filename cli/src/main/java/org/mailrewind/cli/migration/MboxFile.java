package org.mailrewind.cli.migration;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits an mbox file into emails. Writers differ in the separator's date and in whether they quote body lines that
 * start with "From ", so a separator is recognized by its context. Strings hold one char per byte.
 */
final class MboxFile {
    static final String OFFSET = "[-+]\\d\\d(?::?\\d\\d)?";

    /** The date of a standard separator. Its groups are month, day, time, zone, year and another offset. */
    static final Pattern SEPARATOR_DATE = Pattern.compile("([A-Z][a-z]{2}) +(\\d{1,2}) +(\\d{1,2}:\\d\\d(?::\\d\\d)?) +"
            + "(?:(" + OFFSET + "|[A-Z]{2,5}(?: [A-Z]{3,5})?) )?(\\d{4})(?: +(?:GMT|UTC)?(" + OFFSET + "))?");

    /** Has at most a sender, or a time or year in any format. */
    private static final Pattern POSSIBLE_SEPARATOR =
            Pattern.compile("(?s)From (?:\\S*\\s*|.*(?:\\d:\\d\\d|\\d{4}).*)");

    private static final Pattern FIELD = Pattern.compile("[!-9;-~]+[ \t]*:|>From ");
    private static final Pattern COMMON_FIELD = Pattern.compile(
            "(?i)(?:From|To|Date|Subject|Message-ID|Received|Return-Path|Delivered-To|MIME-Version|X-Mozilla-Status):");
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)Content-Length:\\s*(\\d{1,18})\\s*");
    private static final Pattern QUOTED_FROM = Pattern.compile("(?md)^>(>*From )");
    private static final String BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

    // These bound what is examined to classify a line, not the size of an email.
    private static final int MAX_EXAMINED_LINE_BYTES = 1000;
    private static final int MAX_EXAMINED_FIELD_COUNT = 1000;

    /**
     * One email, at {@code [startOffset, endOffset)}.
     *
     * @param quoted false if a correct Content-Length delimits the email, because such writers quote nothing
     */
    record Entry(String separator, long startOffset, long endOffset, boolean quoted) {}

    private record Header(List<String> fields, long endOffset) {}

    private final Path file;
    private final MemorySegment bytes;

    MboxFile(Path file) throws IOException {
        this.file = file;
        if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
            throw new IOException(file + " is not a regular file; write the mbox to a file, and import that");
        }
        try (FileChannel channel = FileChannel.open(file)) {
            bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
    }

    List<Entry> listEntries() throws IOException {
        long offset = skipBlankLines(readLine(0).startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0);
        if (offset < bytes.byteSize()
                && !POSSIBLE_SEPARATOR.matcher(readLine(offset)).matches()) {
            throw new IOException(file + " is not an mbox file: it does not start with a `From SENDER DATE` line");
        }
        if (readLine(offset).strip().contains("\r")) {
            throw new IOException(file + " ends its lines with CR alone; convert them to LF or CRLF");
        }
        List<Entry> entries = new ArrayList<>();
        while (offset < bytes.byteSize()) {
            long startOffset = findLineEnd(offset);
            long declaredEnd = findDeclaredEnd(startOffset);
            long nextOffset = declaredEnd < 0 ? findSeparator(startOffset) : skipBlankLines(declaredEnd);
            // The empty line before the next separator belongs to the mbox format.
            String tail = readText(Math.max(startOffset, nextOffset - 3), nextOffset);
            int paddingBytes = tail.endsWith("\n\n") ? 1 : tail.endsWith("\n\r\n") ? 2 : 0;
            entries.add(new Entry(
                    readLine(offset), startOffset, Math.max(declaredEnd, nextOffset - paddingBytes), declaredEnd < 0));
            offset = nextOffset;
        }
        return entries;
    }

    /** Returns the email in its wire form. */
    byte[] readEmail(Entry entry) {
        String text = readText(entry.startOffset(), entry.endOffset());
        return LineEndings.convertToCrlf((entry.quoted() ? unquoteText(text) : text).getBytes(ISO_8859_1));
    }

    static String unquoteText(String text) {
        return QUOTED_FROM.matcher(text).replaceAll("$1");
    }

    /** Returns the end that the email's Content-Length gives, or -1 unless a separator or the file's end follows it. */
    private long findDeclaredEnd(long startOffset) {
        Header header = readHeader(startOffset);
        for (String field : header.fields()) {
            Matcher length = CONTENT_LENGTH.matcher(field);
            long end = length.matches()
                    ? findLineEnd(header.endOffset()) + Long.parseLong(length.group(1))
                    : Long.MAX_VALUE;
            if (end <= bytes.byteSize() && readLine(header.endOffset()).isBlank()) {
                long next = skipBlankLines(end);
                if (next == bytes.byteSize() || (bytes.get(JAVA_BYTE, next - 1) == '\n' && isSeparator(next, true))) {
                    return end;
                }
            }
        }
        return -1;
    }

    /** Returns the offset of the next separator, or the size of the file. */
    private long findSeparator(long startOffset) {
        long offset = startOffset;
        boolean followsBlankLine = false;
        while (offset < bytes.byteSize() && !isSeparator(offset, followsBlankLine)) {
            followsBlankLine = readLine(offset).isBlank();
            offset = findLineEnd(offset);
        }
        return offset;
    }

    private boolean isSeparator(long offset, boolean followsBlankLine) {
        String line = bytes.get(JAVA_BYTE, offset) == 'F' ? readLine(offset) : "";
        if (!POSSIBLE_SEPARATOR.matcher(line).matches()) {
            return false;
        }
        List<String> fields = readHeader(findLineEnd(offset)).fields();
        Matcher date = SEPARATOR_DATE.matcher(line);
        if (date.find()) {
            boolean startsEmailWithoutHeader = followsBlankLine
                    && line.substring(date.end()).isBlank()
                    && readLine(findLineEnd(offset)).isBlank();
            return !fields.isEmpty() || startsEmailWithoutHeader;
        }
        return fields.stream()
                        .filter(field -> COMMON_FIELD.matcher(field).lookingAt())
                        .count()
                >= (followsBlankLine ? 1 : 2);
    }

    /** Reads the first line of each field, up to the first line that belongs to none. */
    private Header readHeader(long startOffset) {
        List<String> fields = new ArrayList<>();
        long offset = startOffset;
        while (fields.size() < MAX_EXAMINED_FIELD_COUNT) {
            String line = readLine(offset);
            if (FIELD.matcher(line).lookingAt()) {
                fields.add(line);
            } else if (fields.isEmpty() || !(line.startsWith(" ") || line.startsWith("\t"))) {
                break;
            }
            offset = findLineEnd(offset);
        }
        return new Header(fields, offset);
    }

    private long skipBlankLines(long startOffset) {
        long offset = startOffset;
        while (offset < bytes.byteSize() && readLine(offset).isBlank()) {
            offset = findLineEnd(offset);
        }
        return offset;
    }

    /** Returns the offset after the next line feed, or the size of the file. */
    private long findLineEnd(long startOffset) {
        for (long offset = startOffset; offset < bytes.byteSize(); offset++) {
            if (bytes.get(JAVA_BYTE, offset) == '\n') {
                return offset + 1;
            }
        }
        return bytes.byteSize();
    }

    /** A truncated line ends with an ellipsis, so it is never blank. */
    private String readLine(long offset) {
        long end = findLineEnd(offset);
        return end - offset <= MAX_EXAMINED_LINE_BYTES
                ? readText(offset, end)
                : readText(offset, offset + MAX_EXAMINED_LINE_BYTES) + "...";
    }

    private String readText(long startOffset, long endOffset) {
        return new String(bytes.asSlice(startOffset, endOffset - startOffset).toArray(JAVA_BYTE), ISO_8859_1);
    }
}
