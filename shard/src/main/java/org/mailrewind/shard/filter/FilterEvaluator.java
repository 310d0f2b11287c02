package org.mailrewind.shard.filter;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.SieveTarget;
import org.mailrewind.store.EmailTable;

/** Runs a filter in the one way that live delivery, replay and {@code filter test} share. */
public final class FilterEvaluator {
    /** The email with and without attachments, its text in UTF-8, and that text without HTML markup. */
    private static final int MEMORY_PER_EMAIL_BYTE = 8;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    private record Key(String source) {}

    /** RFC 5228 2.10.6 keeps the email. */
    private static final Verdict RUNTIME_ERROR_VERDICT = Verdict.newBuilder()
            .addTargets(Target.newBuilder().setFolder(FolderNames.INBOX))
            .build();

    private FilterEvaluator() {}

    /**
     * Returns a script that the admin API has accepted, which the node's shards share. Throws {@link RefusedException} with
     * INVALID_ARGUMENT, or as {@link FilterCache#acquireProgram} does.
     */
    public static FilterCache.Lease<SieveScript> acquireScript(String source) {
        return FilterCache.PROCESS.acquireProgram(new Key(source), FilterCache.Origin.OPERATOR, memory -> {
            try {
                return SieveScript.compile(source, memory);
            } catch (SieveSyntaxException e) {
                throw createRefusal(e);
            }
        });
    }

    /** Like {@link #acquireScript}, without a lease. The caller must drop the result at once, unless it is known to be small. */
    public static SieveScript compile(String source) {
        try (FilterCache.Lease<SieveScript> script = acquireScript(source)) {
            return script.get();
        }
    }

    /** Like {@link #compile}, for a script that only one request uses, and whose size {@code memory} covers. */
    public static SieveScript compileNew(String source, MemoryBudget.Reservation memory) {
        try {
            return SieveScript.compileNew(source, new MemoryMeter(memory));
        } catch (SieveSyntaxException e) {
            throw createRefusal(e);
        }
    }

    private static RefusedException createRefusal(SieveSyntaxException cause) {
        return new RefusedException(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, String.valueOf(cause.getMessage()));
    }

    /** Reserves what body tests need for nearly every email of this size. At half of the budget it already excludes a second such email. */
    public static CompletableFuture<MemoryBudget.Reservation> reserveMemory(
            Object owner, int sizeBytes, Duration timeout) {
        MemoryBudget budget = MemoryBudget.PROCESS;
        return budget.reserve(
                owner, Math.min((long) sizeBytes * MEMORY_PER_EMAIL_BYTE, budget.getCapacityBytes() / 2), timeout);
    }

    /**
     * Returns the verdict for one delivery. For a large email it blocks until there is memory, and fails with {@link
     * OverloadedException} as the cause if there is none within a minute. An evaluation that needs more than that
     * estimate throws as {@link MemoryMeter#accept} does if it cannot get the rest.
     *
     * @param header the header block as the store keeps it
     * @param email read only if a {@code body} test is reached, or if {@link #isLargeHeader} holds
     */
    public static Verdict evaluate(
            SieveScript script,
            Envelope envelope,
            int sizeBytes,
            ByteBuffer header,
            EmailSource email,
            Predicate<String> folderExists,
            DuplicateTracker duplicates) {
        return evaluateEdited(
                script,
                envelope,
                sizeBytes,
                header,
                UnaryOperator.identity(),
                email,
                folderExists,
                duplicates,
                () -> RUNTIME_ERROR_VERDICT);
    }

    /**
     * Like {@link #evaluate}, but header tests see what {@code headerEditor} returns for the email's header block.
     *
     * @param fallback gives the verdict if the fields that {@code script} may test exceed {@link SieveScript#MAX_HEADER_BYTES}
     */
    public static Verdict evaluateEdited(
            SieveScript script,
            Envelope envelope,
            int sizeBytes,
            ByteBuffer header,
            UnaryOperator<ByteBuffer> headerEditor,
            EmailSource email,
            Predicate<String> folderExists,
            DuplicateTracker duplicates,
            Supplier<Verdict> fallback) {
        boolean isLargeHeader = isLargeHeader(script.getVersion(), header.remaining());
        try (MemoryBudget.Reservation memory = waitForMemory(sizeBytes, script.readsBody() || isLargeHeader)) {
            ByteBuffer fields = isLargeHeader
                    ? selectTestedFields(script, headerEditor.apply(readWholeHeader(header, email)))
                    : headerEditor.apply(header);
            if (fields == null) {
                return fallback.get();
            }
            SieveInput input = new SieveInput(
                    envelope.getSender(), envelope.getRecipient(), sizeBytes, fields, email, folderExists, duplicates);
            return toVerdict(script.evaluate(input, new MemoryMeter(memory), null));
        }
    }

    /** Returns the verdict of a logged delivery that a script cannot evaluate: {@code recorded}, unless that discards. */
    public static Verdict selectFallbackVerdict(Verdict recorded) {
        return recorded.getTargetsCount() == 0 ? RUNTIME_ERROR_VERDICT : recorded;
    }

