package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Flags;

/** Reads an mbox file, with mboxrd quoting and the status headers of mutt, Dovecot and Thunderbird. */
public final class MboxReader {
    /** A separator has a date, which tells it from an unquoted body line that starts with "From ". */
    private static final Pattern SEPARATOR = Pattern.compile(
            "From .*?[A-Z][a-z]{2},? +([A-Z][a-z]{2}) +(\\d{1,2}) +(\\d\\d:\\d\\d(?::\\d\\d)?) +(?:([-+]\\d{4}) |[A-Z]{3,5} )?(\\d{4})(?: +([-+]\\d{4}))?.*\\s*|From (?:- ?)?\r?\n");

    private static final Pattern QUOTED_FROM = Pattern.compile("(?md)^>(>*From )");
    /** These headers hold a mail client's state, so they are no part of a message's identity. */
    private static final Pattern STATE_HEADERS = Pattern.compile(
            "(?mi)^(?:(?:X-)?Status|X-Keywords|X-UID|X-IMAPbase|X-Mozilla-(?:Status2?|Keys)|Content-Length|Lines):.*\r\n");

    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("MMM d HH:mm[:ss] uuuu", Locale.US);
    private static final Map<Character, Integer> STATUS_BITS =
            Map.of('R', Flags.SEEN, 'A', Flags.ANSWERED, 'F', Flags.FLAGGED, 'D', Flags.DELETED, 'T', Flags.DRAFT);
    private static final int MOZILLA_FLAG_MASK = Flags.SEEN | Flags.ANSWERED | Flags.FLAGGED | Flags.DELETED;

    private final Path file;
    private final List<SourceFolder.Message> messages = new ArrayList<>();
    private final Map<String, Integer> copyCounts = new HashMap<>();

    private MboxReader(Path file) {
        this.file = file;
    }

    /** Lists the messages as one folder. Only one email is in memory at a time. */
    public static SourceFolder readFolder(Path file, String folderName) throws IOException {
        MboxReader reader = new MboxReader(file);
        reader.scanFile();
        return new SourceFolder(folderName, 0, 0, true, reader.messages);
    }

    private void scanFile() throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            Matcher separator = null;
            long offset = 0;
            long startOffset = 0;
            for (String line = readLine(input); !line.isEmpty(); offset += line.length(), line = readLine(input)) {
                String text = offset == 0 ? line.replaceFirst("^\u00EF\u00BB\u00BF", "") : line;
                Matcher candidate = text.startsWith("From ") ? SEPARATOR.matcher(text) : null;
                if (candidate != null && candidate.matches()) {
                    if (separator != null) {
                        addMessage(separator, startOffset, offset);
                    }
                    separator = candidate;
                    startOffset = offset + line.length();
                } else if (separator == null && !text.isBlank()) {
                    throw new IOException(
                            file + " is not an mbox file: it does not start with a `From SENDER DATE` line");
                }
            }
            if (separator != null) {
                addMessage(separator, startOffset, offset);
            }
        }
    }

    private void addMessage(Matcher separator, long startOffset, long endOffset) throws IOException {
        byte[] email = readEmail(startOffset, endOffset);
        HeaderBlock headers = HeaderBlock.of(email);
        // UW-IMAP and Dovecot keep the folder's counters in a first message that they never show.
        if (messages.isEmpty() && headers.findFirst("X-IMAP") != null) {
            return;
        }
        String digest = DigestUtils.sha256Hex(STATE_HEADERS
                .matcher(new String(email, ISO_8859_1))
                .replaceAll("")
                .getBytes(ISO_8859_1));
        messages.add(new SourceFolder.Message(
                "mbox:" + digest + ":" + copyCounts.merge(digest, 1, Integer::sum),
                file + ", message " + (messages.size() + 1),
                0,
                parseFlags(headers),
                parseDate(separator, headers),
                () -> readEmail(startOffset, endOffset)));
    }

    private byte[] readEmail(long startOffset, long endOffset) throws IOException {
        byte[] stored = new byte[Math.toIntExact(endOffset - startOffset)];
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(startOffset);
            input.readFully(stored);
        }
        String text = new String(stored, ISO_8859_1);
        // The empty line before the next separator belongs to the mbox format.
        int paddingChars = text.endsWith("\n\n") ? 1 : text.endsWith("\n\r\n") ? 2 : 0;
        String unquoted = QUOTED_FROM
                .matcher(text.substring(0, text.length() - paddingChars))
                .replaceAll("$1");
        return LineEndings.convertToCrlf(unquoted.getBytes(ISO_8859_1));
    }

    private static List<String> parseFlags(HeaderBlock headers) {
        int systemBits = (getValue(headers, "Status") + getValue(headers, "X-Status"))
                .chars()
                .map(letter -> STATUS_BITS.getOrDefault((char) letter, 0))
                .reduce(0, (first, second) -> first | second);
        String mozillaStatus = getValue(headers, "X-Mozilla-Status");
        if (mozillaStatus.matches("\\p{XDigit}{4}")) {
            systemBits |= Integer.parseInt(mozillaStatus, 16) & MOZILLA_FLAG_MASK;
        }
        List<String> flags = new ArrayList<>(Flags.toNames(Flags.of(systemBits)));
        Arrays.stream((getValue(headers, "X-Keywords") + " " + getValue(headers, "X-Mozilla-Keys")).split("[ ,\t]+"))
                .filter(Flags::isValidKeyword)
                .forEach(flags::add);
        return flags;
    }

    /** Takes the separator's date (UTC unless it has an offset), then the Date header, then the file's time. */
    private Instant parseDate(Matcher separator, HeaderBlock headers) throws IOException {
        try {
            String offset = separator.group(4) != null ? separator.group(4) : separator.group(6);
            return LocalDateTime.parse(
                            String.join(
                                    " ",
                                    separator.group(1),
                                    separator.group(2),
                                    separator.group(3),
                                    separator.group(5)),
                            DATE)
                    .toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
        } catch (DateTimeException e) {
            HeaderField field = headers.findFirst("Date");
            OffsetDateTime date = field == null ? null : field.parseDate();
            return date == null ? Files.getLastModifiedTime(file).toInstant() : date.toInstant();
        }
    }

    private static String getValue(HeaderBlock headers, String name) {
        HeaderField field = headers.findFirst(name);
        return field == null ? "" : field.getValue();
    }

    /** Returns one char per byte, with the line terminator. The result is empty at the end of the input. */
    private static String readLine(InputStream input) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int value = input.read(); value >= 0; value = input.read()) {
            line.write(value);
            if (value == '\n') {
                break;
            }
        }
        return line.toString(ISO_8859_1);
    }
}
