package org.mailrewind.shard.undo.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.StepResultsOrBuilder;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.ShardReader;

/**
 * The replicated rows of the undo engine. An undo's state and results are keyed by its <em>slot</em>, which is the undo's
 * number. The undos that were opened below feature level 4 replace each other in {@link #LEGACY_SLOT}.
 */
public final class UndoRows {
    public static final long LEGACY_SLOT = 0;

    /** An ended state only answers repeated directives and suppresses delayed ones. */
    private static final int MAX_ENDED_STATE_COUNT = 256;

    /** Bounds what each command of a commit writes again, beyond the sum so far. */
    private static final int MAX_UNSUMMED_BYTES = 16 << 10;

    private static final ByteString OPEN_STATE_PREFIX = ByteString.copyFromUtf8("O");
    private static final ByteString COMMITTING_STATE_PREFIX = ByteString.copyFromUtf8("C");
    private static final ByteString ENDED_STATE_PREFIX = ByteString.copyFromUtf8("E");

    /** A state has the prefix of its phase, so that listing the running commits reads no other state. */
    private static final List<ByteString> STATE_PREFIXES =
            List.of(COMMITTING_STATE_PREFIX, OPEN_STATE_PREFIX, ENDED_STATE_PREFIX);

    private static final ByteString RESULTS_PREFIX = ByteString.copyFromUtf8("R");
    private static final ByteString STATE_KEY = ByteString.copyFromUtf8("s");
    private static final ByteString RESULTS_KEY = ByteString.copyFromUtf8("r");
    private static final ByteString COMMITTED_PREFIX = ByteString.copyFromUtf8("c");

    private UndoRows() {}

    public static long findSlot(ShardReader reader, UndoDirective directive) {
        return directive.getIsConcurrent()
                ? findState(reader, directive.getUndo()).getSlot()
                : LEGACY_SLOT;
    }

    /** Returns the state in {@code slot}. Its sequence is zero if the slot is empty. */
    public static UndoState readState(ShardReader reader, long slot) {
        if (slot == LEGACY_SLOT) {
            return parse(UndoState.parser(), reader.findExtensionRow(STATE_KEY));
        }
        for (ByteString prefix : STATE_PREFIXES) {
            UndoState state =
                    reader.findExtensionRecord(appendNumber(prefix, slot), row -> parse(UndoState.parser(), row));
            if (state != null) {
                return state;
            }
        }
        return UndoState.newBuilder().setSlot(slot).build();
    }

    /** Returns the state of {@code undo}, in whichever slot. Its sequence is zero if the shard has none. */
    public static UndoState findState(ShardReader reader, long undo) {
        UndoState state = readState(reader, undo);
        if (state.getSequence() != 0) {
            return state;
        }
        UndoState legacy = readState(reader, LEGACY_SLOT);
        return legacy.getRepair().getUndo() == undo ? legacy : state;
    }

    public static List<UndoState> listStates(ShardReader reader) {
        return listStates(reader, STATE_PREFIXES);
    }

    /** Returns the states of the open undos and of the running verifications. */
    public static List<UndoState> listActiveStates(ShardReader reader) {
        return listStates(reader, List.of(COMMITTING_STATE_PREFIX, OPEN_STATE_PREFIX));
    }

    /** Returns the states of the unfinished commits, including those between two stages. */
    public static List<UndoState> listCommittingStates(ShardReader reader) {
        return listStates(reader, List.of(COMMITTING_STATE_PREFIX));
    }

    private static List<UndoState> listStates(ShardReader reader, List<ByteString> prefixes) {
        List<UndoState> states = new ArrayList<>();
        UndoState legacy = readState(reader, LEGACY_SLOT);
        if (legacy.getSequence() != 0 && prefixes.contains(getStatePrefix(legacy))) {
            states.add(legacy);
        }
        for (ByteString prefix : prefixes) {
            reader.visitExtensionRows(prefix, (_, row) -> states.add(parse(UndoState.parser(), row)));
        }
        return states;
    }

