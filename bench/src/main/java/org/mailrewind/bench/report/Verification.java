package org.mailrewind.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The comparison of mailboxes with the generator's record.
 *
 * @param violations a description for each of the first wrong mailboxes
 */
public record Verification(
        long mailboxesVerified, long messagesVerified, long wrongMailboxes, List<String> violations) {
    private static final int MAX_VIOLATIONS = 20;

    public Verification {
        violations = violations.stream().limit(MAX_VIOLATIONS).toList();
    }

    Verification add(Verification other) {
        return new Verification(
                mailboxesVerified + other.mailboxesVerified,
                messagesVerified + other.messagesVerified,
                wrongMailboxes + other.wrongMailboxes,
                Stream.concat(violations.stream(), other.violations.stream()).toList());
    }

    public String describe() {
        return String.format(
                        Locale.ROOT,
                        "%,d messages in %,d mailboxes; %,d wrong mailboxes",
                        messagesVerified,
                        mailboxesVerified,
                        wrongMailboxes)
                + violations.stream().map(violation -> "\n  " + violation).collect(Collectors.joining());
    }
}
