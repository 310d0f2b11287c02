package org.mailrewind.faulttests.check;

import java.util.function.Consumer;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;

/** Requires that no failure makes a sender return valid mail, or a mail program give up a valid write. */
final class BounceChecker implements Checker {
    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        for (Attempt attempt : mailbox.attempts()) {
            if (attempt.outcome() == Outcome.BOUNCED) {
                violations.accept(new Violation(Promise.REFUSALS_ARE_RETRYABLE, attempt.toString()));
            }
        }
    }
}
