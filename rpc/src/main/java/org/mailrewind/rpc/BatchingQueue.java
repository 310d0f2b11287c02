package org.mailrewind.rpc;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Hands items from any thread to an event loop, with one wake-up and one socket flush per batch. */
final class BatchingQueue<T> {
    private static final int MAX_BATCH_ITEMS = 1024;

    private final Queue<T> items = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Executor eventLoop;
    private final Consumer<T> consumer;
    private final Runnable flush;

    /** Once {@code eventLoop} has shut down, {@code consumer} runs on the adding thread to dispose of the items. */
    BatchingQueue(Executor eventLoop, Consumer<T> consumer, Runnable flush) {
        this.eventLoop = eventLoop;
        this.consumer = consumer;
        this.flush = flush;
    }

    void add(T item) {
        items.add(item);
        scheduleDrain();
    }

    private void scheduleDrain() {
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::drain);
            } catch (RejectedExecutionException e) {
                drain();
            }
        }
    }

    /** A failure, such as a lack of direct memory, must not stop all later batches. */
    private void drain() {
        try {
            T item;
            for (int count = 0; count < MAX_BATCH_ITEMS && (item = items.poll()) != null; count++) {
                consumer.accept(item);
            }
            flush.run();
        } finally {
            drainScheduled.set(false);
            if (!items.isEmpty()) {
                scheduleDrain();
            }
        }
    }
}
