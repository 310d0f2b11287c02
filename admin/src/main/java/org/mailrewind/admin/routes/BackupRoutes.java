package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.backup.BackupService;
import org.mailrewind.backup.Jobs;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.LogVerification;
import org.mailrewind.backup.catalog.Progress;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.restore.ClusterRestore;
import org.mailrewind.backup.restore.ShardCopy;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.Address;

/** The backup's status, its verification and its restores. They work on a node that has no cluster. */
public final class BackupRoutes {
    private static final Duration LOG_VERIFICATION_IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final Backend backend;
    private final StorageAgent agent;
    private final @Nullable BackupService service;
    private final Jobs<ObjectNode> jobs = new Jobs<>();

    /** {@code service} is null without {@code backup.url}. */
    public BackupRoutes(Backend backend, StorageAgent agent, @Nullable BackupService service) {
        this.backend = backend;
        this.agent = agent;
        this.service = service;
    }

    public void register(Router router) {
        router.addQuery("/backup", this::getStatus);
        router.addAction("POST", "/backup/init", this::initializeStore);
        router.addAction("POST", "/backup/verify", this::verifyBackup);
        router.addAction("POST", "/backup/restore", this::restoreCluster);
        router.addAction("POST", "/backup/copies", this::createCopy);
        router.addAction("DELETE", "/backup/copies/{id}", request -> {
            getService().deleteCopy(request.getPathParameter("id"));
            return Json.createObject();
        });
        router.redirectReads("backup_copy", this::registerCopyRoutes);
    }

    private BackupService getService() {
        if (service == null) {
            throw new ApiException(ApiException.Code.CONFLICT, "this node has no backup.url");
        }
        return service;
    }

    private JsonNode getStatus(Request request) throws InterruptedException {
        String from = request.findParameter("from").orElse(null);
        try {
            ClusterBackup backup = getService().selectBackup(from);
            boolean isOwn = backup.id().equals(agent.getTopology().getInstallationId());
            List<TimeRange> ranges =
                    isOwn && (backup.id().isEmpty() || backup.findDescriptor().isEmpty())
                            ? List.of()
                            : backup.listRestorableRanges(
                                    () -> isOwn ? backend.getTimeMs() + Commands.MAX_CLOCK_SKEW_MS : Long.MAX_VALUE);
            long nowMs = backend.getTimeMs();
            ObjectNode status = Json.createObject()
                    .put("id", backup.id())
                    .put("time", Names.formatTime(nowMs))
                    .put(
                            "start",
                            ranges.isEmpty()
                                    ? null
                                    : Names.formatTime(ranges.getFirst().startMs()))
                    .put(
                            "end",
                            ranges.isEmpty()
                                    ? null
                                    : Names.formatTime(ranges.getLast().endMs()))
                    .put(
                            "lag_seconds",
                            ranges.isEmpty() || !isOwn
                                    ? null
                                    : Double.valueOf(
                                            Math.max(0, nowMs - ranges.getLast().endMs()) / 1000.0));
            ArrayNode gaps = status.putArray("gaps");
            for (int index = 1; index < ranges.size(); index++) {
                gaps.addObject()
                        .put("start", Names.formatTime(ranges.get(index - 1).endMs()))
                        .put("end", Names.formatTime(ranges.get(index).startMs()));
            }
            Optional<String> jobId = request.findParameter("job");
            if (isOwn && jobId.isPresent() && !ranges.isEmpty()) {
                long afterMs = Arguments.parseTimeMs("after", request.getParameter("after"), nowMs);
                long timeMs = Math.max(afterMs + 1, ranges.getLast().startMs());
                if (timeMs <= ranges.getLast().endMs()) {
                    status.set("log_verification", pollLogVerification(jobId.get(), timeMs));
                }
            }
            return status;
        } catch (BackupException | ExecutionException e) {
            throw translateFailure(e);
        }
    }

    private JsonNode pollLogVerification(String jobId, long timeMs) throws InterruptedException, ExecutionException {
        String key = "verify log " + jobId;
        ObjectNode result = jobs.pollJob(key, jobId, _ -> {
                    LogVerification.Result state =
                            getService().verifyLog(timeMs, () -> jobs.isIdle(key, LOG_VERIFICATION_IDLE_TIMEOUT));
                    return Json.createObject()
                            .put("state", state.name().toLowerCase(Locale.ROOT))
                            .put("time", Names.formatTime(timeMs));
                })
                .result();
        return result != null ? result : Json.createObject().put("state", "running");
    }

    private JsonNode initializeStore(Request request) throws InterruptedException {
        backend.checkUpgradeFinished("backup init");
        try {
            ClusterBackup backup = getService().selectBackup(null);
            backend.submit(request, Command.newBuilder().setReplaceBackupStore(backup.createStoreMarker()));
            backup.deleteDamagedMarkers();
            return Json.createObject().put("id", backup.id());
        } catch (BackupException e) {
            throw translateFailure(e);
        }
    }

