package org.mailrewind.faulttests.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Timelines;

/**
 * Requires that an email has one EMAILID, the one in its 250 reply, that no other email has it, and its own body. A
 * notice, which the server renders for each read, must always have the same body.
 */
final class IdentityChecker implements Checker {
    private static final Pattern ACCEPTED_ID = Pattern.compile("ccepted as (M\\w+)");

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        Map<String, String> idsBySubject = new HashMap<>();
        Map<String, String> subjectsById = new HashMap<>();
        Map<String, Long> checksumsBySubject = new HashMap<>();
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            checksumsBySubject.put(email.subject(), email.bodyChecksum());
            Matcher matcher = ACCEPTED_ID.matcher(email.getCreation().reply());
            if (matcher.find()) {
                idsBySubject.put(email.subject(), matcher.group(1));
            }
        }
        for (Listing listing : mailbox.sortListingsByStart()) {
            for (Listing.Message message : listing.messages()) {
                String subject = message.isFollowUp()
                        ? "follow-up " + message.emailId()
                        : Objects.requireNonNullElse(message.noticeUndoId(), message.subject());
                String firstId = idsBySubject.computeIfAbsent(subject, _ -> message.emailId());
                String firstSubject = subjectsById.computeIfAbsent(message.emailId(), _ -> subject);
                if (!firstId.equals(message.emailId()) || !firstSubject.equals(subject)) {
                    violations.accept(new Violation(
                            Promise.IDENTITY_IS_STABLE,
                            listing.describe() + " shows " + message + ", but that email was " + firstId
                                    + " and that id named " + firstSubject));
                }
                Long checksum = message.bodyChecksum();
                if (checksum != null && !checksum.equals(checksumsBySubject.computeIfAbsent(subject, _ -> checksum))) {
                    violations.accept(new Violation(
                            Promise.BYTES_ARE_INTACT,
                            listing.describe() + " shows " + message + " instead of the checksum "
                                    + checksumsBySubject.get(subject)));
                }
            }
        }
    }
}
