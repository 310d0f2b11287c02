package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.DeliveryKeys;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.FindDeliveries;
import org.mailrewind.client.proto.GetDeliveryCounts;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.Address;

/** What happened to inbound mail: counts over time, and the trace of single deliveries. */
public record DeliveryRoutes(Backend backend) {
    private static final int MAX_BUCKET_COUNT = 10_080;
    private static final int MAX_TRACE_COUNT = 10_000;
    private static final int MAX_TRACE_COUNT_PER_CALL = 500;

    private static final int MEMORY_PER_DELIVERY_KEY = 512;

    /** Covers a trace with fields of the largest size until its call has returned. */
    private static final int MEMORY_PER_PENDING_TRACE = 32 * 1024;

    /** A parsed trace or event and its JSON nodes, without their text. */
    private static final int MEMORY_PER_TRACE_RECORD = 1536;

    private static final int MEMORY_PER_TRACE_BYTE = 4;
    /** Such a call has no pages, and may read a mailbox's whole history. */
    private static final Duration TRACE_TIMEOUT = Duration.ofMinutes(1);

    private record CountKey(long timeMs, long filterVersion, String folder) {}

    public void register(Router router) {
        router.addQuery("/deliveries", this::countDeliveries);
        router.addQuery("/trace", this::traceMessages);
    }

    private JsonNode countDeliveries(Request request) {
        long nowMs = backend.getTimeMs();
        long sinceMs =
                Arguments.parseTimeMs("since", request.findParameter("since").orElse("24h"), nowMs);
        long untilMs = findUntilMs(request, nowMs).orElse(Long.MAX_VALUE);
        long bucketMs = Arguments.parseDurationMs(
                "bucket", request.findParameter("bucket").orElse("1m"));
        if (bucketMs < 1_000 || (Math.min(untilMs, nowMs) - sinceMs) / bucketMs > MAX_BUCKET_COUNT) {
            throw ApiException.invalid(
                    "bucket must be at least 1s, and divide the range into at most " + MAX_BUCKET_COUNT + " parts");
        }
        Map<CountKey, Long> counts = new TreeMap<>(Comparator.comparingLong(CountKey::timeMs)
                .thenComparingLong(CountKey::filterVersion)
                .thenComparing(CountKey::folder));
        backend.scanEveryShard(
                ControlRequest.newBuilder()
                        .setGetDeliveryCounts(GetDeliveryCounts.newBuilder()
                                .setSinceMs(sinceMs)
                                .setUntilMs(untilMs)
                                .setBucketMs(bucketMs)),
                page -> page.getDeliveryCountsList()
                        .forEach(count -> counts.merge(
                                new CountKey(count.getBucketStartMs(), count.getFilterVersion(), count.getFolder()),
                                count.getCount(),
                                Long::sum)));
        return Json.createObject()
                .put("bucket_seconds", bucketMs / 1_000)
                .set(
                        "counts",
                        Json.toArray(
                                counts.entrySet(),
                                entry -> Json.createObject()
                                        .put(
                                                "time",
                                                Names.formatTime(entry.getKey().timeMs()))
                                        .put("filter_version", entry.getKey().filterVersion())
                                        .put(
                                                "folder",
                                                Json.toNullIfEmpty(
                                                        entry.getKey().folder()))
                                        .put("count", entry.getValue())));
    }

    private JsonNode traceMessages(Request request) {
        long nowMs = backend.getTimeMs();
        long limit = request.getNumber("limit", 100, MAX_TRACE_COUNT);
        // The additional match tells whether the result is truncated.
        FindDeliveries.Builder criteria = FindDeliveries.newBuilder().setLimit((int) limit + 1);
        request.findParameter("message_id").map(String::strip).ifPresent(criteria::setMessageId);
        request.findParameter("sender").map(DeliveryRoutes::removeDisplayName).ifPresent(criteria::setSender);
        request.findParameter("subject").map(String::strip).ifPresent(criteria::setSubject);
        AdminToken token = request.token().orElseThrow();
        request.findParameter("recipient")
                .map(text -> resolveRecipient(text, token))
                .ifPresent(criteria::setAddress);
        criteria.addAllDomains(token.domains());
        request.findParameter("since")
                .ifPresent(text -> criteria.setSinceMs(Arguments.parseTimeMs("since", text, nowMs)));
        request.findParameter("until")
                .ifPresent(text -> criteria.setUntilMs(Arguments.parseInclusiveEndMs("until", text, nowMs)));
        if (criteria.getUntilMs() != 0 && criteria.getUntilMs() < criteria.getSinceMs()) {
            throw ApiException.invalid("until must not precede since");
        }

        request.reserveResponseMemory(limit * MEMORY_PER_DELIVERY_KEY);
        List<DeliveryKey> newest = findNewestDeliveries(criteria);
        List<MessageTrace> traces =
                traceDeliveries(request, newest.stream().limit(limit).toList());
        return Json.createObject("messages", Json.toArray(traces, MailJson::describeTrace))
                .put("truncated", newest.size() > limit);
    }

