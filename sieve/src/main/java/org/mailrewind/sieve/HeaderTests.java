package org.mailrewind.sieve;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;

/**
 * Evaluates each of a script's tests that depend only on the header, the envelope and the size, whether or not a run would
 * reach it. {@link ScriptSpecializer} applies the results to another script. Immutable and thread-safe.
 */
public final class HeaderTests {
    /** Stored results are valid for this version only. Changing it changes the format of the replay segments. */
    public static final DecodingVersion VERSION = DecodingVersion.RELEASE_0_4;

    /** Bounds the work per delivery, which every replica does. */
    private static final int MAX_TEST_COUNT = 128;

    private final List<Condition> conditions;
    private final ScanPlan plan;

    private HeaderTests(List<Condition> conditions, ScanPlan plan) {
        this.conditions = conditions;
        this.plan = plan;
    }

    /** Returns null if the script is invalid, is not {@linkplain SyntaxTree#isPure pure}, or has no such test or too many. */
    public static @Nullable HeaderTests compile(String source, LongConsumer memory) {
        try {
            SyntaxTree tree = new SyntaxTree(source);
            List<SyntaxTree.Test> tests = tree.listHeaderTests();
            if (!tree.isPure() || tests.isEmpty() || tests.size() > MAX_TEST_COUNT) {
                return null;
            }
            String commands =
                    tests.stream().map(test -> "if " + test.text() + "{}").collect(Collectors.joining());
            TokenReader reader = SieveScript.openReader(tree.getRequireCommands() + commands, Dialect.SITE_FILTER);
            ScanPlan.Builder plan = SieveScript.startPlan(commands, memory);
            List<Condition> conditions = new CommandCompiler(reader, new TestCompiler(reader, plan))
                    .compileScript().stream()
                            .map(command ->
                                    ((Command.If) command).branches().getFirst().condition())
                            .toList();
            return new HeaderTests(conditions, plan.build());
        } catch (SieveSyntaxException _) {
            return null;
        }
    }

    /** Returns a bit for each test that holds, in the order of {@link SyntaxTree#listHeaderTests}. */
    public BitSet computeResults(SieveInput input) {
        BitSet results = new BitSet(conditions.size());
        Condition evaluateAll = evaluation -> {
            for (int index = 0; index < conditions.size(); index++) {
                results.set(index, conditions.get(index).holds(evaluation));
            }
            return false;
        };
        new Evaluation(plan, input, VERSION, _ -> {}, null, null)
                .computeResult(List.of(new Command.If(List.of(new Command.Branch(evaluateAll, List.of())))), 0);
        return results;
    }
}
