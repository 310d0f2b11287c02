package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.StepResults;

/**
 * What one replica has finished of one step, in all its terms as the leader. Its results are those of its finished
 * mailboxes, so they stay right whatever other leaders do in between. Only the leader thread changes it.
 */
public final class StepLedger {
    private final MailboxListing listing;
    private final LongSet finishedIds = new LongOpenHashSet();
    private final UndoTotalsBuilder totals = new UndoTotalsBuilder();
    private long mailboxCount;

    StepLedger(MailboxListing listing) {
        this.listing = listing;
        mailboxCount = listing.dormantCount();
    }

    public MailboxListing getListing() {
        return listing;
    }

    public void markFinished(MailboxId id) {
        finishedIds.add(id.value());
    }

    public boolean isFinished(MailboxId id) {
        return finishedIds.contains(id.value());
    }

    public void addResults(StepResults results) {
        mailboxCount += results.getMailboxCount();
        totals.add(results.getTotals());
    }

    /** Returns the results that no cutover has logged. */
    public StepResults getResults() {
        return StepResults.newBuilder()
                .setMailboxCount(mailboxCount)
                .setTotals(totals.build())
                .build();
    }
}
