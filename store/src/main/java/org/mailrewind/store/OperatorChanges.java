package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.util.List;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;

/** Reads what an operator's filter changes, purges and mailbox deletions mean for a shard's retention budget. */
public final class OperatorChanges {
    private static final int ACCOUNT_PAGE_SIZE = 1000;

    private OperatorChanges() {}

    /** Returns the lowest position, from {@code minPosition} on, at which such a change began, or {@link Long#MAX_VALUE}. */
    public static long findFirstPosition(ShardReader shard, long minPosition) {
        long firstPosition = findFirstRemoval(shard, minPosition);
        try (Cursor filters = shard.rows.scan(META, Keys.of(Keys.FILTER, 0), Keys.getEnd(Keys.FILTER))) {
            while (filters.next()) {
                long position = new Decoder(filters.getValue()).readVarint();
                if (position >= minPosition) {
                    return Math.min(firstPosition, position);
                }
            }
        }
        return firstPosition;
    }

    /** Returns the size of the messages in the mailboxes whose deletion can still be undone. */
    public static long measureDeletedMailboxes(ShardReader shard) {
        if (findFirstRemoval(shard, shard.getHorizonPosition()) == Long.MAX_VALUE) {
            return 0;
        }
        long sizeBytes = 0;
        for (List<StoredAccount> page = shard.listAccounts(null, ACCOUNT_PAGE_SIZE);
                !page.isEmpty();
                page = shard.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE)) {
            for (StoredAccount account : page) {
                MailboxHead head = shard.findHead(account.id());
                if (head != null && head.deleted && head.deletionPosition > shard.getHorizonPosition()) {
                    sizeBytes += head.usedBytes;
                }
            }
        }
        return sizeBytes;
    }

    private static long findFirstRemoval(ShardReader shard, long minPosition) {
        long firstPosition = Long.MAX_VALUE;
        try (Cursor operations = shard.rows.scan(META, Keys.of(Keys.OPERATION, 0), Keys.getEnd(Keys.OPERATION))) {
            while (operations.next()) {
                StoredOperation operation = StoredOperation.decode(operations.getValue());
                if (operation.removedCount() > 0 && operation.started() && operation.startPosition() >= minPosition) {
                    firstPosition = Math.min(firstPosition, operation.startPosition());
                }
            }
        }
        return firstPosition;
    }
}
