package org.mailrewind.faulttests.check;

import java.util.function.Consumer;
import java.util.stream.IntStream;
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
            int lowestGeneration = timelines.getLowestGeneration(listing.interval());
            int highestGeneration = timelines.getHighestGeneration(listing.interval());
            int cutoverGeneration = 0;
            for (Listing.Message message : listing.messages()) {
                EmailHistory email = mailbox.emailsBySubject().get(message.subject());
                int filter = EmailKind.findGeneration(message.flags());
                if (email == null || filter == 0) {
                    continue;
                }
                int[] generations = IntStream.rangeClosed(timelines.initialGeneration(), highestGeneration)
                        .filter(generation -> !timelines.isAborted(generation)
                                && timelines.listFilters(generation, email).contains(filter))
                        .toArray();
                if (generations.length == 0) {
                    // MessageStateChecker reports a filter that no timeline explains.
                    continue;
                }
                if (generations[generations.length - 1] < cutoverGeneration) {
                    violations.accept(new Violation(
                            Promise.TIMELINE_NEVER_REGRESSES,
                            listing.describe() + " shows " + message + " after generation " + cutoverGeneration));
                }
                int generation = IntStream.of(generations)
                        .filter(candidate -> candidate >= lowestGeneration)
                        .min()
                        .orElse(0);
                if (email.getCreation().outcome() == Outcome.ACKNOWLEDGED
                        && generation
                                > timelines.getHighestGeneration(
                                        email.getCreation().interval())) {
                    cutoverGeneration = Math.max(cutoverGeneration, generation);
                }
            }
        }
    }
}
