package org.mailrewind.client;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;

/** A queue that takes items from its owners in turn, and each owner's items in order. Not thread-safe. */
public final class FairQueue<T> {
    private final SequencedMap<Object, Queue<T>> itemsByOwner = new LinkedHashMap<>();
    private int size;

    public void add(Object owner, T item) {
        itemsByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>(1)).add(item);
        size++;
    }

    /** Removes the next item. The queue must not be empty. */
    public T remove() {
        Map.Entry<Object, Queue<T>> next = Objects.requireNonNull(itemsByOwner.pollFirstEntry());
        T item = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
            itemsByOwner.put(next.getKey(), next.getValue());
        }
        size--;
        return item;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Returns an upper bound on the number of queued items that would be removed before a new one of {@code owner}. */
    public int countItemsAhead(Object owner) {
        Queue<T> items = itemsByOwner.get(owner);
        return (int) Math.min(size, (items == null ? 1L : items.size() + 1L) * itemsByOwner.size());
    }
}
