package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.state.CommittedUndos;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.Operations;
import org.mailrewind.model.FolderNames;

/** Undoable operations, snapshots and the audit log. */
public record OperationRoutes(Backend backend) {
    private static final int MAX_AUDIT_ENTRY_COUNT = 10_000;

    public void register(Router router) {
        router.addAction("DELETE", "/mailboxes/{address}", this::deleteMailbox);
        router.addAction("POST", "/purges", this::purge);
        router.addQuery(
                "/operations", _ -> Json.createObject("operations", describeOperations(createOperationQuery())));
        router.addQuery("/operations/{operation_id}", this::showOperation);
        router.addQuery("/snapshots", _ -> listSnapshots());
        router.addAction("POST", "/snapshots", this::createSnapshot);
        router.addQuery("/audit", this::listAuditEntries);
    }

    private JsonNode showOperation(Request request) throws InterruptedException {
        JsonNode operation = getOperation(
                Arguments.parseId("operation", Names.OPERATION_PREFIX, request.getPathParameter("operation_id")),
                Backend.getWaitMs(request));
        AdminToken token = request.token().orElseThrow();
        if (token.isHelpdesk()) {
            if (!operation.path("kind").asText().equals("restore")) {
                throw new ApiException(
                        ApiException.Code.FORBIDDEN, "token '" + token.name() + "' can see no operation but a restore");
            }
            token.checkAddress(operation.path("mailbox").asText());
        }
        return operation;
    }

    private JsonNode deleteMailbox(Request request) throws InterruptedException {
        request.readFields();
        String address = MailboxRoutes.getAddress(backend, request);
        backend.checkPrecondition(request, () -> MailboxRoutes.checkActiveMailbox(backend, address));
        return runOperation(
                request,
                Command.newBuilder()
                        .setDeleteMailbox(DeleteMailboxRequest.newBuilder().setAddress(address)));
    }

    private JsonNode purge(Request request) throws InterruptedException {
        Fields fields = request.readFields("folder", "older_than", "mailbox", "dry_run");
        long ageMs = Arguments.parseDurationMs("older_than", fields.getText("older_than"));
        PurgeRequest.Builder purge = PurgeRequest.newBuilder()
                .setFolder(FolderNames.validate(fields.getText("folder")))
                .setAddress(fields.findText("mailbox")
                        .map(text -> MailboxRoutes.resolveAddress(backend, text))
                        .orElse(""))
                .setReceivedBeforeMs(Long.MAX_VALUE);
        boolean dryRun = fields.getBoolean("dry_run", false);
        backend.checkUpgradeFinished("purge");
        if (ageMs > 0) {
            backend.checkClockSynchronized();
            purge.setReceivedBeforeMs(backend.getTimeMs() - ageMs);
        }
        Backend.Precondition mailboxExists = () -> {
            if (!purge.getAddress().isEmpty()) {
                MailboxRoutes.checkActiveMailbox(backend, purge.getAddress());
            }
        };
        if (dryRun) {
            mailboxExists.check();
            return previewPurge(purge.build());
        }
        backend.checkPrecondition(request, mailboxExists);
        return runOperation(request, Command.newBuilder().setPurge(purge));
    }

    private JsonNode previewPurge(PurgeRequest purge) {
        AtomicBoolean folderExists = new AtomicBoolean();
        LongAdder matchedCount = new LongAdder();
        backend.scanShards(
                purge.getAddress().isEmpty()
                        ? IntStream.range(0, backend.getShardCount())
                        : IntStream.of(backend.findShard(purge.getAddress())),
                ControlRequest.newBuilder().setPreviewPurge(purge),
                page -> {
                    matchedCount.add(page.getCount());
                    folderExists.compareAndSet(false, !page.getLacksFolder());
                });
        return Json.createObject()
                .put("dry_run", true)
                .put("mailbox", Json.toNullIfEmpty(purge.getAddress()))
                .put("folder", purge.getFolder())
                .put("received_before", formatAgeLimit(purge))
                .put("folder_exists", folderExists.get())
                .put("messages_matched", matchedCount.sum());
    }

    private static @Nullable String formatAgeLimit(PurgeRequest purge) {
        return purge.getReceivedBeforeMs() == Long.MAX_VALUE ? null : Names.formatTime(purge.getReceivedBeforeMs());
    }

    JsonNode runOperation(Request request, Command.Builder command) throws InterruptedException {
        JsonNode operation = getOperation(backend.submit(request, command), Backend.COMPLETION_WAIT_MS);
        if (operation.hasNonNull("error")) {
            throw new ApiException(
                    ApiException.Code.CONFLICT, operation.path("error").asText() + describePartialRestore(operation));
        }
        return operation;
    }

    private static String describePartialRestore(JsonNode operation) {
        return operation.path("kind").asText().equals("restore")
                ? ". The restore " + operation.path("operation_id").asText()
                        + " has stopped; repeat it for the mail that is still missing"
                : "";
    }

    private JsonNode getOperation(long id, int waitMs) throws InterruptedException {
        ArrayNode operations =
                describeOperations(createOperationQuery().setId(id).setWaitMs(waitMs));
        if (operations.isEmpty()) {
            throw ApiException.notFound(
                    "there is no operation " + Names.formatOperation(id) + "; see `operation list`");
        }
        return operations.get(0);
    }

