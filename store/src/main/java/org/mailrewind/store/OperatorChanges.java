package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;

/** Reads what an operator's filter changes, purges and mailbox deletions mean for a shard's retention budget. */
public final class OperatorChanges {
    private static final int ACCOUNT_PAGE_SIZE = 1000;

    private OperatorChanges() {}

    /** Returns the position of the first filter change from {@code minPosition} on, or {@link Long#MAX_VALUE}. */
    public static long findFirstFilterPosition(ShardReader shard, long minPosition) {
        try (Cursor filters = shard.rows.scan(META, Keys.of(Keys.FILTER, 0), Keys.getEnd(Keys.FILTER))) {
            while (filters.next()) {
                long position = new Decoder(filters.getValue()).readVarint();
                if (position >= minPosition) {
                    return position;
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns the messages' size in each mailbox whose deletion can still be undone, by the deletion's position. */
    public static SortedMap<Long, Long> measureDeletedMailboxes(ShardReader shard) {
        SortedMap<Long, Long> bytesByPosition = new TreeMap<>();
        if (!hasOperationSince(shard, shard.getHorizonPosition())) {
            return bytesByPosition;
        }
        for (List<StoredAccount> page = shard.listAccounts(null, ACCOUNT_PAGE_SIZE);
                !page.isEmpty();
                page = shard.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE)) {
            for (StoredAccount account : page) {
                MailboxHead head = shard.findHead(account.id());
                if (head != null && head.deleted && head.deletionPosition > shard.getHorizonPosition()) {
                    bytesByPosition.merge(head.deletionPosition, head.usedBytes, Long::sum);
                }
            }
        }
        return bytesByPosition;
    }

    /** Returns the latest {@code limit} operations that began at the oldest horizon of the shard and its mailboxes or later, by id. */
    public static SortedMap<Long, StoredOperation> listRetainedOperations(ShardReader shard, int limit) {
        long horizonPosition = MailboxHorizons.findOldest(shard).position();
        TreeMap<Long, StoredOperation> operationsById = new TreeMap<>();
        try (Cursor operations = shard.rows.scan(META, Keys.of(Keys.OPERATION, 0), Keys.getEnd(Keys.OPERATION))) {
            while (operations.next()) {
                StoredOperation operation = StoredOperation.decode(operations.getValue());
                if (operation.started() && operation.startPosition() >= horizonPosition) {
                    operationsById.put(new Decoder(operations.getKey(), 1).readOrdered(), operation);
                }
                if (operationsById.size() > limit) {
                    operationsById.pollFirstEntry();
                }
            }
        }
        return operationsById;
    }

    /** Returns whether a purge or a mailbox deletion began at {@code minPosition} or later, whatever it removed here. */
    public static boolean hasOperationSince(ShardReader shard, long minPosition) {
        try (Cursor operations = shard.rows.scan(META, Keys.of(Keys.OPERATION, 0), Keys.getEnd(Keys.OPERATION))) {
            while (operations.next()) {
                StoredOperation operation = StoredOperation.decode(operations.getValue());
                if (operation.started() && operation.startPosition() >= minPosition) {
                    return true;
                }
            }
        }
        return false;
    }
}
