package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryCount;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.GetDeliveryCounts;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.States;

/** Filter versions, their activation, and trial runs. */
public record FilterRoutes(Backend backend) {
    /** Version 0, which every shard has before the first activation. */
    private static final Filter BUILT_IN_FILTER = Filter.newBuilder()
            .setScript(FilterScript.newBuilder().setSource("keep;\n"))
            .build();

    private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(5);

    /** The retained deliveries by filter version and folder. */
    private record VerdictCounts(Map<Long, Map<String, Long>> byVersion, boolean complete) {}

    public void register(Router router) {
        router.addQuery("/filters", _ -> listFilters());
        router.addAction("POST", "/filters", this::setFilter);
        router.addQuery("/filters/{version}", this::getFilter);
        router.addEndpoint("POST", "/filters/check", Router.Access.READ, FilterRoutes::checkFilter);
        router.addEndpoint("POST", "/filters/test", Router.Access.READ, this::testFilter);
    }

    private JsonNode listFilters() throws InterruptedException {
        CoordinatorState state = backend.query(createFilterQuery());
        long activeVersion = States.getActiveFilter(state).getVersion();
        List<Filter> filters = Stream.concat(Stream.of(BUILT_IN_FILTER), state.getFiltersList().stream())
                .toList();
        VerdictCounts verdicts = countVerdicts();
        return Json.createObject(
                        "filters", Json.toArray(filters, filter -> describeFilter(filter, activeVersion, verdicts)))
                .put("active_version", activeVersion);
    }

    private JsonNode getFilter(Request request) throws InterruptedException {
        String text = request.getPathParameter("version");
        long version = text.equals("0") ? 0 : Arguments.parseId("filter version", "", text);
        Filter filter = version == 0
                ? BUILT_IN_FILTER
                : States.findFilter(backend.query(createFilterQuery().setId(version)), version)
                        .orElseThrow(() ->
                                ApiException.notFound("there is no filter version " + version + "; see `filter list`"));
        long activeVersion = States.getActiveFilter(
                        backend.query(createFilterQuery().setId(0)))
                .getVersion();
        return describeFilter(filter, activeVersion, countVerdicts())
                .put("source", filter.getScript().getSource());
    }

    private JsonNode setFilter(Request request) throws InterruptedException {
        String source = Arguments.checkFilter(request.readFields("source").getText("source"));
        long version = backend.submit(request, Command.newBuilder().setSetFilter(source));
        Filter filter = backend.query(createFilterQuery().setId(version).setWaitMs(Backend.COMPLETION_WAIT_MS))
                .getFilters(0);
        if (filter.getCompletedMs() == 0) {
            throw new UnavailableException(
                    "filter version " + version
                            + " is not active on every shard yet, and the cluster keeps trying; see `cluster status`",
                    true);
        }
        return describeFilter(filter, version, new VerdictCounts(Map.of(), true));
    }

    private static JsonNode checkFilter(Request request) {
        Arguments.checkFilter(request.readFields("source").getText("source"));
        return Json.createObject().put("valid", true);
    }

    private JsonNode testFilter(Request request) throws InterruptedException {
        Fields fields = request.readFields("source", "since", "until", "to", "mailboxes", "domains", "check_range");
        String source = fields.getText("source");
        // The counts tell whether a body holds a given text, so repeated tests would reveal the body.
        if (Arguments.compileFilter(source).readsBody()
                && request.token().orElseThrow().readOnly()) {
            throw new ApiException(
                    ApiException.Code.FORBIDDEN,
                    "token '" + request.getActor() + "' is read-only; a script that tests bodies needs an admin token");
        }
        long nowMs = backend.getTimeMs();
        TestFilter.Builder test = TestFilter.newBuilder()
                .setSource(source)
                .setSince(Arguments.parsePoint("since", fields.getText("since"), nowMs))
                .setScope(UndoRoutes.parseScope(backend, fields));
        fields.findText("until").ifPresent(text -> test.setUntil(Arguments.parseRangeEnd(text, nowMs)));
        fields.findText("to").ifPresent(text -> test.setRewindPoint(Arguments.parsePoint("to", text, nowMs)));
        UndoRoutes.checkScope(backend, test.getScope(), false);
        if (fields.getBoolean("check_range", false)) {
            OpenUndo.Builder undo = OpenUndo.newBuilder()
                    .setRewindPoint(test.hasRewindPoint() ? test.getRewindPoint() : test.getSince());
            undo.getRepairBuilder().setSince(test.getSince());
            if (test.hasUntil()) {
                undo.getRepairBuilder().setUntil(test.getUntil());
            }
            backend.query(Backend.createQuery(Subject.SUBJECT_NOTICES).setCheckedRange(undo));
        }
        UndoTotalsBuilder totals = new UndoTotalsBuilder();
        long[] changedCount = {0};
        backend.scanEveryShard(ControlRequest.newBuilder().setTestFilter(test), page -> {
            for (VerdictChange change : page.getVerdictChangesList()) {
                totals.addVerdictChange(change);
                changedCount[0] += change.getOldFolder().equals(change.getNewFolder())
                        ? change.getPartlyChangedCount()
                        : change.getCount();
            }
        });
        List<VerdictChange> changes = totals.build().getVerdictChangesList();
        return Json.createObject("verdict_changes", Json.toArray(changes, MailJson::describeVerdictChange))
                .put(
                        "deliveries",
                        changes.stream().mapToLong(VerdictChange::getCount).sum())
                .put("changed", changedCount[0]);
    }

    /** Leaves out the shards that do not answer, because operators need the filters most during an incident. */
    private VerdictCounts countVerdicts() {
        Map<Long, Map<String, Long>> counts = new HashMap<>();
        boolean complete = true;
        ControlRequest.Builder request = ControlRequest.newBuilder()
                .setGetDeliveryCounts(GetDeliveryCounts.newBuilder().setUntilMs(Long.MAX_VALUE));
        for (CompletableFuture<ControlResponse> call : backend.startCallOnEveryShard(request, COUNT_TIMEOUT)) {
            for (DeliveryCount count : call.exceptionally(_ -> ControlResponse.getDefaultInstance())
                    .join()
                    .getDeliveryCountsList()) {
                counts.computeIfAbsent(count.getFilterVersion(), _ -> new TreeMap<>())
                        .merge(count.getFolder(), count.getCount(), Long::sum);
            }
            complete &= !call.isCompletedExceptionally();
        }
        return new VerdictCounts(counts, complete);
    }

    private static ObjectNode describeFilter(Filter filter, long activeVersion, VerdictCounts verdicts) {
        long version = filter.getScript().getVersion();
        return Json.createObject()
                .put("version", version)
                .put(
                        "time",
                        filter.hasOrigin() ? Names.formatTime(filter.getOrigin().getTimeMs()) : null)
                .put("actor", Json.toNullIfEmpty(filter.getOrigin().getActor()))
                .put("undo_id", filter.getUndo() == 0 ? null : Names.formatUndo(filter.getUndo()))
                .put("active", version == activeVersion)
                .put("verdicts_complete", verdicts.complete())
                .set(
                        "verdicts",
                        Json.toArray(
                                verdicts.byVersion()
                                        .getOrDefault(version, Map.of())
                                        .entrySet(),
                                verdict -> Json.createObject()
                                        .put("folder", Json.toNullIfEmpty(verdict.getKey()))
                                        .put("count", verdict.getValue())));
    }

    private static Query.Builder createFilterQuery() {
        return Backend.createQuery(Subject.SUBJECT_FILTERS);
    }
}
