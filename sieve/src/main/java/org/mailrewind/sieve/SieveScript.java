package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.TextSummary;

/**
 * A compiled Sieve script (RFC 5228). Immutable and thread-safe.
 *
 * <p>Unless {@link #readsMailbox} is true, the verdict is a pure function of the email and its envelope, which is what
 * lets an undo compute it again.
 */
public final class SieveScript {
    public static final int MAX_SOURCE_BYTES = 192 * 1024;
    public static final int MAX_NESTING_DEPTH = 64;

    /** Bounds the search tables. A key counts once for each header or body transform that it is searched in. */
    public static final int MAX_SUBSTRING_KEY_BYTES = 256 * 1024;

    /** Tests see only this much of a header block, which bounds the objects that one email can produce. */
    public static final int MAX_HEADER_BYTES = 512 * 1024;

    /** A run that names more folders is a runtime error, which keeps the email in INBOX only. */
    public static final int MAX_TARGET_COUNT = 32;

    public static final int MAX_VARIABLE_COUNT = 255;

    /** A longer value is cut (RFC 5229 section 6). */
    public static final int MAX_VARIABLE_CHARACTERS = 4096;

    /** Later match variables are empty. */
    public static final int MAX_CAPTURE_COUNT = 32;

    /** The elements of one regular expression, with its counted repetitions written out. */
    public static final int MAX_REGEX_SIZE = 4096;

    /** Applies only to a new script, because a stored one must always compile. */
    public static final int MAX_COMPILED_BYTES = 64 << 20;

    /** Limits the time that a new script takes to compile, in the steps of {@link UserScript#MAX_STEP_COUNT}. */
    public static final long MAX_COMPILE_STEP_COUNT = 50_000_000;

    private static final int MEMORY_PER_SOURCE_CHARACTER = 64;

    private final List<Command> commands;
    private final ScanPlan plan;
    private final boolean readsBody;
    private final boolean readsEnvelope;
    private final DecodingVersion version;

    private SieveScript(List<Command> commands, ScanPlan plan) {
        this.version = DecodingVersion.LATEST;
        this.commands = commands;
        this.plan = plan;
        this.readsBody = plan.readsBody();
        this.readsEnvelope = plan.getSources().stream().anyMatch(ValueSource.Envelope.class::isInstance);
    }

    private SieveScript(SieveScript script, DecodingVersion version) {
        this.version = version;
        commands = script.commands;
        plan = script.plan;
        readsBody = script.readsBody;
        readsEnvelope = script.readsEnvelope;
    }

    /** Compiles a script that has been accepted before, or reports its first error, unsupported feature or exceeded limit. */
    public static SieveScript compile(String source) throws SieveSyntaxException {
        return compile(source, _ -> {});
    }

    /** Like {@link #compile(String)}, with {@code memory} as in {@link #compileNew}. */
    public static SieveScript compile(String source, LongConsumer memory) throws SieveSyntaxException {
        return compile(openReader(source, Dialect.SITE_FILTER), startPlan(source, memory));
    }

    /** Returns an upper bound of the heap for {@code source} with its tokens, commands and tests, but without their keys. */
    public static long estimateSyntaxBytes(String source) {
        return (long) source.length() * MEMORY_PER_SOURCE_CHARACTER;
    }

    static ScanPlan.Builder startPlan(String source, LongConsumer memory) {
        ScanPlan.Builder plan = new ScanPlan.Builder(memory, _ -> {});
        plan.addMemory(estimateSyntaxBytes(source));
        return plan;
    }

    /**
     * Like {@link #compile}, for a script that a request brings: it must also fit {@link #MAX_COMPILED_BYTES} and
     * {@link #MAX_COMPILE_STEP_COUNT}.
     *
     * @param memory gets an upper bound of the size of each part of the result before it is allocated, and may throw
     */
    public static SieveScript compileNew(String source, LongConsumer memory) throws SieveSyntaxException {
        return compileWithinLimit(source, Dialect.SITE_FILTER, memory, SieveScript::compile);
    }

    /** Like {@link #compileNew}, for {@link #compileTest}. */
    public static SieveScript compileNewTest(String source, LongConsumer memory) throws SieveSyntaxException {
        return compileWithinLimit(source, Dialect.SITE_FILTER, memory, SieveScript::compileTest);
    }

    interface Compiler<T> {
        T compile(TokenReader reader, ScanPlan.Builder plan) throws SieveSyntaxException;
    }

    static <T> T compileWithinLimit(String source, Dialect dialect, LongConsumer memory, Compiler<T> compiler)
            throws SieveSyntaxException {
        return compileWithinLimit(source, dialect, memory, _ -> {}, MAX_COMPILE_STEP_COUNT, (reader, plan) -> {
            plan.markUpload();
            return compiler.compile(reader, plan);
        });
    }

    static <T> T compileWithinLimit(
            String source,
            Dialect dialect,
            LongConsumer memory,
            LongConsumer steps,
            long maxStepCount,
            Compiler<T> compiler)
            throws SieveSyntaxException {
        TokenReader reader = openReader(source, dialect);
        long[] stepCount = {0};
        LongConsumer limitedSteps = extraCount -> {
            stepCount[0] += extraCount;
            if (stepCount[0] > maxStepCount) {
                throw new IllegalArgumentException("compiling the script takes more than " + maxStepCount
                        + " steps; use shorter :regex keys, and narrower character ranges in them");
            }
            steps.accept(extraCount);
        };
        long[] compiledBytes = {0};
        ScanPlan.Builder plan = new ScanPlan.Builder(
                sizeBytes -> {
                    compiledBytes[0] += sizeBytes;
                    if (compiledBytes[0] > MAX_COMPILED_BYTES) {
                        throw new IllegalArgumentException("the compiled script exceeds " + (MAX_COMPILED_BYTES >> 20)
                                + " MiB; use fewer counted repetitions in :regex keys, and :is for long lists");
                    }
                    memory.accept(sizeBytes);
                },
                limitedSteps);
        plan.markNewScript();
        try {
            plan.addMemory(estimateSyntaxBytes(source));
            return compiler.compile(reader, plan);
        } catch (IllegalArgumentException e) {
            throw reader.peek().createError(String.valueOf(e.getMessage()));
        }
    }

