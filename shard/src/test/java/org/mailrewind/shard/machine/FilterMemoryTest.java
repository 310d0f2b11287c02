package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.shard.CappedHeap;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.SieveScript;

/** Compiles and evaluates the costliest inputs under a capped heap, and compares the retained heap with the budget. */
class FilterMemoryTest {
    private static final int HEAP_MEBIBYTES = 128;
    private static final String REQUIRE = "require ['body', 'regex', 'variables', 'mailbox', 'subaddress'];";
    private static final String MULTIPART = "Content-Type: multipart/mixed; boundary=b\r\n\r\n";
    private static final String BODY_TEST = "if body :text :contains 'needle' {}";

    enum Case {
        EVALUATIONS,
        COMPILATIONS,
        REFUSALS
    }

    @ParameterizedTest
    @EnumSource
    void reservationCoversTheRetainedHeap(Case testCase) throws IOException, InterruptedException {
        CappedHeap.runMain(getClass(), CappedHeap.listExactOptions(HEAP_MEBIBYTES), testCase.name());
    }

    static void main(String[] arguments) {
        // Loads the classes and their tables.
        evaluate(compile(BODY_TEST + "if address :regex 'To' 'a' {}"), "To: a, b\r\n\r\n", () -> {});
        switch (Case.valueOf(arguments[0])) {
            case EVALUATIONS -> checkEvaluations();
            case COMPILATIONS -> checkCompilations();
            case REFUSALS -> checkRefusals();
        }
    }

    private static void checkEvaluations() {
        checkEvaluation(
                BODY_TEST,
                MULTIPART + ("--b\r\nContent-Type: text/plain" + ";a".repeat(128) + "\r\n\r\n").repeat(9990));
        checkEvaluation(BODY_TEST, "Content-Type: text/plain" + ";a".repeat(500_000) + "\r\n\r\n");
        checkEvaluation(BODY_TEST, MULTIPART + "--b\n".repeat(10_000));
        checkEvaluation(
                join(10, index -> "if body :content ['', 't" + index + "'] :is 'x' {}", ""),
                MULTIPART + "--b\n".repeat(10_000));
        checkEvaluation(
                "if body :text :regex 'a.*z' {}",
                "Content-Type: text/html; charset=tis-620\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n"
                        + "\u00a1".repeat((HEAP_MEBIBYTES << 20) / 20));
        checkEvaluation("if address :is 'From' 'x' {}", "From: " + "a,".repeat(250_000) + "\r\n\r\n");
        checkEvaluation(
                "if anyof (address :domain 'To' 'x', address :user 'To' 'x') {}",
                "To: " + "a@b,".repeat(100_000) + "\r\n\r\n");
        checkEvaluation("if header :is 'a' 'x' {}", "a:\n".repeat(170_000) + "\r\n");
        checkEvaluation(
                "if header :matches [" + join(20_000, _ -> "'a'", ",") + "] '*' {}", "a:\n".repeat(10_000) + "\r\n");
    }

    private static void checkCompilations() {
        for (String keys : List.of(
                join(40, _ -> "'(ab){0,999}'", ","),
                join(100, _ -> "'a{0,999}'", ","),
                join(20_000, _ -> "'a'", ","),
                join(1000, _ -> "'\\\\pL'", ","),
                join(2000, _ -> "'[\u0100-\u024f]'", ","))) {
            checkCompilation("if header :regex 'Subject' [" + keys + "] {}");
        }
        checkCompilation(
                "if header :contains 'a' [" + join(8000, index -> "'spammer-" + index + ".org'", ",") + "] {}");
        checkCompilation("if header :contains [" + join(5000, index -> "'h" + index + "'", ",") + "] 'a' {}");
        checkCompilation("if header :matches 'a' '" + "*".repeat(150_000) + "' {}");
        checkCompilation("keep;".repeat(35_000));
    }

