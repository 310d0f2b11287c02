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
import java.time.ZoneId;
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
            entry(0, List.of("Z", "UT", "UTC", "GMT", "WET")),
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
    private static final Pattern ZONE =
            Pattern.compile(" *(?:GMT|UTC)?(" + MboxFile.OFFSET + "|Z|[A-Z]{2,5}(?: DST)?)(?![A-Za-z])");
    private static final Pattern TIME = Pattern.compile("\\d:\\d\\d");
    private static final Pattern DAY_FIRST_DATE =
            Pattern.compile(" (\\d{1,2}) ([A-Z][a-z]{2}) (\\d{4}) +(\\d{1,2}:\\d\\d(?::\\d\\d)?)");
    private static final Pattern ISO_DATE =
            Pattern.compile(" (\\d{4}-\\d\\d-\\d\\d)[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?)");

    /** Thunderbird's exporters write the year before the time. */
    private static final Pattern YEAR_BEFORE_TIME =
            Pattern.compile("([A-Z][a-z]{2} +\\d{1,2}) (\\d{4}) (\\d\\d:\\d\\d(?::\\d\\d)?)");

    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("MMM d H:mm[:ss] uuuu", Locale.US);
    private static final String LABELS_WARNING = "the labels in " + MboxFlags.LABELS_FIELD
            + " became flags and keywords, not folders; search by keyword to move messages such as Sent, Spam and Trash";

    private MboxReader() {}

    /**
     * Lists the messages. Only one email is in memory at a time.
     *
     * @param localZone applies to a separator's date that has no zone
     */
    public static SourceFolder readFolder(Path file, String folderName, ZoneId localZone) throws IOException {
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
            Instant date = parseSeparatorDate(entry.separator(), localZone, losses)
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

    /** Mail programs write a date without a zone in {@code localZone}. What is not understood is added to {@code losses}. */
    private static Optional<Instant> parseSeparatorDate(String separator, ZoneId localZone, List<String> losses) {
        String line = YEAR_BEFORE_TIME.matcher(separator).replaceFirst("$1 $3 $2");
        Matcher standard = MboxFile.SEPARATOR_DATE.matcher(line);
        Matcher dayFirst = DAY_FIRST_DATE.matcher(line);
        Matcher iso = ISO_DATE.matcher(line);
        try {
            if (standard.find()) {
                String text =
                        String.join(" ", standard.group(1), standard.group(2), standard.group(3), standard.group(5));
                String zone = standard.group(6) != null ? standard.group(6) : standard.group(4);
                return Optional.of(toInstant(
                        LocalDateTime.parse(text, DATE),
                        zone == null ? line.substring(standard.end()) : zone,
                        localZone,
                        losses));
            } else if (dayFirst.find()) {
                String text =
                        String.join(" ", dayFirst.group(2), dayFirst.group(1), dayFirst.group(4), dayFirst.group(3));
                return Optional.of(
                        toInstant(LocalDateTime.parse(text, DATE), line.substring(dayFirst.end()), localZone, losses));
            } else if (iso.find()) {
                LocalDateTime time = LocalDateTime.parse(iso.group(1) + "T" + iso.group(2));
                return Optional.of(toInstant(time, line.substring(iso.end()), localZone, losses));
            }
        } catch (DateTimeException _) {
            // The line has a time, so the loss is added below.
        }
        if (TIME.matcher(line).find()) {
            losses.add("its date is that of its header or the file, because its separator's date is not understood");
        }
        return Optional.empty();
    }

    /** @param zoneText may begin with the zone */
    private static Instant toInstant(LocalDateTime time, String zoneText, ZoneId localZone, List<String> losses) {
        Matcher zone = ZONE.matcher(zoneText);
        return zone.lookingAt()
                ? time.toInstant(parseZone(zone.group(1), losses))
                : time.atZone(localZone).toInstant();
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
