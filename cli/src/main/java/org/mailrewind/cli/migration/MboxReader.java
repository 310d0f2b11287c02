package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Map.entry;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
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
    /** The UIDVALIDITY and the last UID, which keywords may follow. */
    private static final Pattern FOLDER_COUNTERS = Pattern.compile("(?s)\\d+ +\\d+(?:\\s.*)?");

    /** The zones of RFC 5322, and others whose names have one common meaning. */
    private static final Map<Integer, List<String>> ZONES_BY_OFFSET_HOURS = Map.ofEntries(
            entry(-10, List.of("HST")),
            entry(-9, List.of("AKST")),
            entry(-8, List.of("PST", "AKDT")),
            entry(-7, List.of("MST", "PDT")),
            entry(-6, List.of("CST", "MDT")),
            entry(-5, List.of("EST", "CDT")),
            entry(-4, List.of("EDT")),
            entry(0, List.of("UT", "UTC", "GMT", "WET")),
            entry(1, List.of("CET", "MET", "MEZ", "BST", "WEST", "WET DST")),
            entry(2, List.of("CEST", "MEST", "MESZ", "EET", "MET DST")),
            entry(3, List.of("EEST", "EET DST")),
            entry(9, List.of("JST", "KST")),
            entry(10, List.of("AEST")),
            entry(11, List.of("AEDT")),
            entry(12, List.of("NZST")),
            entry(13, List.of("NZDT")));

    /** The lines that release 0.2.0 left out of an email's identity. */
    private static final Pattern PREVIOUS_STATE_LINES = Pattern.compile(
            "(?mi)^(?:(?:X-)?Status|X-Keywords|X-UID|X-IMAPbase|X-Mozilla-(?:Status2?|Keys)|Content-Length|Lines):.*\r\n");

    private static final Pattern FIELD_BOUNDARY = Pattern.compile("(?<=\n)(?![ \t])");
    private static final Pattern TRAILING_ZONE = Pattern.compile(" +([A-Z]{2,5})\\s*");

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
        Map<String, Integer> previousCopyCounts = new HashMap<>();
        List<String> warnings = new ArrayList<>();
        List<MboxFile.Entry> entries = mbox.listEntries();
        List<List<String>> labelsByMessage = entries.stream()
                .map(entry -> MboxFlags.listLabels(HeaderBlock.of(mbox.readEmail(entry))))
                .filter(labels -> !labels.isEmpty())
                .toList();
        GmailLanguage language = GmailLanguage.detect(labelsByMessage).orElse(null);
        for (int index = 0; index < entries.size(); index++) {
            MboxFile.Entry entry = entries.get(index);
            byte[] email = mbox.readEmail(entry);
            HeaderBlock headers = HeaderBlock.of(email);
            if (index == 0 && isPseudoMessage(headers)) {
                warnings.add("the first entry of " + file + " is skipped, because it holds only the folder's counters");
                continue;
            }
            List<String> losses = new ArrayList<>();
            List<String> flags = MboxFlags.parse(headers, language, losses);
            Instant date = parseSeparatorDate(entry.separator(), losses)
                    .or(() -> parseHeaderDate(headers))
                    .orElse(fileTime);
            messages.add(new SourceFolder.Message(
                    SourceFolder.Origin.MBOX,
                    createSourceId(computeIdentity(email), copyCounts),
                    createSourceId(computePreviousIdentity(email), previousCopyCounts),
                    file + ", message " + (messages.size() + 1),
                    0,
                    null,
                    flags,
                    date,
                    0,
                    List.copyOf(losses),
                    new EntryReader(mbox, entry)));
        }
        if (messages.isEmpty()) {
            warnings.add(file + " holds no messages");
        } else if (!labelsByMessage.isEmpty()) {
            warnings.add(LABELS_WARNING);
        }
        return new SourceFolder(
                FolderNames.validate(folderName), SourceFolder.Kind.PRESENT, 0, 0, true, messages, warnings);
    }

    private record EntryReader(MboxFile mbox, MboxFile.Entry entry) implements SourceFolder.ContentReader {
        @Override
        public byte[] readEmail() {
            return mbox.readEmail(entry);
        }

        /** That release unquoted the lines of an email with a Content-Length too. */
        @Override
        public Optional<byte[]> findReleasedVariant(byte[] email) {
            return entry.quoted()
                    ? Optional.empty()
                    : Optional.of(MboxFile.unquoteText(new String(email, ISO_8859_1))
                                    .getBytes(ISO_8859_1))
                            .filter(unquoted -> unquoted.length != email.length);
        }
    }

    /** UW-IMAP and Dovecot keep the folder's counters in a first message that they never show. */
    private static boolean isPseudoMessage(HeaderBlock headers) {
        String counters = headers.findText("X-IMAP");
        return counters != null && FOLDER_COUNTERS.matcher(counters).matches() && headers.findFirst("Received") == null;
    }

    private static String createSourceId(String digest, Map<String, Integer> copyCounts) {
        return "mbox:" + digest + ":" + copyCounts.merge(digest, 1, Integer::sum);
    }

    private static String computePreviousIdentity(byte[] email) {
        return DigestUtils.sha256Hex(PREVIOUS_STATE_LINES
                .matcher(new String(email, ISO_8859_1))
                .replaceAll("")
                .getBytes(ISO_8859_1));
    }

    /** Returns the digest of {@code email} without the header fields that hold a mail client's state. */
    private static String computeIdentity(byte[] email) {
        int headerBytes = HeaderBlock.findEnd(ByteBuffer.wrap(email));
        MessageDigest digest = DigestUtils.getSha256Digest();
        for (String text : FIELD_BOUNDARY.split(new String(email, 0, headerBytes, ISO_8859_1), 0)) {
            byte[] field = text.getBytes(ISO_8859_1);
            if (HeaderBlock.of(field).streamFields().noneMatch(MboxFlags::isStateField)) {
                digest.update(field);
            }
        }
        digest.update(email, headerBytes, email.length - headerBytes);
        return HexFormat.of().formatHex(digest.digest());
    }

    /** The date is in UTC unless it has a zone. An unknown zone is added to {@code losses}. */
    private static Optional<Instant> parseSeparatorDate(String separator, List<String> losses) {
        String line = YEAR_BEFORE_TIME.matcher(separator).replaceFirst(" $2 $1 ");
        Matcher date = MboxFile.SEPARATOR_DATE.matcher(line);
        if (!date.find()) {
            return Optional.empty();
        }
        Matcher trailingZone = TRAILING_ZONE.matcher(line.substring(date.end()));
        String zone = date.group(6) != null ? date.group(6) : date.group(4);
        if (zone == null) {
            zone = trailingZone.matches() ? trailingZone.group(1) : "UTC";
        }
        String text = String.join(" ", date.group(1), date.group(2), date.group(3), date.group(5));
        try {
            return Optional.of(LocalDateTime.parse(text, DATE).toInstant(parseZone(zone, losses)));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static ZoneOffset parseZone(String zone, List<String> losses) {
        if (!Character.isLetter(zone.charAt(0))) {
            return ZoneOffset.of(zone);
        }
        for (Map.Entry<Integer, List<String>> zones : ZONES_BY_OFFSET_HOURS.entrySet()) {
            if (zones.getValue().contains(zone)) {
                return ZoneOffset.ofHours(zones.getKey());
            }
        }
        losses.add("its date is read as UTC, because the time zone " + zone + " is unknown or ambiguous");
        return ZoneOffset.UTC;
    }

    private static Optional<Instant> parseHeaderDate(HeaderBlock headers) {
        return Optional.ofNullable(headers.findFirst("Date"))
                .map(HeaderField::parseDate)
                .map(OffsetDateTime::toInstant);
    }
}
