package org.mailrewind.cli.migration;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.ModifiedUtf7;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Flags;

/** Reads the flags that mutt, Dovecot, Thunderbird and Google Takeout write into the headers of an mbox file. */
final class MboxFlags {
    static final String LABELS_FIELD = "X-Gmail-Labels";

    private static final String MOZILLA_FIELD = "X-Mozilla-Status";
    private static final List<String> OTHER_STATE_FIELDS = List.of(
            LABELS_FIELD,
            MOZILLA_FIELD,
            "X-Mozilla-Status2",
            "X-Mozilla-Keys",
            "X-Keywords",
            "X-UID",
            "X-IMAPbase",
            "Content-Length",
            "Lines");

    // Senders use the same two names, with values such as "Delivered". A client writes each letter at most once.
    private static final Pattern STATUS = Pattern.compile("(?=[RONU ]*+$)(?!.*?([A-Z]).*\\1).*");
    private static final Pattern EXTENDED_STATUS = Pattern.compile("(?=[AFDT$ ]*+$)(?!.*?([A-Z]).*\\1).*");

    private static final Map<Character, Integer> STATUS_BITS =
            Map.of('R', Flags.SEEN, 'A', Flags.ANSWERED, 'F', Flags.FLAGGED, 'D', Flags.DELETED, 'T', Flags.DRAFT);
    private static final int MOZILLA_FLAG_MASK = Flags.SEEN | Flags.ANSWERED | Flags.FLAGGED | Flags.DELETED;
    private static final int MOZILLA_FORWARDED = 0x1000;
    private static final Pattern LABEL = Pattern.compile("\\s*\"((?:[^\"]|\"\")*+)\"|([^,]+)");
    private static final Pattern NON_KEYWORD_CHARACTER = Pattern.compile("[ (){%*\"\\\\\\]]");

    private MboxFlags() {}

    /**
     * Adds what it cannot keep to {@code losses}.
     *
     * @param language that of the file's labels, or null if it is unknown
     */
    static List<String> parse(HeaderBlock headers, @Nullable GmailLanguage language, Collection<String> losses) {
        List<String> labels = listLabels(headers);
        // Dovecot, which writes X-UID, allows a comma in a keyword.
        String separators = headers.findFirst("X-UID") != null ? "[ \t]+" : "[ ,\t]+";
        List<String> keywords =
                new ArrayList<>(List.of(getText(headers, "X-Keywords").split(separators)));
        keywords.addAll(List.of(getText(headers, "X-Mozilla-Keys").split("[ \t]+")));
        if ((parseMozillaStatus(headers).orElse(0) & MOZILLA_FORWARDED) != 0) {
            keywords.add("$Forwarded");
        }
        GmailLanguage names = Objects.requireNonNullElse(language, GmailLanguage.ENGLISH);
        int labelBits = language == null || labels.isEmpty() || labels.contains(names.unread()) ? 0 : Flags.SEEN;
        if (language == null && !labels.isEmpty()) {
            losses.add(
                    "the language of its Gmail labels is unknown, so they became keywords and did not mark it as read or"
                            + " starred. For the flags, export with Google Takeout in English");
        }
        for (String label : labels) {
            if (names.starred().contains(label)) {
                labelBits |= Flags.FLAGGED;
            } else if (names.drafts().contains(label)) {
                labelBits |= Flags.DRAFT;
            } else if (!label.equals(names.unread()) && !label.equals(names.opened())) {
                keywords.add(NON_KEYWORD_CHARACTER
                        .matcher(ModifiedUtf7.encode(label))
                        .replaceAll("_"));
            }
        }
        // A sender can write these fields, so they must not set a system flag or mark an email as an undo notice.
        keywords.removeIf(keyword ->
                keyword.isEmpty() || keyword.startsWith("\\") || keyword.equalsIgnoreCase(Flags.UNDO_NOTICE_KEYWORD));
        return Stream.concat(
                        Flags.toNames(Flags.of(parseSystemBits(headers, labelBits))).stream(),
                        MaildirReader.selectValidFlags(keywords, losses).stream())
                .toList();
    }

