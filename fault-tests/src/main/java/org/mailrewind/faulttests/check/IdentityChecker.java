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

/** Requires that an email has one EMAILID, the one in its 250 reply, that no other email has it, and its own body. */
final class IdentityChecker implements Checker {
    private static final Pattern ACCEPTED_ID = Pattern.compile("ccepted as (M\\w+)");

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        Map<String, String> idsBySubject = new HashMap<>();
        Map<String, String> subjectsById = new HashMap<>();
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            Matcher matcher = ACCEPTED_ID.matcher(email.getCreation().reply());
            if (matcher.find()) {
                idsBySubject.put(email.subject(), matcher.group(1));
            }
        }
        for (Listing listing : mailbox.sortListingsByStart()) {
            for (Listing.Message message : listing.messages()) {
                String subject = Objects.requireNonNullElse(message.noticeUndoId(), message.subject());
                String firstId = idsBySubject.computeIfAbsent(subject, _ -> message.emailId());
                String firstSubject = subjectsById.computeIfAbsent(message.emailId(), _ -> subject);
                if (!firstId.equals(message.emailId()) || !firstSubject.equals(subject)) {
                    violations.accept(new Violation(
                            Promise.IDENTITY_IS_STABLE,
                            listing.describe() + " shows " + message + ", but that email was " + firstId
                                    + " and that id named " + firstSubject));
                }
                EmailHistory email = mailbox.emailsBySubject().get(subject);
                if (email != null && message.bodyChecksum() != null && message.bodyChecksum() != email.bodyChecksum()) {
                    violations.accept(new Violation(
                            Promise.BYTES_ARE_INTACT, listing.describe() + " shows " + message + " for " + email));
                }
            }
        }
    }
}
