package org.mailrewind.shard.undo.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** The mailboxes of one step: waiting, done or failed. Thread-safe. */
final class MailboxQueue {
    /** Replaying this many verbs takes about 50 ms. Longer histories go first, so that none becomes the tail. */
    private static final long LONG_HISTORY_VERB_COUNT = 10_000;

    /** What opening a mailbox costs, in verbs. */
    static final long MAILBOX_OVERHEAD_VERB_COUNT = 16;

    private static final int ACCOUNT_PAGE_SIZE = 4096;
    private static final int MAX_REPORTED_ERROR_COUNT = 100;

    record Entry(MailboxId id, String address, long verbCount) {}

    private final Deque<Entry> waiting;
    private final Map<Entry, String> errors = new LinkedHashMap<>();
    private final int totalCount;
    private Set<String> skippedAddresses = Set.of();
    private boolean paused;

    MailboxQueue(List<Entry> entries) {
        waiting = new ArrayDeque<>(entries);
        totalCount = entries.size();
    }

    /** Lists the mailboxes in scope. Those with short histories stay in key order, which makes their reads sequential. */
    static MailboxQueue list(ShardReader reader, UndoScope scope) {
        List<Entry> entries = new ArrayList<>();
        visitAccounts(reader, scope, account -> {
            StoredMailbox mailbox = reader.findMailbox(account.id());
            if (mailbox != null) {
                entries.add(new Entry(account.id(), account.address(), mailbox.getVerbCount()));
            }
        });
        entries.sort(Comparator.comparingLong(entry -> -Math.max(entry.verbCount(), LONG_HISTORY_VERB_COUNT)));
        return new MailboxQueue(entries);
    }

    /** Adopts a new directive, and queues the failed mailboxes again. */
    synchronized void update(UndoState state) {
        paused = state.getPaused();
        skippedAddresses = Set.copyOf(state.getSkippedAddressesList());
        waiting.addAll(errors.keySet());
        waiting.removeIf(this::isSkipped);
        errors.clear();
    }

    /** Returns the next mailbox, or null if there is none or the step is paused. */
    synchronized @Nullable Entry poll() {
        return hasRunnableEntries() ? waiting.removeFirst() : null;
    }

    /** Returns the next mailboxes, up to the first that fails {@code condition}. */
    synchronized List<Entry> pollWhile(Predicate<Entry> condition, int maxCount) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < maxCount && hasRunnableEntries() && condition.test(waiting.getFirst())) {
            entries.add(waiting.removeFirst());
        }
        return entries;
    }

    /** Returns about {@code verbCount} verbs' worth of the last mailboxes, in order, and none with a long history. */
    synchronized List<Entry> pollLast(long verbCount) {
        List<Entry> entries = new ArrayList<>();
        long remainingVerbCount = verbCount;
        while (remainingVerbCount > 0
                && hasRunnableEntries()
                && waiting.getLast().verbCount() <= LONG_HISTORY_VERB_COUNT) {
            entries.add(waiting.removeLast());
            remainingVerbCount -=
                    MAILBOX_OVERHEAD_VERB_COUNT + entries.getLast().verbCount();
        }
        return entries.reversed();
    }

    /** Makes polled mailboxes the next ones. */
    synchronized void putBack(List<Entry> entries) {
        entries.reversed().stream().filter(entry -> !isSkipped(entry)).forEach(waiting::addFirst);
    }

    synchronized void markFailed(Entry entry, String message) {
        if (!isSkipped(entry)) {
            errors.put(entry, message);
        }
    }

    synchronized boolean hasRunnableEntries() {
        return !paused && !waiting.isEmpty();
    }

    synchronized boolean hasWaitingEntries() {
        return !waiting.isEmpty();
    }

    synchronized List<MailboxError> listErrors() {
        return errors.entrySet().stream()
                .limit(MAX_REPORTED_ERROR_COUNT)
                .map(error -> MailboxError.newBuilder()
                        .setAddress(error.getKey().address())
                        .setMessage(error.getValue())
                        .build())
                .toList();
    }

    int getTotalCount() {
        return totalCount;
    }

    private boolean isSkipped(Entry entry) {
        return skippedAddresses.contains(entry.address());
    }

    private static void visitAccounts(ShardReader reader, UndoScope scope, Consumer<StoredAccount> visitor) {
        if (scope.getAddressesCount() > 0 && scope.getDomainsCount() == 0) {
            scope.getAddressesList().stream()
                    .distinct()
                    .map(address -> reader.findAccount(MailboxId.of(new Address(address))))
                    .filter(Objects::nonNull)
                    .forEach(visitor);
            return;
        }
        List<StoredAccount> page = reader.listAccounts(null, ACCOUNT_PAGE_SIZE);
        while (!page.isEmpty()) {
            page.stream()
                    .filter(account -> UndoScopes.contains(scope, account.address()))
                    .forEach(visitor);
            page = reader.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE);
        }
    }
}
