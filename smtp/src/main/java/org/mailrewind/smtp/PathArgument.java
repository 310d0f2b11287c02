package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;

/**
 * The argument of MAIL or RCPT (RFC 5321 4.1.2). As most servers do, the parser accepts a space after the colon and an
 * address without angle brackets.
 *
 * @param address as written, without brackets and source route; safe to put in a header
 * @param parameters by upper-case name; a parameter without a value maps to the empty string
 */
record PathArgument(String address, Map<String, String> parameters) {
    /** Above RFC 5321's 256, which rewritten senders exceed, and short enough for a header line. */
    static final int MAX_ADDRESS_BYTES = 900;

    /** Parses the text after the command name; {@code keyword} is {@code FROM:} or {@code TO:}. */
    static PathArgument parse(String argument, String keyword) throws CommandException {
        if (!argument.regionMatches(true, 0, keyword, 0, keyword.length())) {
            throw createError(keyword);
        }
        String rest = argument.substring(keyword.length()).strip();
        boolean bracketed = rest.startsWith("<");
        int end = findAddressEnd(rest, bracketed ? 1 : 0);
        boolean terminated = bracketed ? rest.startsWith(">", end) : end > 0 && !rest.startsWith(">", end);
        if (!terminated) {
            throw createError(keyword);
        }
        String address = rest.substring(bracketed ? 1 : 0, end);
        if (address.startsWith("@")) {
            address = address.substring(address.indexOf(':') + 1);
        }
        if (!isValidAddress(address)) {
            throw new CommandException(Reply.createSyntaxError(
                    "An address must be UTF-8 of at most " + MAX_ADDRESS_BYTES + " bytes, without control characters"));
        }
        return new PathArgument(address, parseParameters(rest.substring(bracketed ? end + 1 : end)));
    }

    static boolean isValidAddress(String address) {
        return address.getBytes(UTF_8).length <= MAX_ADDRESS_BYTES
                && address.chars().noneMatch(value -> Character.isISOControl(value) || value == 0xFFFD);
    }

    /** Returns the index of the first space or closing bracket outside quotes, or 0 if a quote is not closed. */
    private static int findAddressEnd(String text, int start) {
        boolean quoted = false;
        int index = start;
        while (index < text.length() && (quoted || (text.charAt(index) != ' ' && text.charAt(index) != '>'))) {
            quoted ^= text.charAt(index) == '"';
            index += quoted && text.charAt(index) == '\\' ? 2 : 1;
        }
        return quoted ? 0 : index;
    }

    private static Map<String, String> parseParameters(String text) {
        Map<String, String> parameters = new HashMap<>();
        for (StringTokenizer words = new StringTokenizer(text.toUpperCase(Locale.ROOT)); words.hasMoreTokens(); ) {
            String[] nameAndValue = words.nextToken().split("=", 2);
            parameters.put(nameAndValue[0], nameAndValue.length == 2 ? nameAndValue[1] : "");
        }
        return parameters;
    }

    private static CommandException createError(String keyword) {
        return new CommandException(Reply.createSyntaxError("Expected " + keyword + "<address>"));
    }
}