    private static OptionalInt parseMozillaStatus(HeaderBlock headers) {
        String text = getText(headers, MOZILLA_FIELD);
        return text.matches("\\p{XDigit}{4}") ? OptionalInt.of(Integer.parseInt(text, 16)) : OptionalInt.empty();
    }

    static List<String> listLabels(HeaderBlock headers) {
        return LABEL.matcher(findLabels(headers).orElse(""))
                .results()
                .map(label -> Objects.requireNonNullElse(label.group(1), label.group()))
                .map(label -> Normalizer.normalize(label, Normalizer.Form.NFC)
                        .replace('\u00a0', ' ')
                        .strip())
                .toList();
    }

    /** Returns the value of Takeout's labels field. One below a Received field is the sender's, and is ignored. */
    private static Optional<String> findLabels(HeaderBlock headers) {
        return headers.streamFields()
                .takeWhile(field -> !field.hasName("Received"))
                .filter(field -> field.hasName(LABELS_FIELD))
                .findFirst()
                .map(HeaderField::decodeText);
    }

    /**
     * Thunderbird and Takeout put their field above the email's own, where it alone counts unless Dovecot or mutt has
     * also stored the email. Those programs append their fields, or replace the sender's.
     */
    private static int parseSystemBits(HeaderBlock headers, int labelBits) {
        OptionalInt mozillaStatus = parseMozillaStatus(headers);
        boolean hasMozillaStatus = mozillaStatus.isPresent();
        int mozillaBits = mozillaStatus.orElse(0) & MOZILLA_FLAG_MASK;
        HeaderField first = headers.streamFields()
                .filter(field -> field.hasName("Received")
                        || field.hasName(LABELS_FIELD)
                        || (hasMozillaStatus && field.hasName(MOZILLA_FIELD)))
                .findFirst()
                .orElse(null);
        int statusBits = parseStatusBits(headers, "Status") | parseStatusBits(headers, "X-Status");
        if (first == null || first.hasName("Received")) {
            return statusBits | (mozillaBits & ~Flags.DELETED);
        }
        int leadingBits = first.hasName(LABELS_FIELD) ? labelBits : mozillaBits;
        if (!hasDovecotOrMuttFields(headers)) {
            return leadingBits;
        }
        // The header does not show which program wrote last, so DELETED requires both.
        return ((leadingBits | statusBits) & ~Flags.DELETED) | (leadingBits & statusBits);
    }

    /** Dovecot writes X-UID, and mutt writes Content-Length with its Status and X-Status. */
    private static boolean hasDovecotOrMuttFields(HeaderBlock headers) {
        return headers.findFirst("X-UID") != null
                || (headers.findFirst("Content-Length") != null
                        && Stream.of("Status", "X-Status")
                                .flatMap(headers::streamFields)
                                .anyMatch(MboxFlags::isStateField));
    }

    private static int parseStatusBits(HeaderBlock headers, String name) {
        return headers.streamFields(name)
                .filter(MboxFlags::isStateField)
                .reduce((_, later) -> later)
                .map(HeaderField::getValue)
                .orElse("")
                .chars()
                .map(letter -> STATUS_BITS.getOrDefault((char) letter, 0))
                .reduce(0, (first, second) -> first | second);
    }

    /** Returns whether a mail client keeps its state in {@code field}, which is then no part of the email's identity. */
    static boolean isStateField(HeaderField field) {
        if (field.hasName("Status")) {
            return STATUS.matcher(field.getValue()).matches();
        }
        return field.hasName("X-Status")
                ? EXTENDED_STATUS.matcher(field.getValue()).matches()
                : OTHER_STATE_FIELDS.stream().anyMatch(field::hasName);
    }

    private static String getText(HeaderBlock headers, String name) {
        return Objects.requireNonNullElse(headers.findText(name), "");
    }
}
