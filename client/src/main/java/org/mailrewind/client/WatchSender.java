package org.mailrewind.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.rpc.RpcClient;

/**
 * Keeps Watch requests on their shards' leaders. A front-end has one per idle session, so those that a failure
 * interrupts wait in a queue, where they cost nothing, and go to the next leader at a bounded rate
 * (journal/design/idle-connections.md). Futures are completed and requests are sent outside the lock.
 */
final class WatchSender {
    /** Shared by the routes that have a queue. It is an eighth of the requests that a storage node may queue. */
    static final int MAX_RESENDS_PER_TICK = 1024;

    /** Each batch costs one confirmation of the leader. */
    private static final int MIN_BATCH_WATCH_COUNT = 32;

    /** A cancelled watch stays on its leader until its timeout, and takes part of a link that all mailboxes share. */
    private static final int MAX_ABANDONED_PER_MAILBOX = 256;

    /** From this many abandoned watches on, a mailbox may have only one. */
    private static final int MAX_ABANDONED_WATCH_COUNT = 32_768;

    /** A watch of a mailbox that is at its limit is not sent. It completes after this time, so its session polls. */
    private static final long POLL_INTERVAL_MS = 1000;

    private record PendingWatch(
            MailboxRequest request, long deadlineNanos, CompletableFuture<MailboxResponse> result) {}

    private final RpcClient rpc;
    private final LongSupplier nanoClock;
    private final Map<ShardRoute, Queue<PendingWatch>> interruptedWatches = new HashMap<>();
    private final Set<ShardRoute> confirmingRoutes = new HashSet<>();

    private final Map<String, Integer> abandonedCountsByAddress = new HashMap<>();
    private int abandonedCount;

    WatchSender(RpcClient rpc, LongSupplier nanoClock) {
        this.rpc = rpc;
        this.nanoClock = nanoClock;
    }

    CompletableFuture<MailboxResponse> startWatch(ShardRoute route, MailboxRequest request) {
        if (hasTooManyAbandoned(request.getAddress())) {
            return new CompletableFuture<MailboxResponse>()
                    .completeOnTimeout(MailboxResponse.getDefaultInstance(), POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.getWatch().getTimeoutMs());
        PendingWatch watch = new PendingWatch(request, nanoClock.getAsLong() + timeoutNanos, new CompletableFuture<>());
        sendWatch(route, watch);
        return watch.result();
    }

    /** Starts the next batch of each route that has a queue. */
    void tick() {
        List<ShardRoute> routes;
        synchronized (this) {
            routes = new ArrayList<>(interruptedWatches.keySet());
            routes.removeAll(confirmingRoutes);
            confirmingRoutes.addAll(routes);
        }
        for (ShardRoute route : routes) {
            route.confirmLeader().whenComplete((_, failure) -> {
                for (PendingWatch watch : takeWatches(route, failure == null)) {
                    if (failure != null) {
                        watch.result().completeExceptionally(failure);
                    } else if (!watch.result().isCancelled()) {
                        sendWatch(route, watch);
                    }
                }
            });
        }
    }

    /** Removes and returns the next batch or, without a leader, the watches that have timed out or are cancelled. */
    private synchronized List<PendingWatch> takeWatches(ShardRoute route, boolean hasLeader) {
        Queue<PendingWatch> queue = Objects.requireNonNull(interruptedWatches.get(route));
        List<PendingWatch> taken = new ArrayList<>();
        if (hasLeader) {
            int batchCount = Math.max(MIN_BATCH_WATCH_COUNT, MAX_RESENDS_PER_TICK / interruptedWatches.size());
            while (taken.size() < batchCount && !queue.isEmpty()) {
                taken.add(queue.remove());
            }
        } else {
            queue.removeIf(watch -> hasEnded(watch) && taken.add(watch));
        }
        if (queue.isEmpty()) {
            interruptedWatches.remove(route);
        }
        confirmingRoutes.remove(route);
        return taken;
    }

    private boolean hasEnded(PendingWatch watch) {
        return watch.result().isCancelled() || nanoClock.getAsLong() - watch.deadlineNanos() >= 0;
    }

    private void sendWatch(ShardRoute route, PendingWatch watch) {
        long remainingNanos = Math.max(0, watch.deadlineNanos() - nanoClock.getAsLong());
        int remainingMs = (int) Math.ceilDiv(remainingNanos, TimeUnit.MILLISECONDS.toNanos(1));
        MailboxRequest.Builder request = watch.request().toBuilder();
        request.getWatchBuilder().setTimeoutMs(remainingMs);
        Duration timeout = ShardClient.MAILBOX_TIMEOUT.plusMillis(remainingMs);
        CompletableFuture<MailboxResponse> call =
                rpc.call(route.getPresumedLeader(), ShardMethods.MAILBOX, request.build(), timeout);
        String address = request.getAddress();
        watch.result().whenComplete((_, _) -> {
            if (!call.isDone()) {
                countAbandoned(address, 1);
                call.whenComplete((_, _) -> countAbandoned(address, -1));
            }
        });
        call.whenComplete((response, error) -> {
            if (error == null && !response.hasFailure()) {
                watch.result().complete(response);
            } else {
                handleFailure(route, watch, error == null ? response.getFailure() : ShardRoute.toFailure(error));
            }
        });
    }

    private synchronized boolean hasTooManyAbandoned(String address) {
        return abandonedCountsByAddress.getOrDefault(address, 0)
                >= (abandonedCount < MAX_ABANDONED_WATCH_COUNT ? MAX_ABANDONED_PER_MAILBOX : 1);
    }

    private synchronized void countAbandoned(String address, int change) {
        abandonedCount += change;
        abandonedCountsByAddress.merge(address, change, (count, _) -> count + change == 0 ? null : count + change);
    }

    private void handleFailure(ShardRoute route, PendingWatch watch, Failure failure) {
        boolean retryable = switch (failure.getCode()) {
            case FAILURE_CODE_NOT_LEADER, FAILURE_CODE_OUTCOME_UNKNOWN, FAILURE_CODE_OVERLOADED -> true;
            default -> false;
        };
        if (retryable && !hasEnded(watch)) {
            enqueueWatch(route, watch);
        } else {
            watch.result()
                    .completeExceptionally(
                            new UnavailableException("the watch failed: " + failure.getMessage(), false));
        }
    }

    private synchronized void enqueueWatch(ShardRoute route, PendingWatch watch) {
        interruptedWatches.computeIfAbsent(route, _ -> new ArrayDeque<>()).add(watch);
    }
}
