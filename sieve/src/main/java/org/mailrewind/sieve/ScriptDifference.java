package org.mailrewind.sieve;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.SyntaxTree.Action;
import org.mailrewind.sieve.SyntaxTree.Branch;
import org.mailrewind.sieve.SyntaxTree.Conditional;
import org.mailrewind.sieve.SyntaxTree.Node;
import org.mailrewind.sieve.SyntaxTree.Test;

/**
 * Derives from two scripts a <em>detector</em>: a script of only the tests in which they differ, which discards every
 * email for which their verdicts may differ (journal/design/differential-filter.md).
 *
 * <p>The scripts' commands and branches are aligned. Both run the same actions in the same order if each aligned pair
 * of tests agrees, and no unaligned branch or differing block is selected. Any alignment that keeps the order is
 * correct; a poor one only makes the detector discard more.
 */
public final class ScriptDifference {
    private static final String REPORT = "discard;stop;";

    /** The tests that the detector runs at most. */
    private int leafCount;

    private ScriptDifference() {}

    /**
     * Returns the detector, which reads no body and no folders. Returns null if a script is invalid or not {@linkplain
     * SyntaxTree#isPure pure}, or if the detector would save no time over running {@code newSource}.
     *
     * @param readsBody whether {@code newSource} has a body test
     * @param memory as in {@link SieveScript#compileNew}
     */
    public static @Nullable SieveScript compileDetector(
            String oldSource, String newSource, boolean readsBody, LongConsumer memory) {
        try {
            SyntaxTree oldTree = new SyntaxTree(oldSource);
            SyntaxTree newTree = new SyntaxTree(newSource);
            if (!oldTree.isPure() || !newTree.isPure()) {
                return null;
            }
            ScriptDifference difference = new ScriptDifference();
            String commands = difference.compareLists(oldTree.getCommands(), newTree.getCommands());
            if (commands.equals(REPORT) || (3 * difference.leafCount > 2 * newTree.getLeafCount() && !readsBody)) {
                return null;
            }
            return SieveScript.compile(oldTree.getRequireCommands() + newTree.getRequireCommands() + commands, memory);
        } catch (SieveSyntaxException _) {
            // The detector holds tests of both scripts, so it can exceed a limit that each of them meets.
            return null;
        }
    }

    /** Like the other methods, returns the detector's commands, or just {@link #REPORT} if it must always report. */
    private String compareLists(List<Node> oldNodes, List<Node> newNodes) {
        StringBuilder commands = new StringBuilder();
        int oldIndex = 0;
        int newIndex = 0;
        while (oldIndex < oldNodes.size() || newIndex < newNodes.size()) {
            String next;
            if (oldIndex == oldNodes.size()) {
                next = reportIfSelected(newNodes.get(newIndex++));
            } else if (newIndex == newNodes.size()) {
                next = reportIfSelected(oldNodes.get(oldIndex++));
            } else {
                int insertedCount = measureDistance(newNodes, newIndex, oldNodes.get(oldIndex));
                int deletedCount = measureDistance(oldNodes, oldIndex, newNodes.get(newIndex));
                if (insertedCount == deletedCount) {
                    next = compareNodes(oldNodes.get(oldIndex++), newNodes.get(newIndex++));
                } else {
                    next = reportIfSelected(
                            insertedCount < deletedCount ? newNodes.get(newIndex++) : oldNodes.get(oldIndex++));
                }
            }
            if (next.equals(REPORT)) {
                return REPORT;
            }
            commands.append(next);
        }
        return commands.toString();
    }

    /** Returns the number of nodes from {@code startIndex} to the first that equals {@code node}, or the maximum. */
    private static int measureDistance(List<Node> nodes, int startIndex, Node node) {
        for (int index = startIndex; index < nodes.size(); index++) {
            if (nodes.get(index).text().equals(node.text())) {
                return index - startIndex;
            }
        }
        return Integer.MAX_VALUE;
    }

    private String compareNodes(Node oldNode, Node newNode) {
        if (oldNode.text().equals(newNode.text())) {
            return "";
        }
        if (oldNode instanceof Conditional oldIf && newNode instanceof Conditional newIf) {
            return compareLists(oldIf.branches(), newIf.branches());
        }
        if (oldNode instanceof Branch oldBranch && newNode instanceof Branch newBranch) {
            String tests = compareTests(oldBranch.test(), newBranch.test());
            String blocks = runIfSelected(newBranch.test(), compareLists(oldBranch.block(), newBranch.block()));
            return tests.equals(REPORT) || blocks.equals(REPORT) ? REPORT : tests + blocks;
        }
        return REPORT;
    }

    private String compareTests(Test oldTest, Test newTest) {
        if (oldTest.text().equals(newTest.text())) {
            return "";
        }
        if (!oldTest.isHeaderOnly() || !newTest.isHeaderOnly()) {
            return REPORT;
        }
        leafCount += oldTest.leafCount() + newTest.leafCount();
        return "if %1$s{if not %2$s{%3$s}}elsif %2$s{%3$s}".formatted(oldTest.text(), newTest.text(), REPORT);
    }

    /** Handles a node that only one script has. */
    private String reportIfSelected(Node node) {
        return switch (node) {
            case Action _ -> REPORT;
            case Conditional conditional -> compareLists(conditional.branches(), List.of());
            case Branch branch -> runIfSelected(branch.test(), REPORT);
        };
    }

    /** A test that the detector cannot run counts as true. */
    private String runIfSelected(Test test, String commands) {
        if (commands.isEmpty() || !test.isHeaderOnly() || test.text().equals(SyntaxTree.ALWAYS.text())) {
            return commands;
        }
        leafCount += test.leafCount();
        return "if " + test.text() + "{" + commands + "}";
    }
}
