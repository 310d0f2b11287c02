package org.mailrewind.faulttests.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Disk;
import org.mailrewind.faulttests.cluster.Node;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.cluster.SystemCallFault;
import org.mailrewind.faulttests.history.Interval;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies faults to a sandbox, one at a time. It repairs only the cause of each: recovery is the cluster's job. */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final Duration DIVERGENCE_TIME = Duration.ofMillis(1500);

    /** The time that a restarted node is given to start and to win an election that it should not. */
    private static final Duration ELECTION_TIME = Duration.ofSeconds(8);

    /** Both sides of the half of the default reserve, below which a node accepts no command. */
    private static final long MIN_LOW_DISK_BYTES = 128 << 20;

    private static final long MAX_LOW_DISK_BYTES = 480 << 20;

    private static final Duration DEMOTION_TIME = Duration.ofSeconds(13);
    private static final Duration SLOW_NODE_DETECTION_TIME = Duration.ofSeconds(5);
    private static final Duration MAX_SCRUB_REPAIR_DELAY = Duration.ofSeconds(3);
    private static final int OVERLOAD_STALL_COUNT = 12;
    private static final Duration STUTTER_PAUSE = Duration.ofMillis(50);
    private static final List<FaultKind> OVERLAPPING_KINDS = List.of(
            FaultKind.FREEZE,
            FaultKind.POWER_LOSS,
            FaultKind.ISOLATE,
            FaultKind.READ_ERRORS,
            FaultKind.HUNG_DISK,
            FaultKind.SLOW_DISK);

    private final Sandbox sandbox;
    private final AdminClient admin;
    private final Random random;
    private final List<Interval> forcedRecoveries = new ArrayList<>();

    public FaultInjector(Sandbox sandbox, AdminClient admin, Random random) {
        this.sandbox = sandbox;
        this.admin = admin;
        this.random = random;
    }

    /** Returns a live view of the runs of {@code cluster force-recover}. */
    public List<Interval> getForcedRecoveries() {
        return Collections.unmodifiableList(forcedRecoveries);
    }

    /** Chooses the node and does the slow preparations, so that {@link #injectFault} can hit a short undo phase. */
    public Node prepareFault(Fault fault, String busiestMailbox) throws IOException {
        Node node = chooseNode(fault.target(), busiestMailbox);
        switch (fault.kind()) {
            case OLD_DISK, OLD_DISK_WITH_STALE_PEER -> {
                if (!node.getDisk().hasBackup() || random.nextBoolean()) {
                    freezeAndBackUp(node);
                    Waits.sleep(DIVERGENCE_TIME);
                }
            }
            case CLOCK_SKEW, LARGE_CLOCK_SKEW -> {
                node.kill();
                node.startWithAdjustableClock();
                waitUntilHealthy();
            }
            default -> {}
        }
        return node;
    }

    /**
     * Injects the fault, keeps it for a random time, removes its cause and waits for a healthy cluster.
     *
     * @param serviceCheck runs before the cause is removed, if the fault leaves a majority that must go on serving
     */
    public void injectFault(FaultKind kind, Node node, Runnable serviceCheck) throws IOException {
        Duration duration = Duration.ofMillis(random.nextInt(8) == 0 ? 12_000 : 300 + random.nextInt(3700));
        AtomicReference<ViolationException> outage = new AtomicReference<>();
        Runnable hold = () -> {
            Waits.sleep(duration);
            if (sandbox.getStorageNodes().contains(node)) {
                try {
                    serviceCheck.run();
                } catch (ViolationException e) {
                    // The cause is still removed, so that the mailboxes can be read and checked.
                    outage.set(e);
                }
            }
        };
        List<Node> others = listOthers(sandbox.getNodes(), List.of(node));
        List<Node> peers = listOthers(sandbox.getStorageNodes(), List.of(node));
        switch (kind) {
            case KILL, POWER_LOSS -> crashNodes(List.of(node), kind == FaultKind.POWER_LOSS, hold);
            case CLUSTER_CRASH, CLUSTER_POWER_LOSS ->
                crashNodes(sandbox.getNodes(), kind == FaultKind.CLUSTER_POWER_LOSS, () -> {});
            case ROLLING_UPGRADE -> upgradeNodes();
            case RESTART -> {
                terminateNode(node);
                sandbox.startUpgraded(node);
            }
            case FREEZE -> freezeNode(node, hold);
            case SLOW_NODE -> stutterNode(node, hold);
            case ISOLATE -> holdPartition(List.of(node), others, true, hold);
            case DROP_INBOUND -> holdPartition(others, List.of(node), false, hold);
            case DROP_OUTBOUND -> holdPartition(List.of(node), others, false, hold);
            case SPLIT -> {
                List<Node> minority = List.of(node, pickNode(sandbox.getFrontends()));
                holdPartition(
                        minority,
                        listOthers(sandbox.getNodes(), minority),
                        true,
                        () -> Waits.sleep(duration.plusSeconds(2)));
            }
            case CUT_LINK -> holdPartition(List.of(node), List.of(pickNode(peers)), true, hold);
            case CUT_FRONTEND_LINKS -> holdPartition(List.of(node), sandbox.getFrontends(), true, hold);
            case DROP_LARGE_PACKETS -> holdPacketLoss(node, others, "meta length > 1400", hold);
            case DROP_OUTBOUND_CONNECTIONS -> holdPacketLoss(node, peers, "tcp dport " + Sandbox.RPC_PORT, hold);
            case OVERLOAD -> {
                for (int stall = 0; stall < OVERLOAD_STALL_COUNT; stall++) {
                    Duration pause = Duration.ofMillis(random.nextLong(300, 1200));
                    freezeNode(pickNode(sandbox.getStorageNodes()), () -> Waits.sleep(pause));
                }
            }
            case CLOCK_SKEW ->
                skewClock(node, Duration.ofSeconds((long) Math.pow(3600, random.nextDouble())), duration);
            case LARGE_CLOCK_SKEW -> skewClock(node, Duration.ofDays(30), duration);
            case EMPTY_DISK, OLD_DISK, CORRUPT_FILE -> {
                node.kill();
                damageDisk(kind, node);
                node.start();
            }
            case DAMAGED_BODIES -> {
                int fileCount = callWhileFrozen(node, () -> node.getDisk().corruptBodySegments(random));
                LOG.info("Corrupted {} body segments", fileCount);
                hold.run();
                terminateNode(node);
                node.getDisk().deleteScrubProgress();
                node.start();
                if (outage.get() == null) {
                    waitUntilRepaired(node, fileCount * Disk.CORRUPTIONS_PER_BODY_SEGMENT);
                }
            }
            case DAMAGED_REPLAY_SEGMENTS -> {
                for (Node storage : sandbox.getStorageNodes()) {
                    int fileCount =
                            callWhileFrozen(storage, () -> storage.getDisk().damageReplaySegments(random));
                    LOG.info("Damaged {} replay segments on {}", fileCount, storage);
                }
            }
            case OLD_DISK_WITH_STALE_PEER -> restoreBesideStalePeer(node, pickNode(peers));
            case FULL_DISK -> {
                node.getDisk().fillSpace();
                hold.run();
                node.getDisk().releaseSpace();
            }
            case LOW_DISK -> {
                node.getDisk().fillSpace(random.nextLong(MIN_LOW_DISK_BYTES, MAX_LOW_DISK_BYTES));
                hold.run();
                node.getDisk().releaseSpace();
            }
            case CHANGE_MEMBERSHIP -> changeMembership(List::of);
            case INTERRUPTED_MEMBERSHIP_CHANGE -> changeMembership(() -> List.of(node));
            case CLUSTER_POWER_LOSS_DURING_MOVE -> changeMembership(sandbox::getStorageNodes);
            case OLD_DISK_ACROSS_MOVE -> restoreAcrossMove(node);
            case DAMAGE_BEFORE_REPLACEMENTS -> replacePeersOfDamagedNode(node, peers, hold);
            case DAMAGED_LOG_TAIL_WITH_RESUME -> resumeWithDamagedLogTail(node, peers);
            case LOST_DISK_WITH_RESUME -> resumeWithoutLostDisk(node, peers, hold);
            case FORCED_RECOVERY -> forceRecoveryWithoutLostDisk(node, peers, hold);
            case INTERRUPTED_RECOVERY -> interruptRecovery(node);
            case FLAPPING -> flapNodes();
            case READ_ERRORS, HUNG_DISK, SLOW_DISK -> holdDiskFault(kind, node, hold);
            case DAMAGE_WITH_DEMOTION -> damageAfterDemotion(node, peers, serviceCheck);
            case POWER_LOSS_WITH_DEAD_NODE -> resumeWithoutNode(node, others, hold);
            case CONCURRENT_FAULTS -> {
                List<Node> targets = new ArrayList<>(peers);
                Collections.shuffle(targets, random);
                targets.addFirst(node);
                overlapFaults(targets.subList(0, 2 + random.nextInt(2)), duration);
            }
        }
        if (outage.get() != null) {
            throw outage.get();
        }
        waitUntilHealthy(kind == FaultKind.FULL_DISK || kind == FaultKind.CORRUPT_FILE ? List.of(node) : List.of());
    }

    /** A healthy status ignores unread damage, so without the scrub the next faults could destroy a body's last copies. */
    private void waitUntilRepaired(Node node, int corruptionCount) {
        waitUntilHealthy();
        Waits.waitUntil(
                Promise.SERVICE_RESUMES,
                "a complete scrub pass on " + node,
                Waits.TIMEOUT.plus(MAX_SCRUB_REPAIR_DELAY.multipliedBy(corruptionCount)),
                node.getDisk()::requireCompleteScrub);
    }

    /**
     * Kills, freezes or isolates one of the coordinator's hosts and one other storage node, which stops the shards
     * that have a replica on both. Closing the result removes the cause.
     */
    public Closeable stopShards() throws IOException {
        Map<Boolean, List<Node>> nodesByCoordinator = admin.get("/cluster")
                .required("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals("storage"))
                .collect(Collectors.partitioningBy(
                        node -> node.required("coordinator").asBoolean(),
                        Collectors.mapping(
                                node -> getStorageNode(node.required("name").asText()), Collectors.toList())));
        List<Node> nodes =
                nodesByCoordinator.values().stream().map(this::pickNode).toList();
        FaultKind kind =
                List.of(FaultKind.KILL, FaultKind.FREEZE, FaultKind.ISOLATE).get(random.nextInt(3));
        LOG.info("Fault {} on {}", kind, nodes);
        for (Node node : nodes) {
            switch (kind) {
                case KILL -> node.kill();
                case FREEZE -> node.sendSignal("STOP");
                default -> {
                    dropPackets(sandbox.getNodes(), List.of(node));
                    dropPackets(List.of(node), listOthers(sandbox.getNodes(), nodes));
                }
            }
        }
        return () -> {
            for (Node node : nodes) {
                if (node.isRunning()) {
                    node.sendSignal("CONT");
                } else {
                    node.start();
                }
            }
            healNetwork();
            waitUntilHealthy();
        };
    }

    public Node getStorageNode(String name) {
        return sandbox.getStorageNodes().stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public void waitUntilHealthy() {
        waitUntilHealthy(List.of());
    }

    /** A node in {@code restartable} may exit, and is started again as its systemd unit would. No other node may. */
    private void waitUntilHealthy(List<Node> restartable) {
        Waits.waitUntil("a healthy cluster", () -> {
            for (Node node : sandbox.getNodes()) {
                if (!node.isRunning()) {
                    if (!restartable.contains(node)) {
                        throw new ViolationException(Promise.SERVICE_RESUMES, node + " exited; see its log");
                    }
                    LOG.info("{} exited by itself and is started again", node);
                    node.start();
                }
            }
            for (Node frontend : sandbox.getFrontends()) {
                new Socket(frontend.getHost(), Sandbox.LMTP_PORT).close();
            }
            return admin.requireHealthy();
        });
    }

    private Node chooseNode(FaultTarget target, String busiestMailbox) {
        int shard = admin.get("/mailboxes/" + busiestMailbox).required("shard").asInt();
        JsonNode status = admin.get("/cluster");
        Set<String> leaderNames = status.required("nodes")
                .valueStream()
                .filter(node -> node.path("leader_shards").valueStream().anyMatch(led -> led.asInt() == shard))
                .map(node -> node.required("name").asText())
                .collect(Collectors.toSet());
        List<Node> candidates = sandbox.getNodes().stream()
                .filter(node -> sandbox.getFrontends().contains(node) == (target == FaultTarget.FRONTEND))
                .filter(node -> switch (target) {
                    case SHARD_LEADER -> leaderNames.contains(node.getName());
                    case FOLLOWER -> !leaderNames.contains(node.getName());
                    case COORDINATOR_LEADER ->
                        status.path("coordinator_leader").asText().equals(node.getName());
                    case FRONTEND -> true;
                })
                .toList();
        // There is no candidate during a leadership transfer.
        return pickNode(candidates.isEmpty() ? sandbox.getStorageNodes() : candidates);
    }

    private static void terminateNode(Node node) throws IOException {
        node.sendSignal("TERM");
        Waits.waitUntil("the exit of " + node + " after SIGTERM", () -> !node.isRunning());
    }

    private void upgradeNodes() throws IOException {
        for (Node node : sandbox.getNodes()) {
            if (random.nextBoolean()) {
                terminateNode(node);
            } else {
                node.kill();
            }
            sandbox.startUpgraded(node);
            waitUntilHealthy();
        }
        Waits.waitUntil(
                "the rise of the feature level",
                () -> !admin.get("/cluster").required("warnings").toString().contains("upgrade is in progress"));
    }

    private static void crashNodes(List<Node> nodes, boolean powerLoss, Runnable hold) throws IOException {
        nodes.forEach(Node::sendKillSignal);
        for (Node node : nodes) {
            node.awaitExit();
            if (powerLoss) {
                node.getDisk().dropUnsyncedWrites();
            }
        }
        hold.run();
        for (Node node : nodes) {
            node.start();
        }
    }

    private void holdPartition(List<Node> senders, List<Node> receivers, boolean bothWays, Runnable hold)
            throws IOException {
        dropPackets(senders, receivers);
        if (bothWays) {
            dropPackets(receivers, senders);
        }
        hold.run();
        healNetwork();
    }

    private void holdPacketLoss(Node sender, List<Node> receivers, String condition, Runnable hold) throws IOException {
        for (Node receiver : receivers) {
            receiver.dropPacketsFrom(List.of(sender), condition);
        }
        hold.run();
        healNetwork();
    }

    private static void dropPackets(List<Node> senders, List<Node> receivers) throws IOException {
        for (Node receiver : receivers) {
            receiver.dropPacketsFrom(senders);
        }
    }

    private void healNetwork() throws IOException {
        for (Node node : sandbox.getNodes()) {
            node.acceptAllPackets();
        }
    }

    private void skewClock(Node node, Duration magnitude, Duration duration) throws IOException {
        Duration offset = random.nextBoolean() ? magnitude : magnitude.negated();
        LOG.info("The clock of {} is off by {}", node, offset);
        node.setClockOffset(offset);
        Waits.sleep(duration.plusSeconds(2));
        node.setClockOffset(Duration.ZERO);
    }

    private void damageDisk(FaultKind kind, Node node) throws IOException {
        switch (kind) {
            case EMPTY_DISK -> node.getDisk().eraseData();
            case OLD_DISK -> node.getDisk().restoreBackup();
            default -> LOG.info("Corrupted {} on {}", node.getDisk().corruptFile(random), node);
        }
    }

    /** Plain Raft loses acknowledged writes here: the two nodes that lack them are a majority. */
    private void restoreBesideStalePeer(Node node, Node stalePeer) throws IOException {
        List<Node> currentPeers = listOthers(sandbox.getStorageNodes(), List.of(node, stalePeer));
        dropPackets(listOthers(sandbox.getStorageNodes(), List.of(stalePeer)), List.of(stalePeer));
        dropPackets(List.of(stalePeer), listOthers(sandbox.getStorageNodes(), List.of(stalePeer)));
        Waits.sleep(DIVERGENCE_TIME.multipliedBy(2));
        node.kill();
        damageDisk(random.nextBoolean() ? FaultKind.OLD_DISK : FaultKind.EMPTY_DISK, node);
        dropPackets(listOthers(sandbox.getNodes(), currentPeers), currentPeers);
        node.acceptAllPackets();
        stalePeer.acceptAllPackets();
        dropPackets(currentPeers, List.of(node, stalePeer));
        node.start();
        Waits.sleep(ELECTION_TIME);
        healNetwork();
    }

    private void holdDiskFault(FaultKind kind, Node node, Runnable hold) throws IOException {
        try (SystemCallFault _ = switch (kind) {
            case READ_ERRORS -> SystemCallFault.failReads(node, waitForDataFiles(node));
            case HUNG_DISK -> SystemCallFault.delaySyncs(node, Waits.TIMEOUT.multipliedBy(10));
            default -> SystemCallFault.delaySyncs(node, Duration.ofMillis(50 + random.nextInt(950)));
        }) {
            hold.run();
        }
    }

    private static List<Path> waitForDataFiles(Node node) {
        List<Path> files = new ArrayList<>();
        Waits.waitUntil(
                "a data file on " + node, () -> files.addAll(callWhileFrozen(node, node.getDisk()::listDataFiles)));
        return files;
    }

    private interface DiskAccess<T> {
        T call() throws IOException;
    }

    private static <T> T callWhileFrozen(Node node, DiskAccess<T> access) throws IOException {
        node.sendSignal("STOP");
        try {
            // The signal is asynchronous, and a thread first finishes its system call.
            Waits.sleep(STUTTER_PAUSE);
            return access.call();
        } finally {
            node.sendSignal("CONT");
        }
    }

    /** The damage is undone in the end, so mail is lost only if a replica has discarded the last current copy. */
    private void damageAfterDemotion(Node node, List<Node> peers, Runnable serviceCheck) throws IOException {
        Node demoted = pickNode(peers);
        Node second = pickNode(listOthers(peers, List.of(demoted)));
        demoted.kill();
        Waits.sleep(DEMOTION_TIME);
        serviceCheck.run();
        node.kill();
        second.kill();
        if (random.nextBoolean()) {
            second.getDisk().eraseData();
        }
        try (Closeable _ = node.getDisk().damageCheckpoints();
                Closeable _ = second.getDisk().damageCheckpoints()) {
            for (Node stopped : List.of(node, second, demoted)) {
                stopped.start();
            }
            waitUntilListening(node);
            Waits.sleep(ELECTION_TIME);
        }
    }

    private void resumeWithoutNode(Node dead, List<Node> others, Runnable hold) throws IOException {
        dead.sendKillSignal();
        crashNodes(others, true, () -> {});
        crashNodes(List.of(dead), true, () -> {
            Waits.waitUntil(
                    "`cluster resume` without a refusal",
                    () -> admin.post("/cluster/resume", Map.of())
                            .required("refused")
                            .isEmpty());
            hold.run();
        });
    }

    private void restoreAcrossMove(Node node) throws IOException {
        freezeAndBackUp(node);
        changeMembership(List::of);
        Waits.waitUntil(
                "the end of the moves",
                () -> admin.requireHealthy()
                        && admin.get("/cluster").required("moving_shards").asInt() == 0);
        if (sandbox.getStorageNodes().contains(node)) {
            node.kill();
            node.getDisk().restoreBackup();
            node.start();
        }
    }

    private void freezeAndBackUp(Node node) throws IOException {
        node.sendSignal("STOP");
        Waits.sleep(Duration.ofMillis(100));
        node.getDisk().createBackup();
        node.sendSignal("CONT");
        waitUntilHealthy();
    }

    private void replacePeersOfDamagedNode(Node node, List<Node> peers, Runnable hold) throws IOException {
        LOG.info(
                "Corrupted {} body segments",
                callWhileFrozen(node, () -> node.getDisk().corruptBodySegments(random)));
        hold.run();
        for (Node peer : peers.subList(0, 2)) {
            waitUntilHealthy();
            peer.kill();
            peer.getDisk().eraseData();
            peer.start();
        }
    }

    /** The command may resume only the groups that lose nothing by it, which the checks of the mailboxes show. */
    private void resumeWithDamagedLogTail(Node node, List<Node> peers) throws IOException {
        Node stale = pickNode(peers);
        Node damaged = pickNode(listOthers(peers, List.of(stale)));
        stale.kill();
        Waits.sleep(DIVERGENCE_TIME);
        sandbox.getStorageNodes().forEach(Node::sendKillSignal);
        sandbox.getStorageNodes().forEach(Node::awaitExit);
        damaged.getDisk().zeroLogTail();
        for (Node peer : peers) {
            peer.start();
        }
        Waits.sleep(ELECTION_TIME);
        JsonNode result = admin.post("/cluster/resume", Map.of());
        LOG.info(
                "`cluster resume` refused {} groups", result.required("refused").size());
        node.start();
    }

    /** Two of a group's three voters remain, so the more current one has every acknowledged write. */
    private static void crashAllAndEraseDisk(Node node, List<Node> peers) throws IOException {
        node.sendKillSignal();
        crashNodes(peers, false, node::awaitExit);
        node.getDisk().eraseData();
    }

    private void forceRecoveryWithoutLostDisk(Node node, List<Node> peers, Runnable hold) throws IOException {
        crashAllAndEraseDisk(node, peers);
        Waits.waitUntil("a plan in which only " + node + " is unreachable", () -> {
            List<JsonNode> unreachable =
                    admin.post("/cluster/force-recover", Map.of()).findValues("unreachable");
            return !unreachable.isEmpty() && unreachable.stream().allMatch(names -> names.size() == 1);
        });
        long startNanos = System.nanoTime();
        admin.runCommand("cluster", "force-recover", "--accept-data-loss");
        forcedRecoveries.add(Interval.endNow(startNanos));
        hold.run();
        node.start();
    }

    private void resumeWithoutLostDisk(Node node, List<Node> peers, Runnable hold) throws IOException {
        crashAllAndEraseDisk(node, peers);
        Waits.waitUntil(
                "every group to resume",
                () -> admin.post("/cluster/resume", Map.of())
                        .required("refused")
                        .isEmpty());
        hold.run();
        node.start();
    }

    /** Starts a fault on each of {@code nodes}, and ends them in reverse order after {@code duration}. */
    private void overlapFaults(List<Node> nodes, Duration duration) {
        if (nodes.isEmpty()) {
            Waits.sleep(duration);
            return;
        }
        Node node = nodes.getFirst();
        Runnable hold = () -> {
            Waits.sleep(Duration.ofMillis(random.nextInt(1500)));
            overlapFaults(nodes.subList(1, nodes.size()), duration);
        };
        FaultKind kind = OVERLAPPING_KINDS.get(random.nextInt(OVERLAPPING_KINDS.size()));
        LOG.info("Adding {} on {}", kind, node);
        try {
            switch (kind) {
                case FREEZE -> freezeNode(node, hold);
                case POWER_LOSS -> crashNodes(List.of(node), true, hold);
                case ISOLATE -> holdPartition(List.of(node), listOthers(sandbox.getNodes(), List.of(node)), true, hold);
                default -> holdDiskFault(kind, node, hold);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void interruptRecovery(Node node) throws IOException {
        node.kill();
        node.getDisk().eraseData();
        node.start();
        waitUntilListening(node);
        crashAfterRandomDelay(List.of(pickNode(sandbox.getStorageNodes())));
    }

    private void crashAfterRandomDelay(List<Node> nodes) throws IOException {
        Waits.sleep(Duration.ofMillis(random.nextInt(2000)));
        crashNodes(nodes, true, () -> {});
    }

    private void flapNodes() throws IOException {
        for (int count = 0; count < 10; count++) {
            Node node = pickNode(sandbox.getStorageNodes());
            List<Node> peers = listOthers(sandbox.getStorageNodes(), List.of(node));
            Duration duration = Duration.ofMillis(500 + random.nextInt(1000));
            Runnable hold = () -> Waits.sleep(duration);
            switch (random.nextInt(3)) {
                case 0 -> freezeNode(node, hold);
                case 1 -> holdPartition(peers, List.of(node), false, hold);
                default -> holdPartition(List.of(node), peers, random.nextBoolean(), hold);
            }
        }
    }

    private static void freezeNode(Node node, Runnable hold) throws IOException {
        node.sendSignal("STOP");
        hold.run();
        node.sendSignal("CONT");
    }

    private static void stutterNode(Node node, Runnable hold) throws IOException {
        CompletableFuture<Void> held = CompletableFuture.runAsync(
                () -> {
                    Waits.sleep(SLOW_NODE_DETECTION_TIME);
                    hold.run();
                },
                Thread::startVirtualThread);
        while (!held.isDone()) {
            freezeNode(node, () -> Waits.sleep(STUTTER_PAUSE));
            Waits.sleep(STUTTER_PAUSE.multipliedBy(2));
        }
        held.join();
    }

    private static void waitUntilListening(Node node) {
        Waits.waitUntil("the start of " + node, () -> {
            new Socket(node.getHost(), Sandbox.RPC_PORT).close();
            return true;
        });
    }

    private void changeMembership(Supplier<List<Node>> crashingNodes) throws IOException {
        List<Node> nodes = sandbox.getStorageNodes();
        if (nodes.size() == sandbox.getInitialNodeCount()) {
            Node node = sandbox.startStorageNode();
            LOG.info("Adding {}", node);
            waitUntilListening(node);
            admin.runCommand(
                    "cluster", "add-node", node.getName(), "--address", node.getHost() + ":" + Sandbox.RPC_PORT);
            crashAfterRandomDelay(crashingNodes.get());
            return;
        }
        // The first two stay, because the configuration files name only the initial nodes.
        Node node = pickNode(nodes.subList(2, nodes.size()));
        LOG.info("Draining {}", node);
        admin.runCommand("cluster", "drain-node", node.getName(), "--no-wait");
        crashAfterRandomDelay(crashingNodes.get());
        Waits.waitUntil(
                "the drain of " + node,
                () -> admin.get("/cluster")
                        .required("nodes")
                        .valueStream()
                        .anyMatch(status -> status.path("name").asText().equals(node.getName())
                                && status.path("membership").asText().equals("drained")));
        admin.runCommand("cluster", "remove-node", node.getName());
        sandbox.discardStorageNode(node);
    }

    private Node pickNode(List<Node> nodes) {
        return nodes.get(random.nextInt(nodes.size()));
    }

    private static List<Node> listOthers(List<Node> nodes, List<Node> excluded) {
        return nodes.stream().filter(node -> !excluded.contains(node)).toList();
    }
}
