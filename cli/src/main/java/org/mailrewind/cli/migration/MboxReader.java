package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.FolderNames;

/** Reads an mbox file as one folder. */
public final class MboxReader {
    /** These headers hold a mail client's state, so they are no part of a message's identity. */
    private static final Pattern STATE_HEADERS = Pattern.compile(
            "(?mi)^(?:(?:X-)?Status|X-Keywords|X-UID|X-IMAPbase|X-Mozilla-(?:Status2?|Keys)|Content-Length|Lines):.*\r\n");

    /** Thunderbird's exporters write the year before the time. */
    private static final Pattern YEAR_BEFORE_TIME = Pattern.compile(" (\\d{4}) (\\d\\d:\\d\\d(?::\\d\\d)?)(?: GMT)?");

    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("MMM d H:mm[:ss] uuuu", Locale.US);
    private static final String LABELS_WARNING = "the labels in " + MboxFlags.LABELS_FIELD
            + " became flags and keywords, not folders; search by keyword to move messages such as Sent, Spam and Trash";

    private MboxReader() {}

    /** Lists the messages. Only one email is in memory at a time. */
    public static SourceFolder readFolder(Path file, String folderName) throws IOException {
        MboxFile mbox = new MboxFile(file);
        Instant fileTime = Files.getLastModifiedTime(file).toInstant();
        List<SourceFolder.Message> messages = new ArrayList<>();
        Map<String, Integer> copyCounts = new HashMap<>();
        boolean hasLabels = false;
        for (MboxFile.Entry entry : mbox.listEntries()) {
            byte[] email = mbox.readEmail(entry);
            HeaderBlock headers = HeaderBlock.of(email);
            // UW-IMAP and Dovecot keep the folder's counters in a first message that they never show.
            if (messages.isEmpty() && headers.findFirst("X-IMAP") != null) {
                continue;
            }
            hasLabels |= headers.findFirst(MboxFlags.LABELS_FIELD) != null;
            String digest = DigestUtils.sha256Hex(STATE_HEADERS
                    .matcher(new String(email, ISO_8859_1))
                    .replaceAll("")
                    .getBytes(ISO_8859_1));
            messages.add(new SourceFolder.Message(
                    "mbox:" + digest + ":" + copyCounts.merge(digest, 1, Integer::sum),
                    file + ", message " + (messages.size() + 1),
                    0,
                    null,
                    MboxFlags.parse(headers),
                    parseSeparatorDate(entry.separator())
                            .or(() -> parseHeaderDate(headers))
                            .orElse(fileTime),
                    () -> mbox.readEmail(entry)));
        }
        List<String> warnings = messages.isEmpty()
                ? List.of(file + " holds no messages")
                : hasLabels ? List.of(LABELS_WARNING) : List.of();
        return new SourceFolder(FolderNames.validate(folderName), 0, 0, true, messages, warnings);
    }

    /** The date is in UTC unless it has an offset. */
    private static Optional<Instant> parseSeparatorDate(String separator) {
        Matcher date = MboxFile.SEPARATOR_DATE.matcher(
                YEAR_BEFORE_TIME.matcher(separator).replaceFirst(" $2 $1 "));
        if (!date.find()) {
            return Optional.empty();
        }
        String offset = date.group(4) != null ? date.group(4) : date.group(6);
        String text = String.join(" ", date.group(1), date.group(2), date.group(3), date.group(5));
        try {
            return Optional.of(
                    LocalDateTime.parse(text, DATE).toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset)));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static Optional<Instant> parseHeaderDate(HeaderBlock headers) {
        return Optional.ofNullable(headers.findFirst("Date"))
                .map(HeaderField::parseDate)
                .map(OffsetDateTime::toInstant);
    }
}
