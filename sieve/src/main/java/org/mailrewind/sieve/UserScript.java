package org.mailrewind.sieve;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;

/**
 * A mailbox's compiled Sieve script. Unlike the site filter, a {@link SieveScript}, it can ask for outgoing mail, read the
 * delivery's time and include the mailbox's other scripts. Immutable and thread-safe.
 */
public final class UserScript {
    /** The distinct addresses that one run may redirect to. */
    public static final int MAX_REDIRECT_COUNT = 16;

    /** The {@code include} commands that one run may execute, at any depth. */
    public static final int MAX_INCLUDE_COUNT = 64;

    public static final int MAX_INCLUDE_DEPTH = 10;

    /**
     * Limits the run time without a clock, so that a replay gets the same result. A search takes one step for each byte of a value,
     * and a {@code :regex} key that many for each of its instructions. Other work counts a step for about every 20 ns.
     */
    public static final long MAX_STEP_COUNT = 500_000_000;

    /** See {@link #computeMaxRunMemoryBytes}. */
    public static final long MIN_RUN_MEMORY_BYTES = 32 << 20;

    /** What one reservation can take of a heap of 512 MiB. */
    private static final long MODERATE_RUN_MEMORY_BYTES = 144 << 20;

    /** The names that one run may test with {@code mailboxexists}. */
    public static final int MAX_FOLDER_TEST_COUNT = 1024;

    public static final int MAX_DUPLICATE_TEST_COUNT = 256;

    /** Bounds what a run adds to the delivery's log command. */
    public static final int MAX_RESULT_CHARACTERS = 256 * 1024;

    /**
     * What a run observes besides its {@link SieveInput}.
     *
     * @param timeMs the delivery's logged time, which {@code currentdate} reads
     * @param level the shard's level at the delivery, which selects the limits and the semantics
     * @param name that of the script which the run starts with, or empty if it is none of {@code scripts}
     * @param scripts returns the mailbox's script with a name, or null if it has none
     * @param omittedHeaderBytes what {@link SieveInput#headers} lacks of the header block, which counts towards the limits too
     */
    public record Context(
            long timeMs,
            DecodingVersion version,
            FeatureLevel level,
            String name,
            Function<String, @Nullable UserScript> scripts,
            int omittedHeaderBytes) {
        /** Describes a run on a whole header block. */
        public Context(
                long timeMs,
                DecodingVersion version,
                FeatureLevel level,
                String name,
                Function<String, @Nullable UserScript> scripts) {
            this(timeMs, version, level, name, scripts, 0);
        }
    }

    private final List<Command> commands;
    private final ScanPlan plan;
    private final Set<String> includedNames;
    private final boolean sendsMail;
    private final boolean readsTime;
    private final long sizeBytes;
    private final long compileStepCount;
    private final int sourceLength;
    private final String warning;

    private UserScript(TokenReader reader, ScanPlan.Builder builder, FeatureLevel level) throws SieveSyntaxException {
        CommandCompiler compiler = new CommandCompiler(reader, new TestCompiler(reader, builder));
        commands = compiler.compileScript();
        SieveSyntaxException problem = reader.getWarning();
        if (problem != null && !level.isAtLeast(FeatureLevel.RELEASE_0_5)) {
            throw problem;
        }
        warning = problem == null ? "" : String.valueOf(problem.getMessage());
        plan = builder.build();
        includedNames = compiler.getIncludedNames();
        sendsMail = compiler.hasOutboundAction();
        readsTime = reader.hasExtension("date");
        sizeBytes = builder.getMemoryBytes();
        compileStepCount = builder.getStepCount();
        sourceLength = reader.getSourceLength();
    }

    /** Compiles a script that has been accepted before. */
    public static UserScript compile(String source) throws SieveSyntaxException {
        return new UserScript(
                SieveScript.openReader(source, Dialect.USER),
                SieveScript.startPlan(source, _ -> {}),
                FeatureLevel.LATEST);
    }

    /**
     * Compiles a script that a request brings, as {@link SieveScript#compileNew} does.
     *
     * @param hasRelay if false, actions that send mail are syntax errors
     * @param level the cluster's, at which every node must be able to compile the script
     */
    public static UserScript compileNew(String source, boolean hasRelay, FeatureLevel level, LongConsumer memory)
            throws SieveSyntaxException {
        return SieveScript.compileWithinLimit(
                source, Dialect.forUser(hasRelay), memory, (reader, plan) -> new UserScript(reader, plan, level));
    }

