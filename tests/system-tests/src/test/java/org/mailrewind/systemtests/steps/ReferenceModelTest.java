package org.mailrewind.systemtests.steps;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the reference model itself. {@code UndoPropertyTest} runs the same examples and invariants on a shard. */
final class ReferenceModelTest {
    private static final long SEED_COUNT = Long.getLong("oracle.histories", 1000);

    @ParameterizedTest
    @MethodSource("org.mailrewind.systemtests.steps.Example#readAll")
    void exampleGivesItsResult(Example example) {
        example.checkResult(new ModelDriver());
    }

    @ParameterizedTest
    @EnumSource
    void invariantHolds(Invariant invariant) {
        LongStream.range(-SEED_COUNT / 2, SEED_COUNT / 2).forEach(seed -> invariant.check(seed, ModelDriver::new));
    }
}
