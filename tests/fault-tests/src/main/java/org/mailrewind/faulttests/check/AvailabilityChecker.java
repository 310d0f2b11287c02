package org.mailrewind.faulttests.check;

import java.time.Duration;
import java.util.function.Consumer;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;

/**
 * Requires that, during an undo without faults, every read succeeds and every write is answered or refused in time.
 * It is meaningful only on a machine with spare cores.
 */
public final class AvailabilityChecker implements Checker {
    /** The promised 2 seconds, and the time for a refusal at that deadline to reach the client. */
    private static final Duration MAX_WRITE_DURATION = Duration.ofMillis(2250);

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        for (UndoHistory undo : timelines.undos()) {
            for (Attempt attempt : mailbox.attempts()) {
                long startNanos = attempt.interval().startNanos();
                boolean duringUndo = startNanos >= undo.interval().startNanos()
                        && startNanos <= undo.interval().endNanos();
                boolean unavailable = attempt.write()
                        ? attempt.interval().toDuration().compareTo(MAX_WRITE_DURATION) > 0
                        : attempt.outcome() != Outcome.ACKNOWLEDGED;
                if (undo.faultFree() && duringUndo && unavailable) {
                    violations.accept(new Violation(Promise.AVAILABLE_DURING_UNDO, attempt + " during " + undo));
                }
            }
        }
    }
}
