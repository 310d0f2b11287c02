package org.mailrewind.raft.benchmark;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;

/** One process of {@link RaftBenchmark}. It takes commands on standard input and reports on standard output. */
final class BenchmarkNode {
    static final int PROCESS_COUNT = 3;
    static final int GROUP_COUNT = Integer.getInteger("groups", 24);

    private final List<RaftGroup<Void, Void>> groups = new ArrayList<>();

    private BenchmarkNode() {}

    /** Arguments: data directory, first port, node number. */
    public static void main(String[] arguments) throws Exception {
        int firstPort = Integer.parseInt(arguments[1]);
        List<NodeAddress> nodes = IntStream.range(0, PROCESS_COUNT)
                .mapToObj(number ->
                        new NodeAddress(InetAddress.getLoopbackAddress().getHostAddress(), firstPort + number))
                .toList();
        NodeAddress self = nodes.get(Integer.parseInt(arguments[2]));
        MeterRegistry registry = new SimpleMeterRegistry();
        NettyTransport transport = new NettyTransport(new byte[] {1}, null, 1, registry);
        RpcServer server = transport.listen(new InetSocketAddress(self.host(), self.port()), self);
        RaftNode raft =
                JRaftNode.open(RaftSettings.defaults(Path.of(arguments[0])), server, transport.getClient(), registry);
        BenchmarkNode node = new BenchmarkNode();
        for (int number = 0; number < GROUP_COUNT; number++) {
            List<NodeAddress> voters = new ArrayList<>(nodes);
            Collections.rotate(voters, number);
            node.groups.add(raft.startGroup("group" + number, voters, new EmptyStateMachine(number)));
        }
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = input.readLine()) != null; ) {
            System.out.println("reply " + node.execute(List.of(line.split(" ", -1))));
        }
        Runtime.getRuntime().halt(0);
    }

    private String execute(List<String> command) {
        return switch (command.getFirst()) {
            case "count-fenced" ->
                Long.toString(groups.stream()
                        .filter(group -> group.getStatus().fenced())
                        .count());
            case "count-leaders" ->
                Long.toString(groups.stream().filter(RaftGroup::isLeader).count());
            case "load" ->
                runLoad(
                        Integer.parseInt(command.get(1)),
                        Integer.parseInt(command.get(2)),
                        Integer.parseInt(command.get(3)));
            default -> throw new IllegalArgumentException("unknown command " + command);
        };
    }

    /** Open loop on the groups led here; size 0 means read barriers. Returns failures, p50 and p99 in microseconds. */
    private String runLoad(int operationsPerSecond, int commandBytes, int seconds) {
        List<RaftGroup<Void, Void>> led =
                groups.stream().filter(RaftGroup::isLeader).toList();
        if (led.isEmpty()) {
            return "invalid run: this node leads no group";
        }
        ByteString command = ByteString.copyFrom(new byte[commandBytes]);
        long[] latencies = new long[operationsPerSecond * seconds];
        CountDownLatch remaining = new CountDownLatch(latencies.length);
        AtomicInteger failureCount = new AtomicInteger();
        long startNanos = System.nanoTime();
        for (int i = 0; i < latencies.length; i++) {
            int operation = i;
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(i) / operationsPerSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            RaftGroup<Void, Void> group = led.get(ThreadLocalRandom.current().nextInt(led.size()));
            (commandBytes == 0 ? group.readBarrier() : group.propose(command, null)).whenComplete((_, failure) -> {
                latencies[operation] = (System.nanoTime() - dueNanos) / 1000;
                failureCount.addAndGet(failure == null ? 0 : 1);
                remaining.countDown();
            });
        }
        while (remaining.getCount() > 0) {
            LockSupport.parkNanos(1_000_000);
        }
        Arrays.sort(latencies);
        return failureCount + "/" + latencies[latencies.length / 2] + "/" + latencies[latencies.length / 100 * 99];
    }

    private static final class EmptyStateMachine implements StateMachine<Void, Void> {
        private final int number;

        EmptyStateMachine(int number) {
            this.number = number;
        }

        @Override
        public long getAppliedIndex() {
            return 0;
        }

        @Override
        public Void apply(long index, ByteString command, Void attachment) {
            return null;
        }

        /** By now the leader has committed an entry of its term. */
        @Override
        public void onLeaderStart(long term) {
            System.out.println("leads " + number);
        }

        @Override
        public CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException {
            Files.createDirectory(directory);
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void installCheckpoint(Path directory) {}

        @Override
        public void reset() {}
    }
}
