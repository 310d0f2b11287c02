package org.mailrewind.coordinator.driver;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.proto.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link ShardTask} with one request in flight per shard, and then logs its result. It keeps nothing durable:
 * a new leader starts the task again, and the shards answer at once for what they have done.
 */
final class TaskRunner {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
    private static final long RETRY_DELAY_MS = 250;
    /** After this long without an answer, beyond any requested wait, a shard is reported as blocked. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    /** Each page of a restore reads its mailbox's whole history. */
    private static final Duration RESTORE_CALL_TIMEOUT = Duration.ofSeconds(30);

    private final ShardTask task;
    private final Environment environment;
    private final Scheduler scheduler;
    private final BitSet remainingShards = new BitSet();
    private boolean hasResult;
    private boolean cancelled;

    TaskRunner(ShardTask task, Environment environment) {
        this.task = task;
        this.environment = environment;
        this.scheduler = environment.scheduler();
    }

    void start() {
        int[] shards = task.listShards();
        Arrays.stream(shards).forEach(remainingShards::set);
        Arrays.stream(shards).forEach(this::sendRequest);
    }

    void cancel() {
        cancelled = true;
    }

    private void sendRequest(int shard) {
        if (cancelled || hasResult) {
            return;
        }
        ControlRequest request = task.createRequest(shard).setShard(shard).build();
        int waitMs = request.getDirectUndo().getWaitMs();
        long nextPollMs = scheduler.getMonotonicMs() + Math.max(waitMs, RETRY_DELAY_MS);
        environment
                .shards()
                .call(request, request.hasRestore() ? RESTORE_CALL_TIMEOUT : CALL_TIMEOUT.plusMillis(waitMs))
                .whenComplete((response, error) -> scheduler.execute(
                        () -> continueShard(shard, passAnswerToTask(shard, response, error), nextPollMs)));
    }

    private ShardTask.Next passAnswerToTask(int shard, ControlResponse response, @Nullable Throwable error) {
        if (error == null) {
            return task.onResponse(shard, response);
        }
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (cause instanceof RefusedException refusal && refusal.getCode() != FailureCode.FAILURE_CODE_INTERNAL) {
            return task.onRefusal(shard, refusal);
        }
        LOG.debug("Shard {} is unavailable: {}", shard, String.valueOf(cause));
        task.onUnavailable(shard);
        return ShardTask.Next.POLL;
    }

    private void continueShard(int shard, ShardTask.Next next, long nextPollMs) {
        switch (next) {
            case CONTINUE -> sendRequest(shard);
            case POLL ->
                scheduler.schedule(Math.max(0, nextPollMs - scheduler.getMonotonicMs()), () -> sendRequest(shard));
            case NOTHING -> remainingShards.clear(shard);
        }
        if (!hasResult && remainingShards.stream().noneMatch(task::isRequired)) {
            hasResult = true;
            logResult();
        }
    }

    private void logResult() {
        Command.Builder result = cancelled ? null : task.createResult();
        if (result != null) {
            environment.log().apply(result).whenComplete((_, error) -> {
                if (error != null) {
                    scheduler.schedule(RETRY_DELAY_MS, this::logResult);
                }
            });
        }
    }
}
