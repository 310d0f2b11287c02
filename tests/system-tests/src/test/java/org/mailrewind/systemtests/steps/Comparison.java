package org.mailrewind.systemtests.steps;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.mailrewind.systemtests.reference.Folders;
import org.mailrewind.systemtests.reference.Rule;

/** Compares two implementations of the rules after each step of a history. */
public record Comparison(Supplier<MailboxDriver> actual, Supplier<MailboxDriver> expected) {
    private static final int MAX_SEARCHED_SEED_COUNT = 30_000;

    /** Returns a random history. Odd seeds give mail programs' command sequences, and negative ones expire history. */
    public static List<String> generateHistory(long seed) {
        RandomSteps random = new RandomSteps(seed, new ModelDriver());
        if (seed % 2 == 0) {
            random.runHistory();
        } else {
            random.runMailPrograms();
        }
        random.runner.run(random.pickUndo());
        // The removals reveal the guards.
        RandomSteps.ALL_FOLDERS.reversed().forEach(folder -> random.runner.run("delete " + folder));
        // The link to a source with other bytes expires with its Append, and the model has no expiry.
        return random.runner.getSteps().stream()
                .map(step -> seed < 0 ? step.replace("-altered", "") : step)
                .toList();
    }

    /** Returns the lowest seed whose history gives the model another result without {@code rule}, or -1. */
    public static long findDetectingSeed(Rule rule) {
        Comparison comparison = new Comparison(ModelDriver::new, () -> new ModelDriver(Set.of(rule)));
        return LongStream.range(0, MAX_SEARCHED_SEED_COUNT)
                .filter(seed -> comparison.findMismatch(generateHistory(seed)).isPresent())
                .findFirst()
                .orElse(-1);
    }

    /** Describes the first step after which the messages or folders differ. */
    public Optional<String> findMismatch(List<String> steps) {
        StepRunner actualRunner = new StepRunner(actual.get());
        StepRunner expectedRunner = new StepRunner(expected.get());
        for (String step : steps) {
            String actualState = describeState(actualRunner.run(step));
            String expectedState = describeState(expectedRunner.run(step));
            if (!actualState.equals(expectedState)) {
                return Optional.of(actualRunner + "\n  actual:   " + actualState + "\n  expected: " + expectedState);
            }
        }
        return Optional.empty();
    }

    /** As {@link #findMismatch}, after removing each step that the mismatch does not need. */
    public Optional<String> findMinimalMismatch(List<String> steps) {
        if (findMismatch(steps).isEmpty()) {
            return Optional.empty();
        }
        List<String> remaining = new ArrayList<>(steps);
        for (int index = steps.size() - 1; index >= 0; index--) {
            String step = remaining.remove(index);
            if (findMismatch(remaining).isEmpty()) {
                remaining.add(index, step);
            }
        }
        return remaining.size() < steps.size() ? findMinimalMismatch(remaining) : findMismatch(steps);
    }

    private static String describeState(StepRunner runner) {
        Set<String> folders = new TreeSet<>(runner.getFolders());
        folders.removeAll(Folders.PERMANENT);
        return runner.describeMessages() + ", folders " + folders;
    }
}