    private static void checkRefusals() {
        String largeKeys = join(12_000, _ -> "'(ab){0,999}'", ",");
        String manyOctets = join(1900, index -> Character.toString(0x80 + index), "") + "abcdefghijklmnopqrstuvwxyz";
        for (String test : List.of(
                ":regex 'a' [" + largeKeys + "]",
                ":regex 'a' '((a{99})(?i){99})(?i){99}(?i){99}'",
                ":regex 'a' '[A-[:x:]((a{999}){999}){999}]'",
                ":regex 'a' '[A-[:x:]" + "(".repeat(50_000) + ")".repeat(50_000) + "]'",
                ":contains 'a' '" + manyOctets.repeat(48) + "'")) {
            assertThatThrownBy(() -> compileNew("if header " + test + " {}", 512 << 20))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("line 1");
        }
        SieveScript variableKeys = compile("if header :regex 'a' [" + largeKeys + ", '${v}'] {}");
        assertThatThrownBy(() -> evaluate(variableKeys, "a: b\r\n\r\n", () -> {}))
                .isInstanceOf(MemoryMeter.LimitExceededException.class);
        String oversizedEmail = "Content-Type: text/html; charset=tis-620\r\n\r\n" + "\u00a1".repeat(20 << 20);
        byte[] bytes = oversizedEmail.getBytes(ISO_8859_1);
        assertThatThrownBy(() -> evaluate(compile(BODY_TEST), bytes, () -> {}))
                .isInstanceOf(MemoryMeter.LimitExceededException.class);
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    private static void checkEvaluation(String commands, String email) {
        SieveScript script = compile(commands);
        byte[] bytes = email.getBytes(ISO_8859_1);
        long startBytes = CappedHeap.measureRetainedBytes();
        evaluate(script, bytes, () -> checkRetainedBytes(commands, startBytes, MemoryBudget.PROCESS));
    }

    private static void checkCompilation(String commands) {
        MemoryBudget budget = new MemoryBudget(512 << 20);
        long startBytes = CappedHeap.measureRetainedBytes();
        SieveScript script = FilterEvaluator.compileNew(createSource(commands), budget.openReservation(budget));
        try {
            checkRetainedBytes(commands, startBytes, budget);
        } finally {
            Reference.reachabilityFence(script);
        }
    }

    private static void checkRetainedBytes(String commands, long startBytes, MemoryBudget budget) {
        assertThat(CappedHeap.measureRetainedBytes() - startBytes)
                .as("%.60s", commands)
                .isLessThanOrEqualTo(budget.getReservedBytes() + MemoryMeter.UNRESERVED_BYTES);
    }

    private static void evaluate(SieveScript script, String email, Runnable endListener) {
        evaluate(script, email.getBytes(ISO_8859_1), endListener);
    }

    /** The script's last test calls {@code endListener}, while the evaluation holds all that it has cached. */
    private static void evaluate(SieveScript script, byte[] email, Runnable endListener) {
        boolean[] hasEnded = {false};
        FilterEvaluator.evaluate(
                script,
                Envelope.getDefaultInstance(),
                email.length,
                ByteBuffer.wrap(email, 0, HeaderBlock.findEnd(ByteBuffer.wrap(email))),
                () -> ByteBuffer.wrap(email.clone()),
                _ -> {
                    endListener.run();
                    hasEnded[0] = true;
                    return true;
                },
                DuplicateTracker.EMPTY);
        assertThat(hasEnded[0]).isTrue();
    }

    private static SieveScript compile(String commands) {
        return FilterEvaluator.compile(createSource(commands));
    }

    private static void compileNew(String commands, long capacityBytes) {
        FilterEvaluator.compileNew(createSource(commands), new MemoryBudget(capacityBytes).openReservation(commands));
    }

    private static String createSource(String commands) {
        return (REQUIRE + commands + "if mailboxexists 'INBOX' {}").replace('\'', '"');
    }

    private static String join(int count, IntFunction<String> element, String separator) {
        return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(separator));
    }
}
