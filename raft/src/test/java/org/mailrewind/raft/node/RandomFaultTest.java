package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.node.TestCluster.Node;

/** Writers and readers against the real adapter, under a seeded sequence of faults. */
class RandomFaultTest {
    private static final int FAULT_COUNT = Integer.getInteger("faults", 10);
    /** Large enough that segments are recycled and checkpoints written and transferred during the run. */
    private static final String PADDING = "x".repeat(200);

    @TempDir
    Path root;

    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final AtomicInteger acknowledgedSize = new AtomicInteger();
    private final Queue<String> staleReads = new ConcurrentLinkedQueue<>();
    private volatile boolean running = true;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void acknowledgedWritesSurviveAndReadsAreCurrent(long seed) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3, Duration.ofSeconds(1))) {
            try (ExecutorService clients = Executors.newCachedThreadPool()) {
                cluster.nodes.forEach(node -> clients.execute(() -> runClient(node)));
                try {
                    Random random = new Random(seed);
                    for (int i = 0; i < FAULT_COUNT; i++) {
                        injectFault(cluster, random);
                    }
                } finally {
                    running = false;
                }
            }
            cluster.append("last");
            List<String> values = cluster.waitForLeader().state.copyValues();
            cluster.waitForValues(values.toArray(String[]::new));
            Set<String> distinct = Set.copyOf(values);
            assertThat(distinct).hasSameSizeAs(values);
            assertThat(acknowledged).isNotEmpty().allMatch(distinct::contains);
            assertThat(refused).noneMatch(distinct::contains);
            assertThat(staleReads).isEmpty();
        }
    }

    private void runClient(Node node) {
        for (int sequence = 0; running; sequence++) {
            String value = node.address + "/" + sequence + PADDING;
            node.propose(value).whenComplete((size, failure) -> {
                if (failure == null) {
                    acknowledged.add(value);
                    acknowledgedSize.accumulateAndGet(size, Math::max);
                } else if (!RaftException.findIn(failure).orElseThrow().isOutcomeUnknown()) {
                    refused.add(value);
                }
            });
            int minimumSize = acknowledgedSize.get();
            Runnable read = () -> {
                int size = node.state.values.size();
                if (size < minimumSize) {
                    staleReads.add(
                            node.address + " read " + size + " values after " + minimumSize + " were acknowledged");
                }
            };
            node.group.readBarrier().thenRun(read);
            node.group.confirmLeadership().thenRun(read);
            LockSupport.parkNanos(Duration.ofMillis(3).toNanos());
        }
    }

    private void injectFault(TestCluster cluster, Random random) throws IOException, InterruptedException {
        Node leader = cluster.waitForLeader();
        Node other = cluster.listOthers(leader).get(random.nextInt(2));
        Node victim = random.nextBoolean() ? leader : other;
        switch (random.nextInt(8)) {
            case 0 -> cluster.network.isolate(victim.address);
            case 1 -> cluster.network.block(other.address, leader.address);
            case 2 -> victim.kill();
            case 3 -> victim.stop();
            case 4 -> {
                victim.kill();
                victim.wipeDisk();
            }
            case 5 -> cluster.nodes.forEach(Node::kill);
            case 6 -> victim.group.reportCorruption(new IOException("injected"));
            default -> leader.group.transferLeadership(other.address);
        }
        Thread.sleep(random.nextInt(1500));
        cluster.network.heal();
        for (Node node : cluster.nodes) {
            if (!node.isRunning()) {
                node.start();
            }
        }
        // Another disk may be lost only once every replica is current again.
        waitUntil(
                "all fences to lift",
                () -> cluster.nodes.stream()
                        .noneMatch(node -> node.group.getStatus().fenced()));
    }
}
