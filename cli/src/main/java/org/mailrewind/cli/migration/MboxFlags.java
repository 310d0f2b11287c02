package org.mailrewind.cli.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mailrewind.imap.syntax.ModifiedUtf7;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Flags;

/** Reads the flags that mutt, Dovecot, Thunderbird and Google Takeout write into the headers of an mbox file. */
final class MboxFlags {
    static final String LABELS_FIELD = "X-Gmail-Labels";

    private static final Map<Character, Integer> STATUS_BITS =
            Map.of('R', Flags.SEEN, 'A', Flags.ANSWERED, 'F', Flags.FLAGGED, 'D', Flags.DELETED, 'T', Flags.DRAFT);
    private static final int MOZILLA_FLAG_MASK = Flags.SEEN | Flags.ANSWERED | Flags.FLAGGED | Flags.DELETED;
    private static final Pattern LABEL = Pattern.compile("\\s*\"((?:[^\"]|\"\")*+)\"|([^,]+)");
    private static final Pattern NON_KEYWORD_CHARACTER = Pattern.compile("[ (){%*\"\\\\\\]]");

    private MboxFlags() {}

    static List<String> parse(HeaderBlock headers) {
        int systemBits = (getText(headers, "Status") + getText(headers, "X-Status"))
                .chars()
                .map(letter -> STATUS_BITS.getOrDefault((char) letter, 0))
                .reduce(0, (first, second) -> first | second);
        String mozillaStatus = getText(headers, "X-Mozilla-Status");
        if (mozillaStatus.matches("\\p{XDigit}{4}")) {
            systemBits |= Integer.parseInt(mozillaStatus, 16) & MOZILLA_FLAG_MASK;
        }
        List<String> keywords = new ArrayList<>(
                List.of((getText(headers, "X-Keywords") + " " + getText(headers, "X-Mozilla-Keys")).split("[ ,\t]+")));
        List<String> labels = LABEL.matcher(getText(headers, LABELS_FIELD))
                .results()
                .map(label -> Objects.requireNonNullElse(label.group(1), label.group())
                        .strip())
                .toList();
        if (!labels.isEmpty() && !labels.contains("Unread")) {
            systemBits |= Flags.SEEN;
        }
        for (String label : labels) {
            switch (label) {
                case "Opened", "Unread" -> {}
                case "Starred" -> systemBits |= Flags.FLAGGED;
                case "Draft", "Drafts" -> systemBits |= Flags.DRAFT;
                default ->
                    keywords.add(NON_KEYWORD_CHARACTER
                            .matcher(ModifiedUtf7.encode(label))
                            .replaceAll("_"));
            }
        }
        // A sender can write these fields, so they must not mark an email as an undo notice.
        Stream<String> validKeywords = keywords.stream()
                .filter(keyword ->
                        Flags.isValidKeyword(keyword) && !keyword.equalsIgnoreCase(Flags.UNDO_NOTICE_KEYWORD));
        return Stream.concat(Flags.toNames(Flags.of(systemBits)).stream(), validKeywords)
                .toList();
    }

    private static String getText(HeaderBlock headers, String name) {
        return Objects.requireNonNullElse(headers.findText(name), "");
    }
}
