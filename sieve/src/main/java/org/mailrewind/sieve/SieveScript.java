package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * A compiled Sieve script (RFC 5228). Immutable and thread-safe.
 *
 * <p>Unless {@link #readsFolders} is true, the verdict is a pure function of the email and its envelope, which is what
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

    private final List<Command> commands;
    private final ScanPlan plan;
    private final boolean readsBody;

    private SieveScript(List<Command> commands, ScanPlan plan) {
        this.commands = commands;
        this.plan = plan;
        this.readsBody = plan.readsBody();
    }

    /** Compiles {@code source}, or reports its first error, unsupported feature or exceeded limit. */
    public static SieveScript compile(String source) throws SieveSyntaxException {
        int sizeBytes = source.getBytes(UTF_8).length;
        if (sizeBytes > MAX_SOURCE_BYTES) {
            throw new SieveSyntaxException(
                    1, 1, "the script has " + sizeBytes + " bytes; the limit is " + MAX_SOURCE_BYTES);
        }
        TokenReader reader = new TokenReader(source);
        ScanPlan.Builder plan = new ScanPlan.Builder();
        List<Command> commands = new CommandCompiler(reader, new TestCompiler(reader, plan)).compileScript();
        return new SieveScript(commands, plan.build());
    }

    /** Whether the script has a {@code body} test. If not, {@link SieveInput#email} is never called. */
    public boolean readsBody() {
        return readsBody;
    }

    /** Whether the script has a {@code mailboxexists} test. If not, {@link SieveInput#folderExists} is never called. */
    public boolean readsFolders() {
        return plan.readsFolders();
    }

    /**
     * Returns the targets, one per folder, in the order that the script first named them; empty means discard. No email
     * makes it throw, but exceptions from the callbacks of {@code input} propagate.
     */
    public List<SieveTarget> evaluate(SieveInput input) {
        return new Evaluation(plan, input).computeVerdict(commands);
    }
}
