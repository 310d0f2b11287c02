package org.mailrewind.raft.replication;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.mailrewind.raft.concurrent.Workers;

/**
 * Ticks while any {@link ReplicationPacer} of the process defers a follower. All of them flush on the same tick, so
 * that their entries share packets and the follower's sync.
 */
final class PacerTimer {
    private static final long TICK_MILLIS = 5;
    private static final int TICKS_PER_FLUSH = 10;

    private final ScheduledExecutorService thread = Workers.createTimerThread("raft-pacer");
    private final Set<ReplicationPacer> activePacers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean tickScheduled = new AtomicBoolean();
    private long tickCount;

    void add(ReplicationPacer pacer) {
        activePacers.add(pacer);
        scheduleTick();
    }

    void remove(ReplicationPacer pacer) {
        activePacers.remove(pacer);
    }

    private void scheduleTick() {
        if (!tickScheduled.get() && tickScheduled.compareAndSet(false, true)) {
            thread.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void tick() {
        boolean flushDue = ++tickCount % TICKS_PER_FLUSH == 0;
        try {
            activePacers.forEach(pacer -> pacer.onTick(flushDue));
        } finally {
            tickScheduled.set(false);
            if (!activePacers.isEmpty()) {
                scheduleTick();
            }
        }
    }
}
