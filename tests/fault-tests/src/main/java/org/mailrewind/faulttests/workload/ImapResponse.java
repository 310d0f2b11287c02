package org.mailrewind.faulttests.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.mailrewind.faulttests.history.Listing;

/** One untagged response, with the contents of its literals kept apart. */
record ImapResponse(String text, List<String> literals) {
    private static final Pattern NUMBERED = Pattern.compile("^\\* (\\d+) (\\w+)");
    private static final Pattern UID = Pattern.compile("[( ]UID (\\d+)");
    private static final Pattern FLAGS = Pattern.compile("FLAGS \\(([^)]*)\\)");
    private static final Pattern EMAIL_ID = Pattern.compile("EMAILID \\(([^)]*)\\)");
    private static final Pattern SUBJECT = Pattern.compile("(?m)^Subject: (.*)$");
    private static final Pattern UNDO_HEADER = Pattern.compile("(?m)^X-Mailrewind-Undo: (.*)$");

    /** Listings repeat the same few flag sets and strings millions of times. */
    private static final Map<String, Set<String>> FLAG_SETS = new ConcurrentHashMap<>();

    /** Returns whether this is {@code * NUMBER name}. */
    boolean isNumbered(String name) {
        Matcher matcher = NUMBERED.matcher(text);
        return matcher.find() && matcher.group(2).equals(name);
    }

    boolean isVanished() {
        return text.startsWith("* VANISHED ");
    }

    boolean hasFlags() {
        return isNumbered("FETCH") && FLAGS.matcher(text).find();
    }

    boolean hasHeader() {
        return !literals.isEmpty();
    }

    int parseNumber() {
        return Integer.parseInt(extractGroup(NUMBERED, text));
    }

    long parseUid() {
        return Long.parseLong(extractGroup(UID, text));
    }

    /** Returns the UIDs of a VANISHED response. */
    LongStream parseVanishedUids() {
        return Arrays.stream(text.substring(text.lastIndexOf(' ') + 1).split(","))
                .flatMapToLong(range -> {
                    long[] bounds = Arrays.stream(range.split(":"))
                            .mapToLong(Long::parseLong)
                            .sorted()
                            .toArray();
                    return LongStream.rangeClosed(bounds[0], bounds[bounds.length - 1]);
                });
    }

    Set<String> parseFlags() {
        return FLAG_SETS.computeIfAbsent(
                extractGroup(FLAGS, text),
                names -> Arrays.stream(names.split(" "))
                        .filter(name -> !name.isEmpty() && !name.equals("\\Recent"))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** Parses the response to {@link ImapClient#fetchMessages}. */
    Listing.Message parseMessage(boolean withBody) {
        String header = literals.getFirst();
        Matcher undoHeader = UNDO_HEADER.matcher(header);
        return new Listing.Message(
                parseUid(),
                extractGroup(EMAIL_ID, text).intern(),
                extractGroup(SUBJECT, header).intern(),
                parseFlags(),
                withBody ? TestEmail.computeChecksum(literals.getLast()) : null,
                undoHeader.find() ? undoHeader.group(1) : null,
                header.contains("X-Mailrewind-Follow-Up:"));
    }

    static String extractGroup(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new IllegalStateException("The IMAP response does not match " + pattern + ": " + text);
        }
        return matcher.group(1);
    }
}
