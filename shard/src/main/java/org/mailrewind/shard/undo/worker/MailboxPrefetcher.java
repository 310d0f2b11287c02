package org.mailrewind.shard.undo.worker;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.kv.StorageException;

/** Reads the heads and the accounts of a task's mailboxes in batches. One thread uses an instance. */
public final class MailboxPrefetcher {
    private static final int BATCH_SIZE = 128;

    private final ShardView view;
    private Set<MailboxId> prefetchedIds = Set.of();
    private Map<MailboxId, StoredMailbox> mailboxes = Map.of();
    private Map<MailboxId, StoredAccount> accounts = Map.of();

    /** One after a failed read, so that a damaged row fails only its own mailbox. */
    private int batchSize = BATCH_SIZE;

    public MailboxPrefetcher(ShardView view) {
        this.view = view;
    }

    /** Returns the first of {@code remainingIds}, or null if it does not exist. Call it once per id. */
    public @Nullable StoredMailbox findFirstMailbox(List<MailboxId> remainingIds) {
        if (!prefetchedIds.contains(remainingIds.getFirst())) {
            List<MailboxId> ids = selectBatch(remainingIds);
            try {
                mailboxes = view.findMailboxes(ids);
            } catch (StorageException e) {
                if (ids.size() == 1) {
                    throw e;
                }
                batchSize = 1;
                return findFirstMailbox(remainingIds);
            }
            prefetchedIds = Set.copyOf(ids);
        }
        return mailboxes.remove(remainingIds.getFirst());
    }

    /** Returns the address of the first of {@code remainingIds}, which must exist. The batch omits later ones with a known address. */
    public Address getFirstAddress(List<MailboxId> remainingIds, Predicate<MailboxId> isAddressKnown) {
        MailboxId first = remainingIds.getFirst();
        if (!accounts.containsKey(first)) {
            accounts = view.findAccounts(selectBatch(remainingIds).stream()
                    .filter(id -> id.equals(first) || !isAddressKnown.test(id))
                    .toList());
        }
        return new Address(Objects.requireNonNull(accounts.get(first)).address());
    }

    private List<MailboxId> selectBatch(List<MailboxId> ids) {
        return ids.subList(0, Math.min(batchSize, ids.size()));
    }
}