    /** Returns whether {@link #evaluate} searches the email for the fields beyond {@link SieveScript#MAX_HEADER_BYTES}. */
    public static boolean isLargeHeader(DecodingVersion version, int headerSizeBytes) {
        return headerSizeBytes > SieveScript.MAX_HEADER_BYTES && version.isAtLeast(DecodingVersion.RELEASE_0_3);
    }

    /** Appends to {@code header} the part of the email's header block that the store keeps only in its chunks. */
    private static ByteBuffer readWholeHeader(ByteBuffer header, EmailSource email) {
        ByteBuffer whole = email.readWhole().slice();
        int tailSizeBytes = HeaderBlock.findEnd(whole) - EmailTable.MAX_STORED_HEADER_BYTES;
        return tailSizeBytes <= 0
                ? header
                : ByteBuffer.allocate(header.remaining() + tailSizeBytes)
                        .put(header.duplicate())
                        .put(whole.slice(EmailTable.MAX_STORED_HEADER_BYTES, tailSizeBytes))
                        .flip();
    }

    /** Returns the fields that {@code script} may test, or null if they exceed {@link SieveScript#MAX_HEADER_BYTES}. */
    private static @Nullable ByteBuffer selectTestedFields(SieveScript script, ByteBuffer header) {
        ByteArrayOutputStream selected = new ByteArrayOutputStream();
        HeaderBlock.of(header)
                .streamFields()
                .filter(field -> script.mayReadField(field.getName()))
                .takeWhile(_ -> selected.size() <= SieveScript.MAX_HEADER_BYTES)
                .forEach(field -> selected.writeBytes(field.getRawBytes()));
        return selected.size() > SieveScript.MAX_HEADER_BYTES ? null : ByteBuffer.wrap(selected.toByteArray());
    }

    /** Blocks until there is memory to filter an email, as {@link #evaluate} does. */
    public static MemoryBudget.Reservation waitForMemory(int sizeBytes, boolean readsWholeEmail) {
        return sizeBytes <= EmailUploader.CHUNK_SIZE_BYTES || !readsWholeEmail
                ? MemoryBudget.PROCESS.openReservation(Thread.currentThread())
                : reserveMemory(FilterEvaluator.class, sizeBytes, MEMORY_TIMEOUT)
                        .join();
    }

    public static Verdict toVerdict(List<SieveTarget> targets) {
        if (targets.isEmpty()) {
            return Verdict.getDefaultInstance();
        }
        SieveTarget first = targets.getFirst();
        Verdict plain = targets.size() == 1 && first.flags().isEmpty() && !first.create()
                ? Deliveries.findPlainVerdict(first.folder())
                : null;
        if (plain != null) {
            return plain;
        }
        Verdict.Builder verdict = Verdict.newBuilder();
        for (SieveTarget sieveTarget : targets) {
            Target.Builder target =
                    Target.newBuilder().setFolder(sieveTarget.folder()).setCreate(sieveTarget.create());
            if (!sieveTarget.flags().isEmpty()) {
                target.setFlags(Flags.parse(sieveTarget.flags()));
            }
            verdict.addTargets(target);
        }
        return verdict.build();
    }

    /** Returns the verdict's first folder, or the empty string for discard. */
    public static String getFirstFolder(Verdict verdict) {
        return verdict.getTargetsCount() == 0 ? "" : verdict.getTargets(0).getFolder();
    }

    /** Returns whether two verdicts with the same first folder differ in their flags or further folders. */
    public static boolean differsBeyondFirstFolder(Verdict oldVerdict, Verdict newVerdict) {
        if (oldVerdict.getTargetsCount() != newVerdict.getTargetsCount()) {
            return true;
        }
        for (int index = 0; index < oldVerdict.getTargetsCount(); index++) {
            Target oldTarget = oldVerdict.getTargets(index);
            Target newTarget = newVerdict.getTargets(index);
            if (!oldTarget.getFlags().equals(newTarget.getFlags())
                    || (index > 0 && !oldTarget.getFolder().equals(newTarget.getFolder()))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the folder into which the verdict's first target files, or the empty string for discard. */
    public static String predictFirstFolder(Verdict verdict, Predicate<String> folderExists) {
        return verdict.getTargetsCount() == 0
                ? ""
                : Deliveries.resolveFolder(verdict.getTargets(0), verdict, folderExists);
    }

    /** Returns the first folder into which the site filter filed a recorded delivery, or the empty string for discard. */
    public static String getFirstFiledFolder(Deliver recorded) {
        if (recorded.hasUserFilter()) {
            String folder = getFirstFolder(Deliveries.getSiteVerdict(recorded));
            return recorded.getFoldersList().contains(folder) ? folder : FolderNames.INBOX;
        }
        return recorded.getFoldersCount() == 0 ? getFirstFolder(recorded.getVerdict()) : recorded.getFolders(0);
    }
}
