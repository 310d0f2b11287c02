package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** One page of an operator's scan over a shard's mailboxes. A budget of work, counted in rows, ends the page. */
public final class MailboxScan {
    private static final int MAX_MAILBOX_COUNT = 2000;
    private static final int PAGE_BUDGET_ROWS = 200_000;

    @FunctionalInterface
    public interface Visitor {
        /** Continues after {@code offset}, which is 0 at first. Returns the next offset or {@link PageToken#MAILBOX_END}. */
        long visit(StoredAccount account, StoredMailbox mailbox, long offset);
    }

    private final ShardReader shard;
    private long remainingRows = PAGE_BUDGET_ROWS;

    public MailboxScan(ShardReader shard) {
        this.shard = shard;
    }

    public void charge(long rowCount) {
        remainingRows -= rowCount;
    }

    /** Ends the page after the present mailbox. */
    public void endPage() {
        remainingRows = 0;
    }

    public boolean isExhausted() {
        return remainingRows <= 0;
    }

    /**
     * Visits one mailbox or, for an empty {@code address}, all of them, deleted ones included.
     *
     * @return the next page's token, or empty after the last page
     */
    public ByteString run(String address, ByteString page, Visitor visitor) {
        PageToken start = PageToken.parse(page);
        List<StoredAccount> accounts = new ArrayList<>();
        MailboxId firstId = !address.isEmpty()
                ? MailboxId.of(new Address(address))
                : start != null && start.offset() != PageToken.MAILBOX_END ? start.mailbox() : null;
        StoredAccount first = firstId == null ? null : shard.findAccount(firstId);
        if (first != null) {
            accounts.add(first);
        }
        if (address.isEmpty()) {
            accounts.addAll(shard.listAccounts(start == null ? null : start.mailbox(), MAX_MAILBOX_COUNT));
        }
        for (StoredAccount account : accounts) {
            StoredMailbox mailbox = shard.findMailbox(account.id());
            long offset = start != null && start.mailbox().equals(account.id()) ? start.offset() : 0;
            long nextOffset = mailbox == null ? PageToken.MAILBOX_END : visitor.visit(account, mailbox, offset);
            if (nextOffset != PageToken.MAILBOX_END || (isExhausted() && address.isEmpty())) {
                return new PageToken(account.id(), nextOffset).toBytes();
            }
        }
        return accounts.size() < MAX_MAILBOX_COUNT
                ? ByteString.EMPTY
                : new PageToken(accounts.getLast().id(), PageToken.MAILBOX_END).toBytes();
    }

    /** Visits the outlines of the records after {@code position} while the budget lasts, and returns the next offset. */
    long visitHistory(StoredMailbox mailbox, long position, Consumer<HistoryRecord> visitor) {
        if (mailbox.getVersion() <= position) {
            return PageToken.MAILBOX_END;
        }
        try (HistoryCursor history = mailbox.getHistory().openOutlines(position)) {
            while (history.hasNext()) {
                HistoryRecord record = history.next();
                visitor.accept(record);
                charge(1L + record.getImagesCount() / 4);
                if (isExhausted() && history.hasNext()) {
                    return record.getPosition();
                }
            }
        }
        return PageToken.MAILBOX_END;
    }
}