    private static SieveScript compile(TokenReader reader, ScanPlan.Builder plan) throws SieveSyntaxException {
        List<Command> commands = new CommandCompiler(reader, new TestCompiler(reader, plan)).compileScript();
        return new SieveScript(commands, plan.build());
    }

    /** Compiles one test, which needs no {@code require}, to a script that discards an email unless the test holds. */
    public static SieveScript compileTest(String source, LongConsumer memory) throws SieveSyntaxException {
        return compileTest(openReader(source, Dialect.SITE_FILTER), startPlan(source, memory));
    }

    private static SieveScript compileTest(TokenReader reader, ScanPlan.Builder plan) throws SieveSyntaxException {
        reader.enableAllExtensions();
        Condition test = new TestCompiler(reader, plan).compileTest(1);
        reader.read(Token.Kind.END, "the end of the test");
        Command.Branch discard =
                new Command.Branch(evaluation -> !test.holds(evaluation), List.of(new Command.Discard()));
        SieveScript script = new SieveScript(List.of(new Command.If(List.of(discard))), plan.build());
        if (script.plan.tracksDuplicates()) {
            throw new SieveSyntaxException(
                    1, 1, "'duplicate' depends on earlier deliveries, so only a filter can use it");
        }
        return script;
    }

    static TokenReader openReader(String source, Dialect dialect) throws SieveSyntaxException {
        int sizeBytes = source.getBytes(UTF_8).length;
        if (sizeBytes > MAX_SOURCE_BYTES) {
            throw new SieveSyntaxException(
                    1, 1, "the script has " + sizeBytes + " bytes; the limit is " + MAX_SOURCE_BYTES);
        }
        return new TokenReader(source, dialect);
    }

    /** Returns this script as that version evaluates it. A compiled script has the latest one. */
    public SieveScript withVersion(DecodingVersion newVersion) {
        return newVersion == version ? this : new SieveScript(this, newVersion);
    }

    public DecodingVersion getVersion() {
        return version;
    }

    /** Whether the script has a {@code body} test. If not, {@link SieveInput#email} is never called. */
    public boolean readsBody() {
        return readsBody;
    }

    /** Whether the script has no test, so that every email gets the same targets. */
    public boolean isUnconditional() {
        return commands.stream().noneMatch(Command.If.class::isInstance);
    }

    /** Whether the script has a body test that an index of {@link TextSummary} can answer. */
    public boolean hasTextQuery() {
        return plan.hasTextQuery();
    }

    /** Returns a factory whose summaries record the results of this script's first {@code body :text :contains} keys. */
    public TextSummary.Factory createSummaryFactory() {
        return new TextSummarizer(plan.getTextKeys());
    }

    /** If false, the script has no {@code spamtest}. */
    public boolean mayReadSpamScore() {
        return SpamScore.mayBeRead(plan);
    }

    /** Returns the limits of the script's {@code size} tests. */
    public LongStream streamTestedSizes() {
        return plan.streamTestedSizes();
    }

    /** Whether a test may read the header fields named {@code name}. */
    public boolean mayReadField(String name) {
        return plan.mayReadField(name);
    }

    /** Whether the script has a {@code mailboxexists} test. If not, {@link SieveInput#folderExists} is never called. */
    public boolean readsFolders() {
        return plan.readsFolders();
    }

    /** Whether the script has a {@code mailboxexists} or {@code duplicate} test. */
    public boolean readsMailbox() {
        return plan.readsFolders() || plan.tracksDuplicates();
    }

    /** Whether the script has an {@code envelope} test. */
    public boolean readsEnvelope() {
        return readsEnvelope;
    }

    /** Whether a test takes the name of a header field from a variable. */
    public boolean computesHeaderName() {
        return plan.computesHeaderName();
    }

    /** Returns the lower-case names of the header fields that tests read, or null if a run can read others. */
    public @Nullable List<String> findHeaderNames() {
        return plan.findHeaderNames();
    }

    /**
     * Returns the targets, one per folder, in the order that the script first named them; empty means discard. No email
     * makes it throw, but exceptions from the callbacks of {@code input} propagate.
     */
    public List<SieveTarget> evaluate(SieveInput input) {
        return evaluate(input, _ -> {}, null);
    }

    /**
     * Like {@link #evaluate(SieveInput)}.
     *
     * @param memory gets an upper bound of each allocation whose size the email or a key decides before it is made, and
     *     each release as a negative size. Its exceptions propagate.
     * @param steps gets the steps (see {@link UserScript#MAX_STEP_COUNT}) of each part of the work, before any long one. Its
     *     exceptions propagate.
     */
    public List<SieveTarget> evaluate(SieveInput input, LongConsumer memory, @Nullable LongConsumer steps) {
        return new Evaluation(plan, input, version, memory, steps, null)
                .computeResult(commands, 0)
                .targets();
    }
}