    private List<DeliveryKey> findNewestDeliveries(FindDeliveries.Builder criteria) {
        IntStream shards = criteria.getAddress().isEmpty()
                ? IntStream.range(0, backend.getShardCount())
                : IntStream.of(backend.findShard(criteria.getAddress()));
        NavigableSet<DeliveryKey> newest = new TreeSet<>(DeliveryKeys.OLDEST_FIRST.reversed());
        ControlRequest.Builder request = ControlRequest.newBuilder().setFindDeliveries(criteria);
        backend.scanShards(shards, request, page -> {
            newest.addAll(page.getDeliveriesList());
            while (newest.size() > criteria.getLimit()) {
                newest.removeLast();
            }
            if (newest.size() == criteria.getLimit()) {
                // Later pages skip the history that cannot enter the result.
                request.setFindDeliveries(criteria.setSinceMs(newest.getLast().getTimeMs()));
            }
        });
        return List.copyOf(newest);
    }

    /** Returns the traces newest first. The shards work in parallel, each on one call at a time. */
    private List<MessageTrace> traceDeliveries(Request request, List<DeliveryKey> keys) {
        List<MessageTrace> traces = new ArrayList<>();
        for (List<DeliveryKey> batch : keys.stream()
                .gather(Gatherers.windowFixed(MAX_TRACE_COUNT_PER_CALL))
                .toList()) {
            long startBytes = request.memory().getSizeBytes();
            request.reserveResponseMemory((long) batch.size() * MEMORY_PER_PENDING_TRACE);
            List<CompletableFuture<ControlResponse>> calls = new ArrayList<>();
            batch.stream()
                    .collect(Collectors.groupingBy(key -> backend.findShard(key.getAddress())))
                    .forEach((shard, shardKeys) -> calls.add(backend.startCall(
                            shard,
                            ControlRequest.newBuilder()
                                    .setTraceMessages(TraceMessages.newBuilder()
                                            .addAllDeliveries(shardKeys)
                                            .setTotalDeliveryCount(keys.size())),
                            TRACE_TIMEOUT)));
            List<MessageTrace> batchTraces = calls.stream()
                    .flatMap(call -> call.join().getTracesList().stream())
                    .toList();
            request.memory().shrinkTo(startBytes);
            request.reserveResponseMemory(batchTraces.stream()
                    .mapToLong(DeliveryRoutes::estimateSizeBytes)
                    .sum());
            traces.addAll(batchTraces);
        }
        traces.sort(Comparator.comparing(MessageTrace::getKey, DeliveryKeys.OLDEST_FIRST.reversed()));
        return traces;
    }

    private static long estimateSizeBytes(MessageTrace trace) {
        return (1L + trace.getEventsCount() + trace.getVerdict().getTargetsCount()) * MEMORY_PER_TRACE_RECORD
                + (long) MEMORY_PER_TRACE_BYTE * trace.getSerializedSize();
    }

    /** Returns the mailbox that receives mail for {@code text}. As in SMTP, the whole address precedes its untagged form. */
    private String resolveRecipient(String text, AdminToken token) {
        Address address = new Address(removeDisplayName(text));
        token.checkAddress(address.value());
        Address untagged = new Address(address.value().replaceFirst("^([^+@]+)\\+[^@]*", "$1"));
        Account account = Stream.of(address, untagged)
                .flatMap(candidate -> candidate.listSpellings().stream())
                .distinct()
                .flatMap(candidate -> MailboxRoutes.findAccount(backend, candidate.toString()).stream())
                .findFirst()
                .orElseGet(() -> MailboxRoutes.getAccount(backend, untagged.value()));
        String mailbox = account.getAliasOf().isEmpty() ? account.getAddress() : account.getAliasOf();
        token.checkAddress(mailbox);
        return mailbox;
    }

    /** Reduces {@code Name <address>}, as mail programs show it, to the address. */
    private static String removeDisplayName(String text) {
        return text.strip().replaceFirst("^.*<([^<>]+)>$", "$1");
    }

    private static Optional<Long> findUntilMs(Request request, long nowMs) {
        return request.findParameter("until").map(text -> Arguments.parseTimeMs("until", text, nowMs));
    }
}
