package org.mailrewind.admin.routes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.incident.Activity;
import org.mailrewind.admin.incident.Cause;
import org.mailrewind.admin.incident.Incident;
import org.mailrewind.admin.incident.Timeline;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.GetActivity;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.model.DomainNames;

/** Reads the shards' activity and the filter versions, and finds the incidents in them. */
record IncidentSurvey(Backend backend) {
    /** The other domains count only in the sum of all, unless one is selected. */
    private static final int MAX_DOMAIN_COUNT = 100;

    /** A change at the start of the range is compared with this much earlier activity. */
    private static final Duration BASELINE = Duration.ofHours(6);

    /** Returns the incidents with a change from {@code sinceMs} on, in {@code domain} or else in any. */
    List<Incident> findIncidents(long sinceMs, @Nullable String domain) throws InterruptedException {
        Timeline timeline = Timeline.createUntilNow(sinceMs - BASELINE.toMillis(), backend.getTimeMs());
        List<String> domains = listBusiestDomains(timeline, domain);
        if (domains.isEmpty()) {
            return List.of();
        }
        Activity activity = readActivity(timeline, domains, true);
        Activity previousDay = readActivity(timeline.shiftToPreviousDay(), domains, false);
        return Incident.findIncidents(activity, previousDay, listFilters()).stream()
                .filter(incident -> incident.cause().timeMs() >= sinceMs
                        || incident.changes().getLast().startMs() >= sinceMs)
                .toList();
    }

    private List<String> listBusiestDomains(Timeline timeline, @Nullable String selectedDomain) {
        Map<String, Long> eventCounts = new HashMap<>();
        backend.scanEveryShard(
                ControlRequest.newBuilder()
                        .setGetActivity(GetActivity.newBuilder()
                                .addBucketBoundsMs(timeline.boundsMs().getFirst())
                                .addBucketBoundsMs(timeline.boundsMs().getLast())),
                page -> page.getActivityCountsList()
                        .forEach(count -> count.getCountsList()
                                .forEach(eventCount -> eventCounts.merge(count.getDomain(), eventCount, Long::sum))));
        return eventCounts.entrySet().stream()
                .filter(entry -> selectedDomain == null || DomainNames.areEqual(entry.getKey(), selectedDomain))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_DOMAIN_COUNT)
                .map(Map.Entry::getKey)
                .toList();
    }

    private Activity readActivity(Timeline timeline, List<String> domains, boolean includesSymbols) {
        Activity activity = new Activity(timeline);
        backend.scanEveryShard(
                ControlRequest.newBuilder()
                        .setGetActivity(GetActivity.newBuilder()
                                .addAllBucketBoundsMs(timeline.boundsMs())
                                .addAllDomains(domains)
                                .setIncludesSum(domains.size() > 1)
                                .setIncludesSymbols(includesSymbols)),
                activity::addPage);
        return activity;
    }

    private List<Cause.Filter> listFilters() throws InterruptedException {
        return backend.query(Backend.createQuery(Subject.SUBJECT_FILTERS)).getFiltersList().reversed().stream()
                .map(filter -> new Cause.Filter(
                        filter.getScript().getVersion(), filter.getOrigin().getTimeMs(), filter.getUndo() != 0))
                .toList();
    }
}
