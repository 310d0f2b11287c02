package org.mailrewind.model;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A mailbox of RFC 5322 3.4, with the UTF-8 of RFC 6532.
 *
 * @param displayName without quotes and comments; empty if there is none
 * @param address the addr-spec, without comments or white space, and with its domain in lower case
 */
public record NamedAddress(String displayName, String address) {
    private static final int MAX_MAILBOX_CHARACTERS = 512;
    private static final int MAX_ADDRESS_CHARACTERS = 254;
    private static final String QUOTED_STRING = "\"((?:[^\"\\\\]|\\\\.)*+)\"";
    private static final String LABEL = "[\\p{L}\\p{M}\\p{N}_-]++";
    private static final String ADDR_SPEC = " *+(?<local>[^ \"<>()@,;:\\\\\\[\\]]++|(?!\"\")" + QUOTED_STRING
            + ") *+@ *+(?<domain>(?:" + LABEL + "\\.)*+" + LABEL + "|\\[[\\p{Alnum}.:-]++]) *+";
    private static final Pattern BARE_ADDRESS = Pattern.compile(ADDR_SPEC);
    private static final Pattern ANGLE_ADDRESS = Pattern.compile("<" + ADDR_SPEC + "> *+");
    private static final Pattern PHRASE_PART = Pattern.compile(QUOTED_STRING + "| ++");
    private static final Pattern FOLDING_WHITE_SPACE = Pattern.compile("(?:\r\n)?\t|\r\n ");

    /**
     * Returns null unless {@code mailbox} is one mailbox. Webmail programs write display names with unquoted special characters,
     * so any text without angle brackets passes for one.
     */
    public static @Nullable NamedAddress parseMailbox(String mailbox) {
        String text = FOLDING_WHITE_SPACE.matcher(mailbox.strip()).replaceAll(" ");
        if (mailbox.length() > MAX_MAILBOX_CHARACTERS || text.chars().anyMatch(Character::isISOControl)) {
            return null;
        }
        String bare = parseAddress(BARE_ADDRESS, text);
        if (bare != null) {
            return new NamedAddress("", bare);
        }
        for (int start = text.indexOf('<'); start >= 0; start = text.indexOf('<', start + 1)) {
            String address = parseAddress(ANGLE_ADDRESS, text.substring(start));
            String name = address == null ? null : parseDisplayName(text.substring(0, start));
            if (address != null && name != null) {
                return new NamedAddress(name, address);
            }
        }
        return null;
    }

    /** Returns {@code address}, which may be empty, with the A-labels of its domain. */
    public static String encodeDomain(String address) {
        int domainStart = address.lastIndexOf('@') + 1;
        return domainStart == 0
                ? address
                : address.substring(0, domainStart) + DomainNames.toAscii(address.substring(domainStart));
    }

    private static @Nullable String parseAddress(Pattern syntax, String text) {
        String plain = removeComments(text);
        Matcher parts = plain == null ? null : syntax.matcher(plain);
        if (parts == null || !parts.matches()) {
            return null;
        }
        String address = parts.group("local") + "@" + parts.group("domain").toLowerCase(Locale.ROOT);
        return address.length() <= MAX_ADDRESS_CHARACTERS ? address : null;
    }

    private static @Nullable String parseDisplayName(String text) {
        String phrase = removeComments(text);
        String unquotedText =
                phrase == null ? text : PHRASE_PART.matcher(phrase).replaceAll("");
        if (unquotedText.contains("<") || unquotedText.contains(">")) {
            return null;
        }
        return phrase == null
                ? text.strip()
                : PHRASE_PART
                        .matcher(phrase.strip())
                        .replaceAll(part -> part.group(1) == null
                                ? " "
                                : Matcher.quoteReplacement(part.group(1).replaceAll("\\\\(.)", "$1")));
    }

    /** Replaces each comment with a space. Returns null if a comment or a quoted string does not end. */
    private static @Nullable String removeComments(String text) {
        StringBuilder result = new StringBuilder();
        int depth = 0;
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if (depth == 0) {
                result.append(next == '(' && !isQuoted ? ' ' : next);
            }
            if (isEscaped || (next == '\\' && (isQuoted || depth > 0))) {
                isEscaped = !isEscaped;
            } else if (next == '"' && depth == 0) {
                isQuoted = !isQuoted;
            } else if (next == '(' && !isQuoted) {
                depth++;
            } else if (next == ')' && depth > 0) {
                depth--;
            }
        }
        return depth > 0 || isQuoted ? null : result.toString();
    }
}