    private JsonNode verifyBackup(Request request) throws InterruptedException {
        Fields fields = request.readFields("job", "from");
        String from = fields.findText("from").orElse(null);
        BackupService backups = getService();
        return pollJob("verify", fields, progress -> {
            ClusterBackup backup = backups.selectBackup(from).withRetries();
            Verification.Result result = backups.verifyBackup(backup, doneBytes -> progress.update(doneBytes, 0));
            ObjectNode json = Json.createObject()
                    .put("id", backup.id())
                    .put("objects", result.objectCount())
                    .put("size_bytes", result.sizeBytes());
            result.problems().forEach(json.putArray("problems")::add);
            return json;
        });
    }

    private JsonNode restoreCluster(Request request) throws InterruptedException {
        Fields fields = request.readFields("job", "from", "at");
        String from = fields.findText("from").orElse(null);
        OptionalLong timeMs = findTimeMs(fields);
        Origin origin = Origin.newBuilder()
                .setActor(request.getActor())
                .setClientAddress(request.clientAddress())
                .setTimeMs(backend.getTimeMs())
                .build();
        BackupService backups = getService();
        agent.checkDirectsRestore();
        return pollJob("restore", fields, progress -> {
            ClusterRestore.Result result = backups.restoreCluster(from, timeMs, origin, progress);
            return Json.createObject()
                    .put("from", result.sourceId())
                    .put("time", Names.formatTime(result.timeMs()))
                    .put(
                            "storage_node_count",
                            Topologies.listStorageNodes(result.topology()).size())
                    .put("shard_count", result.topology().getShardsCount());
        });
    }

    private JsonNode createCopy(Request request) throws InterruptedException {
        Fields fields = request.readFields("job", "from", "at", "mailbox");
        String from = fields.findText("from").orElse(null);
        Address address = new Address(fields.getText("mailbox"));
        OptionalLong timeMs = findTimeMs(fields);
        BackupService backups = getService();
        if (agent.getTopology().getEpoch() > 0) {
            backend.submit(
                    request,
                    Backend.createAuditCommand("backup restore --mailbox", address.value())
                            .setIdempotencyKey("backup copy " + fields.getText("job")));
        }
        // Each client deletes its copy, so none is shared.
        return pollJob("copy " + fields.getText("job"), fields, progress -> {
            String id = createCopyOfAnySpelling(from, address, timeMs, progress);
            ShardCopy copy = backups.findCopy(id).orElseThrow();
            return Json.createObject()
                    .put("id", id)
                    .put("from", copy.getSourceId())
                    .put("time", Names.formatTime(copy.getTimeMs()))
                    .put("log_index", copy.getLogIndex());
        });
    }

    /** Each spelling of {@code address} has its own shard. Returns the copy that has its account, or else the last one. */
    private String createCopyOfAnySpelling(
            @Nullable String from, Address address, OptionalLong timeMs, Progress progress) throws IOException {
        BackupService backups = getService();
        for (Iterator<Address> spellings = address.listSpellings().iterator(); ; ) {
            String id = backups.createCopy(from, spellings.next(), timeMs, progress);
            Backend copy = new CopyBackend(backend, backups.findCopy(id).orElseThrow());
            if (!spellings.hasNext()
                    || MailboxRoutes.findAccount(copy, MailboxRoutes.resolveAddress(copy, address.value()))
                            .isPresent()) {
                return id;
            }
            backups.deleteCopy(id);
        }
    }

    /** Serves the reads of an export from a copy. */
    private void registerCopyRoutes(String id, Router router) {
        ShardCopy copy = getService()
                .findCopy(id)
                .orElseThrow(() ->
                        ApiException.notFound("this node has no copy " + id + " of the backup; run the command again"));
        Backend copyBackend = new CopyBackend(backend, copy);
        router.addQuery(
                "/cluster",
                _ -> Json.createObject()
                        .put("installation_id", copy.getSourceId())
                        .put("feature_level", copyBackend.getFeatureLevel().getNumber()));
        new MailboxRoutes(copyBackend).register(router);
        new MigrationRoutes(copyBackend).register(router);
        new ScriptRoutes(copyBackend, false).register(router);
    }

    private OptionalLong findTimeMs(Fields fields) {
        return fields.findText("at").stream()
                .mapToLong(text -> Arguments.parseTimeMs("at", text, backend.getTimeMs()))
                .findFirst();
    }

    private JsonNode pollJob(String kind, Fields fields, Jobs.Task<ObjectNode> task) throws InterruptedException {
        String key =
                List.of(kind, fields.findText("from"), fields.findText("at")).toString();
        try {
            Jobs.Status<ObjectNode> status = jobs.pollJob(key, fields.getText("job"), task);
            ObjectNode result = status.result();
            return result != null
                    ? result.deepCopy().put("running", false)
                    : Json.createObject()
                            .put("running", true)
                            .put("done_bytes", status.doneBytes())
                            .put("total_bytes", status.totalBytes());
        } catch (ExecutionException e) {
            throw translateFailure(e);
        }
    }

    /** The outcome of a job is final, so the client must not retry on another node. */
    private static ApiException translateFailure(Exception failure) {
        return new ApiException(ApiException.Code.CONFLICT, BackupException.describeFailure(failure));
    }
}
