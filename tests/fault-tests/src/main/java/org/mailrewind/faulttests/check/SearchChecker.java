package org.mailrewind.faulttests.check;

import java.util.function.Consumer;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Search;
import org.mailrewind.faulttests.history.Timelines;

/** Requires that a SEARCH finds an email exactly if a current listing could show it with the searched flag. */
final class SearchChecker implements Checker {
    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        EmailModel model = new EmailModel(timelines);
        for (Search search : mailbox.searches()) {
            EmailHistory email = mailbox.emailsBySubject().get(search.subject());
            if (email == null || !isExplained(search, email, model)) {
                violations.accept(new Violation(Promise.SEARCH_IS_CURRENT, search + " for " + email));
            }
        }
    }

    private static boolean isExplained(Search search, EmailHistory email, EmailModel model) {
        Timelines timelines = model.getTimelines();
        Interval read = search.interval();
        for (int generation = timelines.getLowestGeneration(read);
                generation <= timelines.getHighestGeneration(read);
                generation++) {
            for (int count = email.countAcknowledgedWrites(read); count <= email.countPossibleWrites(read); count++) {
                if (!timelines.isAborted(generation)
                        && model.isPossible(
                                flags ->
                                        search.matchCount() == (flags != null && flags.contains(search.flag()) ? 1 : 0),
                                email,
                                count,
                                generation,
                                true,
                                search.folder())) {
                    return true;
                }
            }
        }
        return false;
    }
}