    /** Like {@link #compileNew}, for a script that a mailbox has or had. It accepts what release 0.4.0 accepted. */
    static UserScript compileAccepted(String source, boolean hasRelay, FeatureLevel level, LongConsumer memory)
            throws SieveSyntaxException {
        return SieveScript.compileWithinLimit(
                source,
                Dialect.forUser(hasRelay),
                memory,
                _ -> {},
                SieveScript.MAX_COMPILE_STEP_COUNT,
                (reader, plan) -> new UserScript(reader, plan, level));
    }

    /**
     * Compiles a stored script within the limits of {@code level}.
     *
     * @param steps gets the steps of each part of the work before it is done, and may throw
     */
    public static UserScript compileStored(String source, FeatureLevel level, LongConsumer memory, LongConsumer steps)
            throws SieveSyntaxException {
        long maxStepCount =
                level.isAtLeast(FeatureLevel.RELEASE_0_5) ? SieveScript.MAX_COMPILE_STEP_COUNT : Long.MAX_VALUE;
        return SieveScript.compileWithinLimit(
                source,
                Dialect.USER,
                memory,
                steps,
                maxStepCount,
                (reader, plan) -> new UserScript(reader, plan, level));
    }

    /**
     * Returns what a run may allocate. One body transform needs up to 6 times the email's size, which the documented heap
     * has for the largest email. A smaller email may take twice that, for several transforms.
     */
    static long computeMaxRunMemoryBytes(long emailSizeBytes) {
        return Math.max(
                6 * emailSizeBytes, Math.clamp(12 * emailSizeBytes, MIN_RUN_MEMORY_BYTES, MODERATE_RUN_MEMORY_BYTES));
    }

    /** Returns the names that {@code require} accepts. */
    public static List<String> listExtensions(boolean hasRelay) {
        return Dialect.forUser(hasRelay).listExtensions();
    }

    /** Returns the names in this script's {@code include} commands. The other properties do not cover those scripts. */
    public Set<String> getIncludedNames() {
        return includedNames;
    }

    /** Describes the first test that can never hold because of an invalid header name, or returns the empty string. */
    public String getWarning() {
        return warning;
    }

    public boolean readsBody() {
        return plan.readsBody();
    }

    /** Whether the script has a {@code mailboxexists} test. */
    public boolean readsFolders() {
        return plan.readsFolders();
    }

    public boolean tracksDuplicates() {
        return plan.tracksDuplicates();
    }

    /** If false, the result does not depend on {@link Context#timeMs}. */
    public boolean mayReadTime() {
        return readsTime;
    }

    /** Returns the limits of the script's {@code size} tests. */
    public LongStream streamTestedSizes() {
        return plan.streamTestedSizes();
    }

    /** Whether a test may read the header fields named {@code name}. */
    public boolean mayReadField(String name) {
        return plan.mayReadField(name);
    }

    /** See {@link SieveScript#findHeaderNames}. */
    public @Nullable List<String> findHeaderNames() {
        return plan.findHeaderNames();
    }

    /** Whether the script has an {@link OutboundAction}. */
    public boolean sendsMail() {
        return sendsMail;
    }

    /** Returns an upper bound of this object's size on the heap. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** See {@link SieveScript#MAX_COMPILE_STEP_COUNT}. */
    public long getCompileStepCount() {
        return compileStepCount;
    }

    /**
     * Runs the script. No email makes it throw, but exceptions from the callbacks propagate.
     *
     * @param input has no {@link SieveInput#bodyTests}, because included scripts would share their indexes
     * @param memory like {@code steps}, as in {@link SieveScript#evaluate(SieveInput, LongConsumer, LongConsumer)}
     */
    public ScriptResult evaluate(SieveInput input, Context context, LongConsumer memory, LongConsumer steps) {
        if (input.bodyTests() != null) {
            throw new IllegalArgumentException("input.bodyTests must be null for a user's script");
        }
        UserRun run = new UserRun(context, input.sizeBytes(), memory);
        return new Evaluation(plan, input, context.version(), run::addMemory, steps, run)
                .computeResult(commands, sourceLength);
    }

    List<Command> getCommands() {
        return commands;
    }

    int getSourceLength() {
        return sourceLength;
    }

    ScanPlan getPlan() {
        return plan;
    }
}
