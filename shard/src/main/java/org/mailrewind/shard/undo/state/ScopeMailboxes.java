package org.mailrewind.shard.undo.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;

/** Finds a shard's part of an undo's scope. */
public final class ScopeMailboxes {
    private static final int ACCOUNT_PAGE_SIZE = 4096;

    private ScopeMailboxes() {}

    /** Returns the ids of the mailboxes in {@code scope}, in key order. */
    public static List<MailboxId> listIds(ShardReader reader, UndoScope scope, BooleanSupplier isCancelled) {
        return listIds(reader, scope, _ -> true, isCancelled);
    }

    /** Returns only the ids whose addresses pass {@code isSelected}. */
    public static List<MailboxId> listIds(
            ShardReader reader, UndoScope scope, Predicate<String> isSelected, BooleanSupplier isCancelled) {
        if (scope.getAddressesCount() > 0 && scope.getDomainsCount() == 0) {
            return scope.getAddressesList().stream()
                    .filter(isSelected)
                    .map(address -> MailboxId.of(new Address(address)))
                    .distinct()
                    .filter(id -> reader.findAccount(id) != null)
                    .sorted(Comparator.comparing(MailboxId::value, Long::compareUnsigned))
                    .toList();
        }
        List<MailboxId> ids = new ArrayList<>();
        List<StoredAccount> page = reader.listAccounts(null, ACCOUNT_PAGE_SIZE);
        while (!page.isEmpty()) {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the step has stopped");
            }
            page.stream()
                    .filter(account -> !account.isAlias()
                            && UndoScopes.contains(scope, account.address())
                            && isSelected.test(account.address()))
                    .forEach(account -> ids.add(account.id()));
            page = reader.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE);
        }
        return ids;
    }
}
