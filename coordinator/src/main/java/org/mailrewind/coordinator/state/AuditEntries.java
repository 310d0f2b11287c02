package org.mailrewind.coordinator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.SetNotice;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;

/** Describes operators' commands for the audit log. */
final class AuditEntries {
    private static final int MAX_DETAIL_CHARS = 1_000;

    private AuditEntries() {}

    /** Returns nothing for the coordinator's own commands. {@code id} is the command's result. */
    static Optional<AuditEntry.Builder> describe(Command command, long id) {
        return switch (command.getKindCase()) {
            case SET_FILTER -> createEntry("filter set", "version " + id);
            case ADOPT_FROM_SHARD ->
                id == 0 ? Optional.empty() : createEntry("filter set", "version " + id + ", recovered from a shard");
            case CREATE_SNAPSHOT -> createEntry("snapshot create", command.getCreateSnapshot());
            case PURGE -> createEntry("mailbox purge", describePurge(id, command.getPurge()));
            case DELETE_MAILBOX ->
                createEntry(
                        "mailbox delete",
                        Names.formatOperation(id) + ": "
                                + command.getDeleteMailbox().getAddress());
            case RESTORE -> createEntry("mailbox restore", describeRestore(id, command.getRestore()));
            case START_IMPORT ->
                createEntry(
                        "mailbox import",
                        Names.formatOperation(id) + ": "
                                + command.getStartImport().getAddress());
            case OPEN_UNDO -> describeOpening(id, command.getOpenUndo());
            case CHANGE_UNDO -> describeChange(id, command.getChangeUndo());
            case SET_NOTICE -> describeNotice(command.getSetNotice());
            case ADD_NODE ->
                createEntry(
                        "cluster add-node",
                        command.getAddNode().getName() + " at "
                                + command.getAddNode().getRpcAddress());
            case DRAIN_NODE -> createEntry("cluster drain-node", command.getDrainNode());
            case REMOVE_NODE -> createEntry("cluster remove-node", command.getRemoveNode());
            case REPLACE_BACKUP_STORE -> createEntry("backup init", command.getReplaceBackupStore());
            case RECORD_ACTION ->
                createEntry(
                                command.getRecordAction().getAction(),
                                command.getRecordAction().getDetail())
                        .map(entry -> entry.setIdempotencyKey(command.getIdempotencyKey())
                                .setSubtype(command.getRecordAction().getSubtype()));
            case REFUSE,
                    WITHDRAW_ACTION,
                    BOOTSTRAP,
                    FILTER_ACTIVATED,
                    SNAPSHOT_RECORDED,
                    OPERATION_FINISHED,
                    STEP_ENDED,
                    DESCRIBE_NODE,
                    REGISTER_BACKUP_STORE,
                    OUTRANK_TOPOLOGY,
                    UPDATE_PLACEMENT,
                    RAISE_FEATURE_LEVEL,
                    KIND_NOT_SET -> Optional.empty();
        };
    }

    /** Describes what {@code command} made an undo do beyond its own request: commit, abort or activate a filter. */
    static List<AuditEntry> describeUndoEffects(
            CoordinatorState before, CoordinatorStateOrBuilder after, Command command, Origin origin) {
        return States.listChangeableUndos(before).stream()
                .flatMap(previous -> States.findUndo(after, previous.getId())
                        .filter(undo -> UndoTransitions.isRevisable(previous.getState())
                                ? !UndoTransitions.isRevisable(undo.getState())
                                : command.hasChangeUndo()
                                        && undo.getActivatedFilterVersion() != previous.getActivatedFilterVersion())
                        .stream())
                .flatMap(undo -> describeEffects(undo, command, origin).stream())
                .toList();
    }

    private static List<AuditEntry> describeEffects(Undo undo, Command command, Origin origin) {
        String name = Names.formatUndo(undo.getId());
        boolean aborted = undo.getState() == UndoState.UNDO_STATE_ABORTED;
        UndoAction action = aborted ? UndoAction.UNDO_ACTION_ABORT : UndoAction.UNDO_ACTION_COMMIT;
        List<AuditEntry.Builder> entries = new ArrayList<>();
        if (command.getChangeUndo().getAction() != action) {
            createEntry(Names.formatAction(action), aborted ? name + ": " + undo.getError() : name)
                    .ifPresent(entries::add);
        }
        if (undo.getActivatedFilterVersion() != 0) {
            createEntry("filter set", "version " + undo.getActivatedFilterVersion() + ", activated by undo " + name)
                    .ifPresent(entries::add);
        }
        if (undo.getStageFilterVersion() != 0 && undo.getExtent().getKeepsOpen()) {
            createEntry("filter set", "version " + undo.getStageFilterVersion() + ", for the stages of undo " + name)
                    .ifPresent(entries::add);
        }
        Origin author = command.hasChangeUndo()
                ? origin
                : undo.getRepairOrigin().toBuilder()
                        .setTimeMs(origin.getTimeMs())
                        .build();
        return entries.stream().map(entry -> entry.setOrigin(author).build()).toList();
    }

