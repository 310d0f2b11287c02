package org.mailrewind.shard.undo.pacing;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Feeds the request timer to an {@link UndoThrottle} once per interval, and sizes the worker pool by its level. */
public final class ThrottleTask implements Runnable {
    private final UndoThrottle throttle;
    private final Timer requests;
    private final ThreadPoolExecutor workers;
    private final int maxWorkerCount;
    private long previousRequestCount;
    private double previousLatencyMs;
    private long previousTaskCount;

    public ThrottleTask(UndoThrottle throttle, Timer requests, ThreadPoolExecutor workers) {
        this.throttle = throttle;
        this.requests = requests;
        this.workers = workers;
        maxWorkerCount = workers.getMaximumPoolSize();
    }

    @Override
    public void run() {
        long requestCount = requests.count();
        double latencyMs = requests.totalTime(TimeUnit.MILLISECONDS);
        long taskCount = workers.getCompletedTaskCount();
        throttle.recordInterval(
                requestCount - previousRequestCount,
                latencyMs - previousLatencyMs,
                taskCount != previousTaskCount || workers.getActiveCount() > 0);
        previousRequestCount = requestCount;
        previousLatencyMs = latencyMs;
        previousTaskCount = taskCount;

        // Two at least, so that one long history cannot block every other task.
        int workerCount = Math.max(Math.min(2, maxWorkerCount), (int) Math.round(maxWorkerCount * throttle.getLevel()));
        workers.setCorePoolSize(Math.min(workerCount, workers.getCorePoolSize()));
        workers.setMaximumPoolSize(workerCount);
        workers.setCorePoolSize(workerCount);
    }
}
