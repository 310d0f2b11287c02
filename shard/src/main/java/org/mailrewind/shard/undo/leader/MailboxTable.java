package org.mailrewind.shard.undo.leader;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.undo.worker.MailboxResult;

/** The {@link MailboxStatus} of each mailbox of a step. Its queues keep the listing's order, so reads are sequential. Preferred mailboxes precede the others. */
final class MailboxTable {
    private final List<MailboxId> ids;
    private final Long2IntMap indexesById;
    private final MailboxStatus[] statuses;
    private final Map<WorkQueue, BitSet> queues = new HashMap<>();
    private final Map<MailboxId, MailboxResult.Failed> failures = new LinkedHashMap<>();
    private final BitSet preferred = new BitSet();
    private int finishedCount;

    MailboxTable(List<MailboxId> ids, Function<MailboxId, WorkQueue> initialQueues) {
        this.ids = ids;
        indexesById = new Long2IntOpenHashMap(ids.size());
        indexesById.defaultReturnValue(-1);
        statuses = new MailboxStatus[ids.size()];
        for (int index = 0; index < ids.size(); index++) {
            WorkQueue queue = initialQueues.apply(ids.get(index));
            indexesById.put(ids.get(index).value(), index);
            statuses[index] = new MailboxStatus.Queued(queue);
            getMembers(queue).set(index);
        }
    }

    /**
     * Makes {@link #assignFirst} take the matching mailboxes before the others of their queue. The common queue stays in key
     * order, because replaying a mailbox alone costs ten times as much.
     */
    void preferMailboxes(Predicate<MailboxId> isPreferred) {
        for (int index = 0; index < ids.size(); index++) {
            preferred.set(index, isPreferred.test(ids.get(index)));
        }
    }

    void setStatus(MailboxId id, MailboxStatus next) {
        int index = indexesById.get(id.value());
        MailboxStatus previous = statuses[index];
        if (!previous.canBecome(next)) {
            throw new IllegalStateException("mailbox " + id + " cannot change from " + previous + " to " + next);
        }
        statuses[index] = next;
        switch (previous) {
            case MailboxStatus.Queued queued -> getMembers(queued.queue()).clear(index);
            case MailboxStatus.Failed _ -> failures.remove(id);
            default -> {}
        }
        switch (next) {
            case MailboxStatus.Queued queued -> getMembers(queued.queue()).set(index);
            case MailboxStatus.Failed failed -> failures.put(id, failed.failure());
            case MailboxStatus.Finished _ -> finishedCount++;
            default -> {}
        }
    }

    /** Returns false for a mailbox that is not part of the step. */
    boolean isQueued(MailboxId id) {
        int index = indexesById.get(id.value());
        return index >= 0 && statuses[index] instanceof MailboxStatus.Queued;
    }

    int countQueued(WorkQueue queue) {
        return getMembers(queue).cardinality();
    }

    /** Assigns and returns the queue's first {@code maxCount} mailboxes. */
    List<MailboxId> assignFirst(WorkQueue queue, int maxCount) {
        BitSet members = getMembers(queue);
        if (queue != WorkQueue.Local.COMMON && members.intersects(preferred)) {
            members = (BitSet) members.clone();
            members.and(preferred);
        }
        return assignFrom(members, 0, maxCount);
    }

    /** Assigns the queue's last {@code maxCount} mailboxes, and returns them in order. */
    List<MailboxId> assignLast(WorkQueue queue, int maxCount) {
        BitSet members = getMembers(queue);
        int index = ids.size();
        for (int count = 0; count < maxCount && index > 0; count++) {
            index = members.previousSetBit(index - 1);
        }
        return assignFrom(members, Math.max(index, 0), maxCount);
    }

    /** Does nothing unless the mailbox waits in {@code source}. */
    void moveIfQueued(MailboxId id, WorkQueue source, WorkQueue destination) {
        int index = indexesById.get(id.value());
        if (index >= 0 && getMembers(source).get(index)) {
            setStatus(id, new MailboxStatus.Queued(destination));
        }
    }

    void moveQueued(WorkQueue source, WorkQueue destination) {
        for (int index : getMembers(source).stream().toArray()) {
            setStatus(ids.get(index), new MailboxStatus.Queued(destination));
        }
    }

    /** Returns a view of the failed mailboxes. */
    Map<MailboxId, MailboxResult.Failed> getFailures() {
        return Collections.unmodifiableMap(failures);
    }

    /** Returns whether every mailbox is finished or has failed. */
    boolean isIdle() {
        return finishedCount + failures.size() == ids.size();
    }

    private List<MailboxId> assignFrom(BitSet members, int startIndex, int maxCount) {
        List<MailboxId> assigned = new ArrayList<>();
        for (int index = members.nextSetBit(startIndex);
                index >= 0 && assigned.size() < maxCount;
                index = members.nextSetBit(index + 1)) {
            assigned.add(ids.get(index));
            setStatus(ids.get(index), new MailboxStatus.Assigned());
        }
        return assigned;
    }

    private BitSet getMembers(WorkQueue queue) {
        return queues.computeIfAbsent(queue, _ -> new BitSet());
    }
}
