package org.mailrewind.store.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mailrewind.model.Address;
import org.mailrewind.model.DomainNames;

/** Validates and encodes an operator's wording. Methods throw {@link IllegalArgumentException} with the cause. */
public final class NoticeWordings {
    public static final int MAX_TEXT_BYTES = 16 * 1024;
    public static final int MAX_FIELD_BYTES = 400;

    /** Keeps a line with three phrases and two names within 998 bytes. */
    public static final int MAX_PHRASE_BYTES = 160;

    private static final String BOUNDARY = "--=_notice";
    private static final Pattern NAME_AND_ADDRESS = Pattern.compile("(.*)<([^<>]*)>");
    private static final Pattern PLAIN_TEXT = Pattern.compile("(?!.*=\\?)[ -~]*");

    /** Ten code points fit into an encoded word of 68 characters (RFC 2047 section 2). */
    private static final Pattern ENCODED_WORD_TEXT = Pattern.compile(".{1,10}");

    /** 240 code points fit into a line of 998 bytes. A longer line is broken, at a space if it has one. */
    private static final Pattern LINE_PART = Pattern.compile("\\G(?:(.{1,240})(?: |$)|(.{240}))");

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}&&[^\t]]");

    private NoticeWordings() {}

    /** Encodes {@code help@example.org} or {@code Name <help@example.org>} as the value of a From field. */
    public static String encodeSender(String sender) {
        String line = checkLine("sender", sender.strip(), MAX_FIELD_BYTES);
        Matcher parts = NAME_AND_ADDRESS.matcher(line);
        String name = parts.matches() ? parts.group(1).strip() : "";
        String typedAddress = parts.matches() ? parts.group(2).strip() : line;
        String domain;
        try {
            domain = DomainNames.toAscii(new Address(typedAddress).getDomain());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the notice's sender must have the form 'Name <help@example.org>': " + e.getMessage(), e);
        }
        String address = typedAddress.substring(0, typedAddress.indexOf('@') + 1) + domain;
        return name.isEmpty() ? address : encodeName(name) + " <" + address + ">";
    }

    public static String encodeSubject(String subject) {
        return encodeFieldText(checkLine("subject", subject.strip(), MAX_FIELD_BYTES));
    }

    /** Encodes a line without control characters for a header field (RFC 2047). */
    public static String encodeFieldText(String line) {
        return PLAIN_TEXT.matcher(line).matches() ? line : encodeWords(line);
    }

    /** Returns whole lines that end in CRLF. */
    public static String encodeText(String text) {
        String stripped = checkSize("text", text.replaceFirst("^\uFEFF", "").strip(), MAX_TEXT_BYTES);
        StringBuilder lines = new StringBuilder();
        for (String line : stripped.lines().map(String::stripTrailing).toList()) {
            lines.append(
                    line.isEmpty()
                            ? "\r\n"
                            : LINE_PART
                                    .matcher(checkLine("text", line, MAX_TEXT_BYTES))
                                    .replaceAll("$1$2\r\n"));
        }
        return lines.toString();
    }

    /** Returns the list for {@link NoticeWording#getPhrasesList}, given replacements by {@link NoticePhrase#getName}. */
    public static List<String> encodePhrases(Function<String, Optional<String>> findReplacement) {
        List<String> phrases = new ArrayList<>();
        for (NoticePhrase phrase : NoticePhrase.values()) {
            phrases.add(findReplacement
                    .apply(phrase.getName())
                    .map(text -> phrase == NoticePhrase.FOLLOW_UP || phrase == NoticePhrase.FOLLOW_UP_NOT_FORWARDED
                            ? encodeText(text).stripTrailing()
                            : checkLine("phrase " + phrase.getName(), text.strip(), MAX_PHRASE_BYTES))
                    .orElse(""));
        }
        return phrases.stream().allMatch(String::isEmpty) ? List.of() : phrases;
    }

    private static String encodeName(String typedName) {
        String name = typedName.matches("\".*\"")
                ? typedName.substring(1, typedName.length() - 1).replaceAll("\\\\(.)", "$1")
                : typedName;
        if (!PLAIN_TEXT.matcher(name).matches()) {
            return encodeWords(name) + "\r\n";
        }
        return name.matches("[A-Za-z0-9 ]+") ? name : '"' + name.replaceAll("[\"\\\\]", "\\\\$0") + '"';
    }

    private static String encodeWords(String text) {
        return ENCODED_WORD_TEXT
                .matcher(text)
                .results()
                .map(part -> "=?UTF-8?B?"
                        + Base64.getEncoder().encodeToString(part.group().getBytes(UTF_8)) + "?=")
                .collect(Collectors.joining("\r\n "));
    }

    private static String checkLine(String name, String line, int maxBytes) {
        Matcher control = CONTROL_CHARACTER.matcher(checkSize(name, line, maxBytes));
        if (control.find()) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "the notice's %s must not contain U+%04X",
                    name,
                    control.group().codePointAt(0)));
        }
        if (line.contains(BOUNDARY)) {
            throw new IllegalArgumentException(
                    "the notice's " + name + " must not contain its MIME boundary, " + BOUNDARY);
        }
        return line;
    }

    private static String checkSize(String name, String text, int maxBytes) {
        int sizeBytes = text.getBytes(UTF_8).length;
        if (sizeBytes == 0 || sizeBytes > maxBytes) {
            throw new IllegalArgumentException(
                    "the notice's " + name + " must have 1 to " + maxBytes + " bytes, not " + sizeBytes);
        }
        return text;
    }
}
