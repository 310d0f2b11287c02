package org.mailrewind.faulttests.check;

import java.util.function.Consumer;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;

/** Requires that, within the responses to one FETCH, the old timeline never follows the new one. */
final class ResponseOrderChecker implements Checker {
    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        for (Listing listing : mailbox.listings()) {
            if (listing.source() != Listing.Source.FETCH) {
                continue;
            }
            int cutoverGeneration = 0;
            for (Listing.Message message : listing.messages()) {
                EmailHistory email = mailbox.emailsBySubject().get(message.subject());
                int generation = EmailKind.findGeneration(message.flags());
                if (email == null || generation == 0) {
                    continue;
                }
                if (generation < cutoverGeneration) {
                    violations.accept(new Violation(
                            Promise.TIMELINE_NEVER_REGRESSES,
                            listing.describe() + " shows " + message + " after generation " + cutoverGeneration));
                } else if (email.getCreation().outcome() == Outcome.ACKNOWLEDGED
                        && generation
                                > timelines.getHighestGeneration(
                                        email.getCreation().interval())) {
                    cutoverGeneration = generation;
                }
            }
        }
    }
}
