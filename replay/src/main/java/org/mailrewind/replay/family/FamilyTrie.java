package org.mailrewind.replay.family;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.replay.UnchangedEmail;

/**
 * Remembers what the rules make of each sequence of records on a single message. The result depends on neither
 * the mailbox nor the repair, and most affected emails have one of a few thousand sequences. Thread-safe.
 *
 * <p>All instances share one limit, at which the oldest is emptied. A family that has one of its nodes keeps that and the
 * ancestors, so a replay's size includes the nodes that it has added.
 */
public final class FamilyTrie {
    /** With its parsed fragments and change records. */
    static final int NODE_SIZE_BYTES = 2500;

    /** Of all instances together, which take at most 1/64 of the heap. */
    public static final int MAX_TOTAL_NODE_COUNT =
            Math.clamp(Runtime.getRuntime().maxMemory() / 64 / NODE_SIZE_BYTES, 2, 16_384);

    /** Frequent sequences occur early, so a full instance evicts none. */
    private static final int MAX_NODE_COUNT = MAX_TOTAL_NODE_COUNT / 2;

    /** The instances that have nodes, oldest first. Its monitor guards every change of a trie. */
    private static final SequencedSet<FamilyTrie> USED_TRIES = new LinkedHashSet<>();

    private static int totalNodeCount;

    /** Computing a node replays its whole sequence. */
    private static final int MAX_DEPTH = 24;

    /**
     * What a mailbox needs of a family, with the ids of the email for which it was first computed.
     *
     * @param diff only the family's change records
     * @param shown the highest level that a Fetch has shown, or null if the message has lost its delivered UID
     * @param isIndexed whether the family has entered the {@link EditionIndex}
     */
    record Result(
            MailboxDiff diff,
            @Nullable UnchangedEmail unchangedEmail,
            @Nullable ShownLevel shown,
            boolean isIndexed,
            boolean hasLiveMessage,
            int messageCount) {}

    /** The family after {@link #steps}. */
    static final class Node {
        final List<FamilyStep> steps;

        /** Those that the last step is the first to mention. The result holds only for a plan that has them. */
        final List<String> newFolders;

        /** Null if the family cannot be memoized. */
        final @Nullable Result result;

        private final @Nullable Node parent;
        private final Map<FamilyStep, Node> children = new ConcurrentHashMap<>(2);

        Node(@Nullable Node parent, List<FamilyStep> steps, List<String> newFolders, @Nullable Result result) {
            this.parent = parent;
            this.steps = steps;
            this.newFolders = newFolders;
            this.result = result;
        }

        boolean mentionsFolder(String name) {
            return newFolders.contains(name) || (parent != null && parent.mentionsFolder(name));
        }

        @Nullable
        Node findChild(FamilyStep step) {
            return children.get(step);
        }
    }

    final Node root = new Node(null, List.of(), List.of(), null);
    private List<Node> parents = new ArrayList<>(0);
    private final AtomicInteger nodeCount = new AtomicInteger();

    public int getNodeCount() {
        return nodeCount.get();
    }

    boolean canAddChild(Node parent) {
        return nodeCount.get() < MAX_NODE_COUNT && parent.steps.size() < MAX_DEPTH;
    }

    void addChild(Node parent, Node child) {
        synchronized (USED_TRIES) {
            if (totalNodeCount == MAX_TOTAL_NODE_COUNT) {
                USED_TRIES.removeFirst().removeNodes();
            }
            if (parent.children.putIfAbsent(child.steps.getLast(), child) == null) {
                USED_TRIES.add(this);
                parents.add(parent);
                nodeCount.incrementAndGet();
                totalNodeCount++;
            }
        }
    }

    private void removeNodes() {
        parents.forEach(parent -> parent.children.clear());
        parents = new ArrayList<>(0);
        totalNodeCount -= nodeCount.getAndSet(0);
    }
}
