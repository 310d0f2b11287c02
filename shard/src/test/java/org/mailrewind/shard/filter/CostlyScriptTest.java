package org.mailrewind.shard.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.CappedHeap;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.sieve.ScriptResult;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;

/**
 * Checks on generated scripts that the counted steps bound the processor time, and the fixed limits the heap. Each run ends
 * at a small allowance of steps. The system properties {@code costly.seed} and {@code costly.rounds} select other and more cases.
 */
final class CostlyScriptTest {
    private static final int HEAP_MEBIBYTES = 128;
    private static final long ALLOWED_STEP_COUNT = 8_000_000;

    /** Fifty times what the allowance should take. Work that counts no steps takes minutes. */
    private static final Duration MAX_CPU_TIME = Duration.ofSeconds(8);

    private enum Outcome {
        REFUSED,
        COMPILATION_ABORTED,
        RUN_ABORTED,
        RUNTIME_ERROR,
        FINISHED
    }

    @Test
    void stepsBoundTheTimeAndLimitsBoundTheHeap() throws IOException, InterruptedException {
        CappedHeap.runMain(
                getClass(),
                List.of("-Xmx" + HEAP_MEBIBYTES + "m", "-XX:+UseSerialGC"),
                System.getProperty("costly.seed", "1"),
                System.getProperty("costly.rounds", "2"));
    }

    static void main(String[] arguments) {
        long seed = Long.parseLong(arguments[0]);
        CostlyScriptGenerator generator = new CostlyScriptGenerator(new SplittableRandom(seed));
        Set<Outcome> outcomes = new HashSet<>();
        for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
            for (String statement : CostlyScriptGenerator.STATEMENTS) {
                String source = generator.generateScript(statement);
                byte[] email = generator.generateEmail();
                StepAllowance steps = new StepAllowance(ALLOWED_STEP_COUNT);
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                Outcome outcome = runScript(source, email, steps);
                Duration cpuTime =
                        Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
                String description = "%5d ms, %7d steps, %s: seed %d, round %d, email of %d bytes, %.70s"
                        .formatted(
                                cpuTime.toMillis(),
                                steps.getStepCount(),
                                outcome,
                                seed,
                                round,
                                email.length,
                                statement);
                System.out.println(description);
                assertThat(cpuTime).as(description).isLessThan(MAX_CPU_TIME);
                outcomes.add(outcome);
            }
        }
        assertThat(outcomes).contains(Outcome.COMPILATION_ABORTED, Outcome.RUN_ABORTED, Outcome.RUNTIME_ERROR);
    }

    private static Outcome runScript(String source, byte[] email, StepAllowance steps) {
        UserScript included;
        UserScript main;
        try {
            included = UserScript.compileStored(source, FeatureLevel.LATEST, _ -> {}, steps);
            main = UserScript.compile(
                    CostlyScriptGenerator.REQUIRE + "include \"a\";".repeat(UserScript.MAX_INCLUDE_COUNT));
        } catch (SieveSyntaxException e) {
            assertThat(e).hasMessageMatching(".*(exceed|more than).*");
            return Outcome.REFUSED;
        } catch (StepAllowance.ExceededException _) {
            return Outcome.COMPILATION_ABORTED;
        }
        // Like a delivery, the run keeps what it has asked of the mailbox.
        Set<String> testedFolders = new HashSet<>();
        SieveInput input = new SieveInput(
                "ann@example.org",
                "bob@example.org",
                email.length,
                ByteBuffer.wrap(email, 0, HeaderBlock.findEnd(ByteBuffer.wrap(email))),
                () -> ByteBuffer.wrap(email),
                testedFolders::add,
                new DuplicateTests(_ -> 0, 1));
        AtomicLong memoryBytes = new AtomicLong();
        try {
            ScriptResult result = main.evaluate(
                    input,
                    new UserScript.Context(0, DecodingVersion.LATEST, FeatureLevel.LATEST, "", _ -> included),
                    deltaBytes -> {
                        if (memoryBytes.addAndGet(deltaBytes) > UserScript.MIN_RUN_MEMORY_BYTES) {
                            throw new AssertionError("the run has reserved " + memoryBytes + " bytes");
                        }
                    },
                    steps);
            return result.error() == null ? Outcome.FINISHED : Outcome.RUNTIME_ERROR;
        } catch (StepAllowance.ExceededException _) {
            return Outcome.RUN_ABORTED;
        }
    }
}
