package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;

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

    private final List<Command> commands;
    private final ScanPlan plan;
    private final boolean readsBody;
    private final FeatureLevel requiredLevel;
    private final boolean readsEnvelope;

    private SieveScript(List<Command> commands, ScanPlan plan, FeatureLevel requiredLevel) {
        this.requiredLevel = requiredLevel;
        this.commands = commands;
        this.plan = plan;
        this.readsBody = plan.readsBody();
        this.readsEnvelope = requiredLevel != FeatureLevel.RELEASE_0_1
                || plan.getSources().stream().anyMatch(ValueSource.Envelope.class::isInstance);
    }

    /** Compiles {@code source}, or reports its first error, unsupported feature or exceeded limit. */
    public static SieveScript compile(String source) throws SieveSyntaxException {
        TokenReader reader = openReader(source);
        ScanPlan.Builder plan = new ScanPlan.Builder();
        List<Command> commands = new CommandCompiler(reader, new TestCompiler(reader, plan)).compileScript();
        return new SieveScript(commands, plan.build(), reader.getRequiredLevel());
    }

    /** Compiles one test, which needs no {@code require}, to a script that discards an email unless the test holds. */
    public static SieveScript compileTest(String source) throws SieveSyntaxException {
        TokenReader reader = openReader(source);
        reader.enableAllExtensions();
        ScanPlan.Builder plan = new ScanPlan.Builder();
        Condition test = new TestCompiler(reader, plan).compileTest(1);
        reader.read(Token.Kind.END, "the end of the test");
        Command.Branch discard =
                new Command.Branch(evaluation -> !test.holds(evaluation), List.of(new Command.Discard()));
        SieveScript script =
                new SieveScript(List.of(new Command.If(List.of(discard))), plan.build(), reader.getRequiredLevel());
        if (script.plan.tracksDuplicates()) {
            throw new SieveSyntaxException(
                    1, 1, "'duplicate' depends on earlier deliveries, so only a filter can use it");
        }
        return script;
    }

    private static TokenReader openReader(String source) throws SieveSyntaxException {
        int sizeBytes = source.getBytes(UTF_8).length;
        if (sizeBytes > MAX_SOURCE_BYTES) {
            throw new SieveSyntaxException(
                    1, 1, "the script has " + sizeBytes + " bytes; the limit is " + MAX_SOURCE_BYTES);
        }
        return new TokenReader(source);
    }

    /** Whether the script has a {@code body} test. If not, {@link SieveInput#email} is never called. */
    public boolean readsBody() {
        return readsBody;
    }

    /** Whether the script has a {@code mailboxexists} test. If not, {@link SieveInput#folderExists} is never called. */
    public boolean readsFolders() {
        return plan.readsFolders();
    }

    /** Whether the script has a {@code mailboxexists} or {@code duplicate} test. */
    public boolean readsMailbox() {
        return plan.readsFolders() || plan.tracksDuplicates();
    }

    /** Returns the lowest level at which every node can compile the script. */
    public FeatureLevel getRequiredLevel() {
        return requiredLevel;
    }

    /** Whether the script may test the envelope. With variables, it can do so without a planned source. */
    public boolean readsEnvelope() {
        return readsEnvelope;
    }

    /** Returns the lower-case names of the header fields that tests read, or null if a run can read others. */
    public @Nullable List<String> findHeaderNames() {
        return readsBody || plan.readsAnyHeader() ? null : plan.getHeaderNames().listNames();
    }

    /**
     * Returns the targets, one per folder, in the order that the script first named them; empty means discard. No email
     * makes it throw, but exceptions from the callbacks of {@code input} propagate.
     */
    public List<SieveTarget> evaluate(SieveInput input) {
        return new Evaluation(plan, input).computeVerdict(commands);
    }
}
