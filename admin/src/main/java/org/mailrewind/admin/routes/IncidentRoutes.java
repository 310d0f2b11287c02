package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.admin.incident.Cause;
import org.mailrewind.admin.incident.Change;
import org.mailrewind.admin.incident.Incident;
import org.mailrewind.client.proto.Point;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.Names;

/** Lists suspected faults of the filter and the scanner, each with the undo that repairs it. */
public record IncidentRoutes(Backend backend, boolean hasScanner) {
    private static final Duration MAX_RANGE = Duration.ofDays(7);

    public void register(Router router) {
        router.addQuery("/incidents", this::listIncidents);
    }

    private JsonNode listIncidents(Request request) throws InterruptedException {
        long nowMs = backend.getTimeMs();
        long sinceMs =
                Arguments.parseTimeMs("since", request.findParameter("since").orElse("24h"), nowMs);
        if (sinceMs > nowMs || nowMs - sinceMs > MAX_RANGE.toMillis()) {
            throw ApiException.invalid("since must lie within the last " + MAX_RANGE.toDays() + " days");
        }
        String domain = request.findParameter("domain")
                .map(text -> text.strip().toLowerCase(Locale.ROOT))
                .orElse(null);
        List<Incident> incidents = new IncidentSurvey(backend).findIncidents(sinceMs, domain);
        Map<Long, Point> rewindPointsByVersion = incidents.isEmpty() ? Map.of() : readRepairPoints();
        return Json.createObject(
                "incidents",
                Json.toArray(incidents, incident -> describeIncident(incident, rewindPointsByVersion, hasScanner)));
    }

    /** Returns, for each filter version that an undo has activated, that undo's rewind point. */
    private Map<Long, Point> readRepairPoints() throws InterruptedException {
        Map<Long, Point> pointsByUndo =
                backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS)).getUndosList().stream()
                        .collect(Collectors.toMap(Undo::getId, Undo::getRewindPoint));
        Map<Long, Point> pointsByVersion = new HashMap<>();
        for (Filter filter :
                backend.query(Backend.createQuery(Subject.SUBJECT_FILTERS)).getFiltersList()) {
            Optional.ofNullable(pointsByUndo.get(filter.getUndo()))
                    .ifPresent(point -> pointsByVersion.put(filter.getScript().getVersion(), point));
        }
        return pointsByVersion;
    }

    /** An undo's filter has also given the verdicts since that undo's rewind point. */
    private static String selectRewindPoint(
            Cause.Filter first, Cause.Filter last, Map<Long, Point> rewindPointsByVersion) {
        return rewindPointsByVersion.entrySet().stream()
                .filter(entry -> entry.getKey() >= first.version() && entry.getKey() <= last.version())
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .filter(point -> point.hasSnapshot()
                        || (point.hasFilterVersion()
                                ? point.getFilterVersion() < first.version()
                                : point.getTimeMs() < first.timeMs()))
                .findFirst()
                .map(Names::formatPoint)
                .orElse("filter:" + first.version());
    }

    static ObjectNode describeIncident(Incident incident, Map<Long, Point> rewindPointsByVersion, boolean hasScanner) {
        String point = Names.formatTime(incident.getRewindTimeMs());
        String repair = "--filter repaired.sieve";
        ObjectNode json = Json.createObject()
                .put(
                        "start",
                        Names.formatTime(Objects.<Cause>requireNonNullElse(incident.firstSuspect(), incident.cause())
                                .timeMs()))
                .put("end", formatOptionalTime(incident.findEndMs()));
        switch (incident.cause()) {
            case Cause.Filter filter -> {
                Cause.Filter first = Objects.requireNonNullElse(incident.firstSuspect(), filter);
                point = selectRewindPoint(first, filter, rewindPointsByVersion);
                json.put(
                        "cause",
                        first.equals(filter)
                                ? "filter version " + filter.version() + " was activated"
                                : "filter versions " + first.version() + " to " + filter.version() + " were activated");
                Cause.Filter correction = incident.correctingFilter();
                if (correction != null) {
                    // Each shard activates the version at a time of its own.
                    String until = "filter:" + correction.version();
                    repair += " --until " + until;
                    json.put("until", until);
                }
            }
            case Cause.Symbol(Change.Weight change) -> {
                String test = "header :contains \"X-Spamd-Result\" \"" + change.symbol() + "(\"";
                repair = "--rescan-if '" + test + "'";
                json.put("rescan_if", test)
                        .put(
                                "cause",
                                "the weight of %s went from %s to %s"
                                        .formatted(change.symbol(), change.before(), change.after()));
            }
            case Cause.Unknown _ -> {
                repair = hasScanner ? "--rescan" : repair;
                json.put("cause", "the scanner's rules or threshold changed, or the incoming mail did");
            }
        }
        return json.put("to", point)
                .put("command", "mailrewind undo run --to " + point + " " + repair)
                .set("changes", Json.toArray(incident.changes(), IncidentRoutes::describeChange));
    }

    private static ObjectNode describeChange(Change change) {
        ObjectNode json = Json.createObject();
        switch (change) {
            case Change.Share share ->
                json.put("time", Names.formatTime(share.startMs()))
                        .put("signal", share.kind().name().toLowerCase(Locale.ROOT))
                        .put("domain", Json.toNullIfEmpty(share.domain()));
            case Change.Weight weight ->
                json.put("time", Names.formatTime(weight.firstSeenMs()))
                        .put("signal", "symbol_weight")
                        .put("symbol", weight.symbol())
                        .putNull("domain");
        }
        return json.put("before", roundValue(change.before())).put("after", roundValue(change.after()));
    }

    private static double roundValue(double value) {
        return Math.rint(value * 10_000) / 10_000;
    }

    private static @Nullable String formatOptionalTime(@Nullable Long timeMs) {
        return timeMs == null ? null : Names.formatTime(timeMs);
    }
}