    static void withdraw(CoordinatorState.Builder state, String idempotencyKey) {
        for (int index = state.getAuditEntriesCount() - 1; index >= 0; index--) {
            if (state.getAuditEntries(index).getIdempotencyKey().equals(idempotencyKey)) {
                state.removeAuditEntries(index);
                return;
            }
        }
    }

    private static String describeRestore(long id, RestoreRequest restore) {
        return Names.formatOperation(id) + ": " + restore.getAddress()
                + (restore.getFolder().isEmpty() ? "" : " --folder " + restore.getFolder())
                + (restore.hasSinceMs() ? " --since " + Names.formatTime(restore.getSinceMs()) : "")
                + (restore.hasUntilMs() ? " --until " + Names.formatTime(restore.getUntilMs()) : "")
                + (restore.getDestination().isEmpty() ? "" : " --into " + restore.getDestination());
    }

    private static String describePurge(long id, PurgeRequest purge) {
        return Names.formatOperation(id) + ": " + purge.getFolder() + " of "
                + (purge.getAddress().isEmpty() ? "every mailbox" : purge.getAddress())
                + (purge.getReceivedBeforeMs() == Long.MAX_VALUE
                        ? ""
                        : " up to " + Names.formatTime(purge.getReceivedBeforeMs()));
    }

    private static Optional<AuditEntry.Builder> describeOpening(long id, OpenUndo open) {
        StringBuilder detail =
                new StringBuilder(Names.formatUndo(id) + " --to " + Names.formatPoint(open.getRewindPoint()));
        appendScope(detail, open.getScope());
        appendRepair(detail, open.getRepair());
        detail.append(open.getAllowsUnavailable() ? " --allow-unavailable" : "");
        return createEntry(open.getGoal() == UndoGoal.UNDO_GOAL_MANUAL ? "undo rewind" : "undo run", detail.toString());
    }

    private static Optional<AuditEntry.Builder> describeChange(long id, ChangeUndo change) {
        StringBuilder detail = new StringBuilder(Names.formatUndo(id));
        appendRepair(detail, change.getRepair());
        detail.append(change.getAllowsUnavailable() ? " --allow-unavailable" : "");
        if (change.hasStage()) {
            appendScope(detail, change.getStage().getScope());
            detail.append(" --percent ").append(change.getStage().getPercent());
        }
        change.getSkippedAddressesList()
                .forEach(address -> detail.append(" --skip ").append(address));
        return createEntry(Names.formatAction(change.getAction()), detail.toString());
    }

    private static void appendScope(StringBuilder detail, UndoScope scope) {
        scope.getAddressesList().forEach(address -> detail.append(" --mailbox ").append(address));
        scope.getDomainsList().forEach(domain -> detail.append(" --domain ").append(domain));
    }

    private static Optional<AuditEntry.Builder> describeNotice(SetNotice change) {
        String scope = change.getUndo() != 0
                ? Names.formatUndo(change.getUndo())
                : change.getDomainSpellingsList().stream().findFirst().orElse("cluster");
        return createEntry(change.getWording().getSerializedSize() == 0 ? "notice reset" : "notice set", scope);
    }

    private static void appendRepair(StringBuilder detail, Repair repair) {
        if (repair.hasFilterSource()) {
            detail.append(" --filter (")
                    .append(repair.getFilterSourceBytes().size())
                    .append(" bytes)");
        }
        if (repair.hasUserFilterSource()) {
            detail.append(" --user-filter (")
                    .append(repair.getUserFilterSourceBytes().size())
                    .append(" bytes)");
        }
        if (repair.getOverridesLaterFilters()) {
            detail.append(" --override-later-filters");
        }
        if (repair.hasRescan()) {
            String condition = repair.getRescan().getCondition();
            detail.append(condition.isEmpty() ? " --rescan" : " --rescan-if " + condition.replaceAll("\\p{Cc}+", " "));
            detail.append(repair.getRescan().getRescore() ? " --rescore" : "");
        }
        if (repair.hasSince()) {
            detail.append(" --since ").append(Names.formatPoint(repair.getSince()));
        }
        if (repair.hasUntil()) {
            detail.append(" --until ").append(Names.formatPoint(repair.getUntil()));
        }
        repair.getCancelledOperationsList()
                .forEach(id -> detail.append(" --cancel-operation ").append(Names.formatOperation(id)));
        repair.getCancelledClientsList()
                .forEach(client -> detail.append(" --cancel-client ").append(client));
        repair.getRevertedUndosList()
                .forEach(id -> detail.append(" --revert-undo ").append(Names.formatUndo(id)));
    }

    private static Optional<AuditEntry.Builder> createEntry(String action, String detail) {
        return Optional.of(AuditEntry.newBuilder()
                .setAction(action)
                .setDetail(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS))));
    }
}