    /**
     * Returns the undo whose commit must finish before {@code directive} can apply to {@code current}, or zero. A mailbox
     * has one overlay, so the commits of overlapping scopes run one after the other, except for {@link NestedCommits}.
     */
    public static long findAwaitedUndo(ShardReader reader, UndoDirective directive, UndoState current) {
        for (long undo : directive.getPrecedingUndosList()) {
            if (directive.getSequence() > current.getSequence() && !hasFinishedCommit(reader, undo)) {
                return undo;
            }
        }
        boolean awaitsCommit = current.getStep() == UndoStep.UNDO_STEP_REPLAY
                || (current.getDone() && CommitStages.isUnfinishedCommit(current));
        if (directive.getStep() != UndoStep.UNDO_STEP_COMMIT || !awaitsCommit) {
            return 0;
        }
        return listCommittingStates(reader).stream()
                .filter(other -> !other.getDone())
                .map(UndoState::getRepair)
                .filter(other -> UndoScopes.overlaps(
                        other.getScope(), current.getRepair().getScope()))
                .filter(other ->
                        !NestedCommits.canNest(reader, current.getRepair().getScope(), other.getScope()))
                .mapToLong(ResolvedRepair::getUndo)
                .findFirst()
                .orElse(0);
    }

    /** The committed repair can expire before the state, or the state before the repair. */
    private static boolean hasFinishedCommit(ShardReader reader, long undo) {
        UndoState state = findState(reader, undo);
        return findCommitted(reader, undo) != null
                || (state.getStep() == UndoStep.UNDO_STEP_COMMIT && !CommitStages.isUnfinishedCommit(state));
    }

    private static ByteString getStatePrefix(UndoState state) {
        return switch (state.getStep()) {
            case UNDO_STEP_REWIND, UNDO_STEP_REPLAY -> OPEN_STATE_PREFIX;
            case UNDO_STEP_COMMIT ->
                CommitStages.isUnfinishedCommit(state) ? COMMITTING_STATE_PREFIX : ENDED_STATE_PREFIX;
            case UNDO_STEP_VERIFY, UNDO_STEP_ABORT, UNRECOGNIZED ->
                state.getDone() ? ENDED_STATE_PREFIX : OPEN_STATE_PREFIX;
        };
    }

    public static void writeState(ShardTransaction transaction, UndoState state) {
        if (state.getSlot() == LEGACY_SLOT) {
            transaction.putRow(STATE_KEY, state.toByteString());
            return;
        }
        STATE_PREFIXES.forEach(prefix -> transaction.deleteRow(appendNumber(prefix, state.getSlot())));
        if (getStatePrefix(state).equals(ENDED_STATE_PREFIX)) {
            deleteOldestEndedStates(transaction);
        }
        transaction.putRow(appendNumber(getStatePrefix(state), state.getSlot()), state.toByteString());
    }

    static void deleteState(ShardTransaction transaction, UndoState state) {
        long slot = state.getSlot();
        transaction.deleteRow(slot == LEGACY_SLOT ? STATE_KEY : appendNumber(getStatePrefix(state), slot));
        transaction.deleteRow(getResultsKey(slot));
    }

    private static void deleteOldestEndedStates(ShardTransaction transaction) {
        List<Long> slots = listNumbers(transaction.getReader(), ENDED_STATE_PREFIX, Integer.MAX_VALUE);
        for (long slot : slots.subList(0, Math.max(0, slots.size() - MAX_ENDED_STATE_COUNT))) {
            transaction.deleteRow(appendNumber(ENDED_STATE_PREFIX, slot));
            transaction.deleteRow(getResultsKey(slot));
        }
    }

    /** Returns the mailboxes that stay on their old timeline, unless they are cut over already. */
    public static Set<MailboxId> listSkippedIds(UndoState state) {
        return state.getSkippedAddressesList().stream()
                .map(address -> MailboxId.of(new Address(address)))
                .collect(Collectors.toUnmodifiableSet());
    }

    public static StepResults readResults(ShardReader reader, long slot) {
        StepResults stored = readStoredResults(reader, slot);
        return stored.getUnsummedTotalsCount() == 0
                ? stored
                : stored.toBuilder()
                        .clearUnsummedTotals()
                        .setTotals(sumTotals(stored))
                        .build();
    }

