package org.mailrewind.systemtests.steps;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.mailrewind.systemtests.reference.Entry.Named;

/**
 * Passes the UID order of each removal's messages from a shard to the model, which has no UIDs. That order decides
 * rule 9's last removed message.
 */
public final class UidOrders {
    private final Queue<List<Integer>> permutations = new ArrayDeque<>();

    public void clear() {
        permutations.clear();
    }

    /** Records the {@code uids} of one removal's messages, given in ascending order of message id. */
    public void recordRemoval(List<Long> uids) {
        permutations.add(IntStream.range(0, uids.size())
                .boxed()
                .sorted(Comparator.comparing(uids::get))
                .toList());
    }

    /** Returns the next removal's {@code messages} in the recorded order, or unchanged if the shard had no such removal. */
    List<Named> sortRemoval(List<Named> messages) {
        List<Integer> permutation = permutations.poll();
        return permutation == null || permutation.size() != messages.size()
                ? messages
                : permutation.stream().map(messages::get).toList();
    }
}
