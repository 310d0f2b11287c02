package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.mailrewind.client.RefusedException;
import org.mailrewind.model.Address;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.replay.Repair;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the emails that committed undos have discarded after the user had deleted them. A Cutover has no record of those, so
 * the undos are replayed again. An email counts as not discarded if a replay is impossible or too large.
 */
public final class RepairedDiscards {
    private static final Logger LOG = LoggerFactory.getLogger(RepairedDiscards.class);

    /** A replay checks for its cancellation after about a millisecond of work. */
    private static final int MAX_CHECK_COUNT = 10_000;

    private static final Set<NoChangeReason> REASONS_WITHOUT_VERDICT = EnumSet.of(
            NoChangeReason.MAILBOX_DELETED,
            NoChangeReason.HEADER_TOO_LARGE,
            NoChangeReason.DAMAGED,
            NoChangeReason.NOT_RESCANNED);

    private final ShardView view;
    private final Address address;
    private final StoredMailbox mailbox;
    private int checkCount;

    private RepairedDiscards(ShardView view, Address address, StoredMailbox mailbox) {
        this.view = view;
        this.address = address;
        this.mailbox = mailbox;
    }

    /**
     * Returns, by email id, the undo that discards the email, unless a later one may have given it another verdict.
     *
     * @param repairs those in force, in the order of their Cutovers
     */
    public static Long2LongMap findDiscardingUndos(
            ShardView view, Address address, StoredMailbox mailbox, List<Repair> repairs) {
        RepairedDiscards search = new RepairedDiscards(view, address, mailbox);
        Long2LongMap undosByEmail = new Long2LongOpenHashMap(0);
        for (Repair repair : repairs) {
            long undo = repair.undo();
            // A verdict can depend on an earlier repair's filter or rescan.
            undosByEmail
                    .long2LongEntrySet()
                    .removeIf(entry -> givesVerdict(repair, entry.getLongKey())
                            || repair.revertedUndos().stream().anyMatch(reverted -> reverted < entry.getLongValue()));
            if (repair.filterRange() == null && repair.rescanRange() == null && repair.userFilterRange() == null) {
                continue;
            }
            try {
                for (UnchangedEmail email : search.listUnchangedEmails(undo)) {
                    if (email.newFolder().isEmpty() && !REASONS_WITHOUT_VERDICT.contains(email.reason())) {
                        undosByEmail.put(email.emailId().value(), undo);
                    }
                }
            } catch (RefusedException | CancellationException | MemoryMeter.LimitExceededException e) {
                LOG.info("A restore of {} ignores the discards of undo {}: {}", address.value(), undo, e.getMessage());
            }
        }
        return undosByEmail;
    }

    private static boolean givesVerdict(Repair repair, long position) {
        return repair.filtersDelivery(position)
                || repair.replacesUserFilter(position)
                || (repair.rescanRange() != null && repair.rescanRange().contains(position));
    }

    private List<UnchangedEmail> listUnchangedEmails(long undo) {
        try (MemoryBudget.Reservation reservation = MemoryBudget.PROCESS.openReservation(RepairedDiscards.class)) {
            MemoryMeter memory = new MemoryMeter(reservation);
            InspectedUndo inspected = InspectedUndo.read(view, undo);
            inspected.checkRetained(mailbox);
            MailboxReplayer replayer = new MailboxReplayer(inspected.plan(), address, mailbox);
            long[] reservedBytes = {0};
            replayer.catchUp(mailbox, () -> {
                long sizeBytes = replayer.estimateSizeBytes();
                memory.accept(sizeBytes - reservedBytes[0]);
                reservedBytes[0] = sizeBytes;
                return ++checkCount > MAX_CHECK_COUNT;
            });
            return replayer.listUnchangedEmails();
        }
    }
}