    private static Query.Builder createOperationQuery() {
        return Backend.createQuery(Subject.SUBJECT_OPERATIONS);
    }

    private ArrayNode describeOperations(Query.Builder query) throws InterruptedException {
        List<Operation> operations = backend.query(query).getOperationsList();
        CommittedUndos undos = new CommittedUndos(
                backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS)).getUndosList());
        return Json.toArray(operations, operation -> describeOperation(operation, undos));
    }

    private static String formatKind(Operation operation) {
        return switch (operation.getKindCase()) {
            case PURGE -> "purge";
            case DELETE_MAILBOX -> "delete-mailbox";
            case RESTORE -> "restore";
            case START_IMPORT -> "import";
            case KIND_NOT_SET -> "unknown";
        };
    }

    private static ObjectNode describeOperation(Operation operation, CommittedUndos undos) {
        PurgeRequest purge = operation.getPurge();

        return describeOrigin(operation.getOrigin())
                .put("operation_id", Names.formatOperation(operation.getId()))
                .put("kind", formatKind(operation))
                .put("mailbox", Json.toNullIfEmpty(Operations.getMailboxAddress(operation)))
                .put(
                        "folder",
                        Json.toNullIfEmpty(
                                operation.hasRestore() ? operation.getRestore().getFolder() : purge.getFolder()))
                .put("received_before", operation.hasPurge() ? formatAgeLimit(purge) : null)
                .put("running", operation.getCompletedMs() == 0)
                .put("messages_removed", operation.hasRestore() ? 0 : operation.getMessagesRemoved())
                .put("messages_restored", operation.hasRestore() ? operation.getMessagesRemoved() : 0)
                .put("error", Json.toNullIfEmpty(operation.getError()))
                .put("rewind_point", Names.formatTime(operation.getRewindTimeMs()))
                .<ObjectNode>set("cancelled_by", Json.toArray(undos.listCancellingIds(operation), Names::formatUndo))
                .set(
                        "incomplete_cancellations",
                        Json.toArray(undos.listIncompleteCancellationIds(operation), Names::formatUndo));
    }

    private JsonNode listSnapshots() throws InterruptedException {
        List<Snapshot> snapshots =
                backend.query(Backend.createQuery(Subject.SUBJECT_SNAPSHOTS)).getSnapshotsList();
        return Json.createObject("snapshots", Json.toArray(snapshots, OperationRoutes::describeSnapshot));
    }

    private JsonNode createSnapshot(Request request) throws InterruptedException {
        String name = request.readFields("name").getText("name");
        backend.submit(request, Command.newBuilder().setCreateSnapshot(name));
        Snapshot snapshot = backend.query(Backend.createQuery(Subject.SUBJECT_SNAPSHOTS)
                        .setName(name)
                        .setWaitMs(Backend.COMPLETION_WAIT_MS))
                .getSnapshots(0);
        if (snapshot.getCompletedMs() == 0) {
            throw new UnavailableException(
                    "snapshot " + name
                            + " is not on every shard yet, and the cluster keeps trying; see `cluster status`",
                    true);
        }
        return describeSnapshot(snapshot);
    }

    private static ObjectNode describeSnapshot(Snapshot snapshot) {
        return describeOrigin(snapshot.getOrigin())
                .put("name", snapshot.getName())
                .put("complete", snapshot.getCompletedMs() != 0);
    }

    private JsonNode listAuditEntries(Request request) throws InterruptedException {
        long limit = request.getNumber("limit", 100, MAX_AUDIT_ENTRY_COUNT);
        List<String> words = List.of(request.findParameter("search")
                .orElse("")
                .toLowerCase(Locale.ROOT)
                .split("\\s+", -1));
        Map<String, String> errorsByOperation = backend.query(createOperationQuery()).getOperationsList().stream()
                .filter(operation -> !operation.getError().isEmpty())
                .collect(Collectors.toMap(operation -> Names.formatOperation(operation.getId()), Operation::getError));
        List<ObjectNode> entries =
                backend.query(Backend.createQuery(Subject.SUBJECT_AUDIT)).getAuditEntriesList().reversed().stream()
                        .map(entry -> describeAuditEntry(entry, errorsByOperation))
                        .filter(entry -> words.stream().allMatch(word -> containsText(entry, word)))
                        .limit(limit)
                        .toList();
        return Json.createObject("entries", Json.toArray(entries, entry -> entry));
    }

    /** An operation's entry begins with its id, and is logged before the operation runs. */
    private static ObjectNode describeAuditEntry(AuditEntry entry, Map<String, String> errorsByOperation) {
        String error = errorsByOperation.get(entry.getDetail().split(":", 2)[0]);
        return describeOrigin(entry.getOrigin())
                .put("client_address", entry.getOrigin().getClientAddress())
                .put("action", entry.getAction())
                .put("detail", error == null ? entry.getDetail() : entry.getDetail() + "; it has stopped: " + error);
    }

    private static boolean containsText(ObjectNode entry, String lowerCaseText) {
        return entry.valueStream()
                .anyMatch(value -> value.asText().toLowerCase(Locale.ROOT).contains(lowerCaseText));
    }

    private static ObjectNode describeOrigin(Origin origin) {
        return Json.createObject()
                .put("time", Names.formatTime(origin.getTimeMs()))
                .put("actor", origin.getActor());
    }
}
