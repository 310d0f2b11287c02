package org.mailrewind.faulttests;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.workload.SmtpClient;
import org.mailrewind.faulttests.workload.TestEmail;

/**
 * Measures how long shards accept no writes. It starts a delivery to each shard at a fixed interval, whether or not
 * earlier ones have ended. A shard's outage is the time between two consecutive 250 replies.
 */
final class OutageProbe {
    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final long MIN_OUTAGE_MILLIS = 200;

    private final List<Frontend> frontends;
    private final Map<Integer, String> addressesByShard;
    private final Map<Integer, Long> lastAcceptedNanos = new ConcurrentHashMap<>();
    private final String domain = "probe" + UUID.randomUUID().toString().substring(0, 8) + ".example";

    OutageProbe(AdminClient admin) {
        frontends = admin.listFrontends();
        addressesByShard = admin.createMailboxPerShard(domain);
    }

    /** Prints one CSV row for each outage of each shard. */
    void measureOutages(Duration duration) {
        System.out.println("end_time,shard,outage_ms");
        Random random = new Random(0);
        long spacingNanos = INTERVAL.toNanos() / addressesByShard.size();
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count * spacingNanos < duration.toNanos(); count++) {
                LockSupport.parkNanos(startNanos + count * spacingNanos - System.nanoTime());
                int shard = count % addressesByShard.size();
                Frontend frontend = frontends.get(random.nextInt(frontends.size()));
                TestEmail email = new TestEmail("probe" + count + "." + domain, EmailKind.STABLE, "probe\r\n");
                threads.execute(() -> sendProbe(frontend, shard, email));
            }
        }
    }

    private void sendProbe(Frontend frontend, int shard, TestEmail email) {
        Attempt attempt = SmtpClient.send(frontend, true, requireNonNull(addressesByShard.get(shard)), email);
        if (attempt.outcome() == Outcome.ACKNOWLEDGED) {
            long nowNanos = System.nanoTime();
            Long previousNanos = lastAcceptedNanos.put(shard, nowNanos);
            long outageMillis = previousNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - previousNanos);
            if (outageMillis >= MIN_OUTAGE_MILLIS) {
                System.out.println(Instant.now() + "," + shard + "," + outageMillis);
            }
        }
    }
}
