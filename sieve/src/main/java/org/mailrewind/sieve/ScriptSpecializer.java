package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.sieve.SyntaxTree.Action;
import org.mailrewind.sieve.SyntaxTree.Branch;
import org.mailrewind.sieve.SyntaxTree.Comparison;
import org.mailrewind.sieve.SyntaxTree.Conditional;
import org.mailrewind.sieve.SyntaxTree.Node;
import org.mailrewind.sieve.SyntaxTree.Test;

/**
 * Partially evaluates a new script: each test that an old script has too is replaced by its known result, any other loses what {@link KeyImplications} decide, and the
 * constants are folded. The <em>residual</em> script has the same verdict on every email with those results. Immutable.
 */
public final class ScriptSpecializer {
    private static final String TRUE = "true ";
    private static final String FALSE = "false ";
    private static final String STOP = "stop ;";

    private final SyntaxTree tree;
    private final Map<String, Integer> resultIndexesByTest = new HashMap<>();
    private final KeyImplications implications;

    private ScriptSpecializer(SyntaxTree tree, List<Test> knownTests) throws SieveSyntaxException {
        this.tree = tree;
        knownTests.forEach(test -> resultIndexesByTest.put(test.text(), resultIndexesByTest.size()));
        implications = new KeyImplications(
                knownTests,
                tree.listHeaderTests().stream()
                        .filter(test -> !resultIndexesByTest.containsKey(test.text()))
                        .toList());
    }

    /** Returns null if a script is invalid, or if {@code newSource} is not {@linkplain SyntaxTree#isPure pure}. */
    public static @Nullable ScriptSpecializer create(String oldSource, String newSource) {
        try {
            SyntaxTree tree = new SyntaxTree(newSource);
            return tree.isPure() ? new ScriptSpecializer(tree, new SyntaxTree(oldSource).listHeaderTests()) : null;
        } catch (SieveSyntaxException _) {
            return null;
        }
    }

    /** Returns the residual's source, given {@link HeaderTests#computeResults} of the old script. */
    public String buildResidual(BitSet results) {
        StringBuilder output = new StringBuilder(tree.getRequireCommands());
        appendBlock(tree.getCommands(), results, output);
        return output.toString();
    }

    /** Returns whether every run of the block stops the script. */
    private boolean appendBlock(List<Node> block, BitSet results, StringBuilder output) {
        for (Node node : block) {
            if (node instanceof Action) {
                output.append(node.text());
            }
            if (node instanceof Conditional conditional
                    ? appendConditional(conditional, results, output)
                    : node.text().equals(STOP)) {
                return true;
            }
        }
        return false;
    }

    private boolean appendConditional(Conditional conditional, BitSet results, StringBuilder output) {
        boolean isFirst = true;
        for (Node node : conditional.branches()) {
            Branch branch = (Branch) node;
            String test = foldTest(branch.test(), results);
            if (test.equals(TRUE) && isFirst) {
                return appendBlock(branch.block(), results, output);
            }
            if (!test.equals(FALSE)) {
                output.append(isFirst ? "if " : "elsif ").append(test).append('{');
                appendBlock(branch.block(), results, output);
                output.append('}');
                isFirst = false;
            }
            if (test.equals(TRUE)) {
                break;
            }
        }
        return false;
    }

    private String foldTest(Test test, BitSet results) {
        return switch (test.name()) {
            case "not" -> {
                String operand = foldTest(test.operands().getFirst(), results);
                yield operand.equals(TRUE) ? FALSE : operand.equals(FALSE) ? TRUE : "not " + operand;
            }
            case "anyof" -> foldList(test, TRUE, FALSE, results);
            case "allof" -> foldList(test, FALSE, TRUE, results);
            default -> {
                Integer index = resultIndexesByTest.get(test.text());
                yield index == null ? narrowTest(test, results) : results.get(index) ? TRUE : FALSE;
            }
        };
    }

    private String narrowTest(Test test, BitSet results) {
        if (implications.isImplied(test, results)) {
            return TRUE;
        }
        Comparison comparison = test.comparison();
        BitSet excluded = implications.findExcludedKeys(test, results);
        if (comparison == null || excluded.isEmpty()) {
            return test.text();
        }
        List<String> keys = comparison.keys();
        return excluded.cardinality() == keys.size()
                ? FALSE
                : comparison.formatTest(IntStream.range(0, keys.size())
                        .filter(index -> !excluded.get(index))
                        .mapToObj(keys::get));
    }

    private String foldList(Test test, String decidingValue, String neutralValue, BitSet results) {
        List<String> operands = new ArrayList<>();
        for (Test operand : test.operands()) {
            String folded = foldTest(operand, results);
            if (folded.equals(decidingValue)) {
                return decidingValue;
            }
            if (!folded.equals(neutralValue)) {
                operands.add(folded);
            }
        }
        return operands.isEmpty() ? neutralValue : test.name() + "(" + String.join(",", operands) + ")";
    }
}
