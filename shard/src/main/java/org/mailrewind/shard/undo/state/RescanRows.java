package org.mailrewind.shard.undo.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.DeleteAnswers;
import org.mailrewind.shard.proto.FinishedRescan;
import org.mailrewind.shard.proto.RescanCommand;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.ShardReader;

/** The logged answers of rescans, by rescan id and email id. An email id is a position, so it is unique in its shard. */
public final class RescanRows {
    private static final ByteString ANSWER_PREFIX = ByteString.copyFromUtf8("a");

    /** Has one empty row for each rescan that has answers. */
    private static final ByteString INDEX_PREFIX = ByteString.copyFromUtf8("i");

    /** Bounds the time that one deletion occupies the apply thread. */
    private static final int DELETE_COUNT = 500;

    private RescanRows() {}

    /** Returns whether the replay must wait for answers. */
    public static boolean isPending(UndoState state) {
        Repair repair = state.getRepair().getRepair();
        return (state.getStep() == UndoStep.UNDO_STEP_REWIND || state.getStep() == UndoStep.UNDO_STEP_REPLAY)
                && repair.hasRescan()
                && repair.getRescan().getId() != state.getFinishedRescan().getId();
    }

    /** Throws if the rescan may still get answers. A replay would take those emails as not selected. */
    public static void checkComplete(ShardReader reader, long undo, long rescanId) {
        UndoState state = UndoRows.findState(reader, undo);
        if (isPending(state) && getRescanId(state.getRepair()) == rescanId) {
            throw new IllegalStateException("this replica does not have every answer of rescan " + rescanId);
        }
    }

    /** Returns zero for a repair without a rescan. */
    public static long getRescanId(ResolvedRepair repair) {
        return repair.getRepair().getRescan().getId();
    }

    public static boolean hasAnswer(ShardReader reader, long rescanId, long emailId) {
        return reader.findExtensionRow(getKey(rescanId, emailId)) != null;
    }

    /** Returns null if the rescan did not select the email, or excluded it. */
    public static @Nullable ScanAnswer findAnswer(ShardReader reader, long rescanId, long emailId) {
        ScanAnswer row = findRow(reader, rescanId, emailId);
        return row != null && row.getExclusionReason().isEmpty() ? row : null;
    }

    /** Returns why a selected email keeps its fields, or null if it does not. */
    public static @Nullable String findExclusionReason(ShardReader reader, long rescanId, long emailId) {
        ScanAnswer row = findRow(reader, rescanId, emailId);
        return row == null || row.getExclusionReason().isEmpty() ? null : row.getExclusionReason();
    }

    /** Returns the answer or the exclusion, or null if neither is logged. */
    public static @Nullable ScanAnswer findRow(ShardReader reader, long rescanId, long emailId) {
        ByteString row = reader.findExtensionRow(getKey(rescanId, emailId));
        if (row == null) {
            return null;
        }
        ScanAnswer answer = UndoRows.parse(ScanAnswer.parser(), row);
        return answer.getSameAsEmailId() == 0 ? answer : findRow(reader, rescanId, answer.getSameAsEmailId());
    }

    /** An email's first answer stays, and a finished rescan takes no more, so every replay sees the same answers. */
    public static void apply(RescanCommand command, ShardTransaction transaction) {
        long rescanId = command.getRescanId();
        UndoState state = UndoRows.readState(transaction.getReader(), command.getSlot());
        boolean isCurrent = isPending(state) && getRescanId(state.getRepair()) == rescanId;
        switch (command.getKindCase()) {
            case SCANNED -> {
                if (isCurrent) {
                    putAnswer(rescanId, command.getScanned(), transaction);
                }
            }
            case BATCH -> {
                if (isCurrent) {
                    command.getBatch().getEmailsList().forEach(scanned -> putAnswer(rescanId, scanned, transaction));
                }
            }
            case FINISH -> {
                if (isCurrent) {
                    FinishedRescan.Builder finished =
                            FinishedRescan.newBuilder().setId(rescanId).setCounts(command.getFinish());
                    UndoRows.writeState(
                            transaction,
                            state.toBuilder().setFinishedRescan(finished).build());
                }
            }
            case DELETE -> deleteAnswers(rescanId, command.getDelete().getEmailIdsList(), transaction);
            case KIND_NOT_SET -> throw new IllegalArgumentException("the rescan command has an unknown kind");
        }
    }

    /** Returns a command that deletes answers of an aborted, revised or expired repair, or null if there are none. */
    public static @Nullable UndoCommand planDeletion(ShardReader reader) {
        for (long rescanId : UndoRows.listNumbers(reader, INDEX_PREFIX, Integer.MAX_VALUE)) {
            if (!isNeeded(reader, rescanId)) {
                DeleteAnswers.Builder delete = DeleteAnswers.newBuilder()
                        .addAllEmailIds(UndoRows.listNumbers(
                                reader, UndoRows.appendNumber(ANSWER_PREFIX, rescanId), DELETE_COUNT));
                return UndoCommand.newBuilder()
                        .setRescan(
                                RescanCommand.newBuilder().setRescanId(rescanId).setDelete(delete))
                        .build();
            }
        }
        return null;
    }

    /** Once this is false, it stays false: ids are not reused, and the horizon only advances. */
    private static boolean isNeeded(ShardReader reader, long rescanId) {
        for (ResolvedRepair committed : UndoRows.listCommitted(reader)) {
            if (getRescanId(committed) == rescanId) {
                return committed.getRescanEndPosition()
                        > MailboxHorizons.findOldest(reader).position();
            }
        }
        return UndoRows.listActiveStates(reader).stream().anyMatch(state -> getRescanId(state.getRepair()) == rescanId);
    }

    private static void putAnswer(long rescanId, ScannedEmail scanned, ShardTransaction transaction) {
        ScanAnswer row = scanned.getAnswer();
        for (long emailId : scanned.getEmailIdsList()) {
            if (!hasAnswer(transaction.getReader(), rescanId, emailId)) {
                transaction.putRow(getKey(rescanId, emailId), row.toByteString());
                if (row.getSameAsEmailId() == 0) {
                    row = ScanAnswer.newBuilder().setSameAsEmailId(emailId).build();
                }
            }
        }
        transaction.putRow(UndoRows.appendNumber(INDEX_PREFIX, rescanId), ByteString.EMPTY);
    }

    private static void deleteAnswers(long rescanId, List<Long> emailIds, ShardTransaction transaction) {
        emailIds.forEach(emailId -> transaction.deleteRow(getKey(rescanId, emailId)));
        if (emailIds.isEmpty()) {
            transaction.deleteRow(UndoRows.appendNumber(INDEX_PREFIX, rescanId));
        }
    }

    private static ByteString getKey(long rescanId, long emailId) {
        return UndoRows.appendNumber(UndoRows.appendNumber(ANSWER_PREFIX, rescanId), emailId);
    }
}
