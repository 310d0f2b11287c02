package org.mailrewind.store;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.mailrewind.model.MailboxId;

/**
 * The history of the mailboxes that a committed undo has skipped, from feature level 5. It is pinned until a later undo repairs
 * them or the operator releases it, because it may have the only copy of discarded mail.
 *
 * @param from the start of the undo's span
 */
public record HeldHistory(long undo, long from, Set<MailboxId> mailboxes) {
    /** Distinguishes its pin from the undo's own. */
    private static final long PIN_BIT = 1L << 61;

    public static List<HeldHistory> listAll(ShardReader shard) {
        return shard.listPins().stream()
                .filter(HeldHistory::isHold)
                .map(pin -> new HeldHistory(pin.id() & ~PIN_BIT, pin.from(), Objects.requireNonNull(pin.mailboxes())))
                .toList();
    }

    public static boolean isHold(HistoryPin pin) {
        return (pin.id() & PIN_BIT) != 0;
    }

    /** Returns the number of undos that held the mailbox. */
    public static int release(ShardWriter shard, MailboxId id) {
        List<HeldHistory> holds = listAll(shard).stream()
                .filter(hold -> hold.mailboxes.contains(id))
                .toList();
        holds.forEach(hold -> hold.without(id::equals).write(shard));
        return holds.size();
    }

    public HeldHistory without(Predicate<MailboxId> isReleased) {
        Set<MailboxId> remaining = new HashSet<>(mailboxes);
        remaining.removeIf(isReleased);
        return new HeldHistory(undo, from, remaining);
    }

    /** Replaces the undo's hold. */
    public void write(ShardWriter shard) {
        if (mailboxes.isEmpty()) {
            shard.unpinHistory(PIN_BIT | undo);
        } else {
            shard.pinHistory(new HistoryPin(PIN_BIT | undo, from, Long.MAX_VALUE, mailboxes));
        }
    }
}