    /** Adds serialized {@code UndoTotals} to the results. Summing them one command at a time would cost as much as five cutovers. */
    public static void appendResults(
            ShardTransaction transaction, long slot, int mailboxCount, List<ByteString> totals) {
        StepResults.Builder results = readStoredResults(transaction.getReader(), slot).toBuilder();
        results.setMailboxCount(results.getMailboxCount() + mailboxCount);
        for (ByteString added : totals) {
            // A copy, because the cached record would otherwise retain the command's whole entry.
            results.addUnsummedTotals(UnsafeByteOperations.unsafeWrap(added.toByteArray()));
        }
        int sizeBytes = 0;
        for (int index = 1; index < results.getUnsummedTotalsCount(); index++) {
            sizeBytes += results.getUnsummedTotals(index).size();
        }
        if (sizeBytes > MAX_UNSUMMED_BYTES) {
            ByteString sum = sumTotals(results).toByteString();
            results.clearTotals().clearUnsummedTotals().addUnsummedTotals(sum);
        }
        writeResults(transaction, slot, results.build());
    }

    private static UndoTotals sumTotals(StepResultsOrBuilder results) {
        UndoTotalsBuilder sum = new UndoTotalsBuilder().add(results.getTotals());
        results.getUnsummedTotalsList().forEach(bytes -> sum.add(parse(UndoTotals.parser(), bytes)));
        return sum.build();
    }

    private static StepResults readStoredResults(ShardReader reader, long slot) {
        return Objects.requireNonNullElse(
                reader.findExtensionRecord(getResultsKey(slot), row -> parse(StepResults.parser(), row)),
                StepResults.getDefaultInstance());
    }

    public static void writeResults(ShardTransaction transaction, long slot, StepResults results) {
        transaction.putRecord(getResultsKey(slot), results);
    }

    private static ByteString getResultsKey(long slot) {
        return slot == LEGACY_SLOT ? RESULTS_KEY : appendNumber(RESULTS_PREFIX, slot);
    }

    public static @Nullable ResolvedRepair findCommitted(ShardReader reader, long undo) {
        ByteString row = reader.findExtensionRow(getCommittedKey(undo));
        return row == null ? null : parse(ResolvedRepair.parser(), row);
    }

    /** Returns the repair of an undo that has a retained Cutover on this shard. Its commit may still be running. */
    public static ResolvedRepair getAppliedRepair(ShardReader reader, long undo) {
        ResolvedRepair committed = findCommitted(reader, undo);
        return committed != null ? committed : findState(reader, undo).getRepair();
    }

    /** Returns the repairs of the committed undos, oldest first. */
    public static List<ResolvedRepair> listCommitted(ShardReader reader) {
        List<ResolvedRepair> repairs = new ArrayList<>();
        reader.visitExtensionRows(COMMITTED_PREFIX, (_, row) -> repairs.add(parse(ResolvedRepair.parser(), row)));
        return repairs;
    }

    public static void writeCommitted(ShardTransaction transaction, ResolvedRepair repair) {
        transaction.putRow(getCommittedKey(repair.getUndo()), repair.toByteString());
    }

    public static void deleteCommitted(ShardTransaction transaction, long undo) {
        transaction.deleteRow(getCommittedKey(undo));
    }

    /** Parses a row or a message between replicas. A missing row gives the default instance. */
    public static <M> M parse(Parser<M> parser, @Nullable ByteString bytes) {
        try {
            CodedInputStream input = (bytes == null ? ByteString.EMPTY : bytes).newCodedInput();
            // A result's notices and read sets then stay in its buffer.
            input.enableAliasing(true);
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an undo record is unreadable", e);
        }
    }

    private static ByteString getCommittedKey(long undo) {
        return appendNumber(COMMITTED_PREFIX, undo);
    }

    static ByteString appendNumber(ByteString prefix, long number) {
        return prefix.concat(ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(number).flip()));
    }

    /** Returns the numbers that follow {@code prefix} in the first keys. */
    static List<Long> listNumbers(ShardReader reader, ByteString prefix, int maxCount) {
        List<Long> ids = new ArrayList<>();
        reader.visitExtensionRows(prefix, (key, _) -> {
            ids.add(key.substring(prefix.size()).asReadOnlyByteBuffer().getLong());
            return ids.size() < maxCount;
        });
        return ids;
    }
}
