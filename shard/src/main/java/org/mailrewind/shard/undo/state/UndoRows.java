package org.mailrewind.shard.undo.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.ShardReader;

/** The replicated rows of the undo engine. */
public final class UndoRows {
    private static final ByteString STATE_KEY = ByteString.copyFromUtf8("s");
    private static final ByteString RESULTS_KEY = ByteString.copyFromUtf8("r");
    private static final ByteString COMMITTED_PREFIX = ByteString.copyFromUtf8("c");

    private UndoRows() {}

    public static UndoState readState(ShardReader reader) {
        return parse(UndoState.parser(), reader.findExtensionRow(STATE_KEY));
    }

    public static void writeState(ShardTransaction transaction, UndoState state) {
        transaction.putRow(STATE_KEY, state.toByteString());
    }

    /** Returns the mailboxes that stay on their old timeline, unless they are cut over already. */
    public static Set<MailboxId> listSkippedIds(UndoState state) {
        return state.getSkippedAddressesList().stream()
                .map(address -> MailboxId.of(new Address(address)))
                .collect(Collectors.toUnmodifiableSet());
    }

    public static StepResults readResults(ShardReader reader) {
        return parse(StepResults.parser(), reader.findExtensionRow(RESULTS_KEY));
    }

    public static void writeResults(ShardTransaction transaction, StepResults results) {
        transaction.putRow(RESULTS_KEY, results.toByteString());
    }

    public static @Nullable ResolvedRepair findCommitted(ShardReader reader, long undo) {
        ByteString row = reader.findExtensionRow(getCommittedKey(undo));
        return row == null ? null : parse(ResolvedRepair.parser(), row);
    }

    /** Returns the repair of an undo that has a retained Cutover on this shard. Its commit may still be running. */
    public static ResolvedRepair getAppliedRepair(ShardReader reader, long undo) {
        ResolvedRepair committed = findCommitted(reader, undo);
        return committed != null ? committed : readState(reader).getRepair();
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
}
