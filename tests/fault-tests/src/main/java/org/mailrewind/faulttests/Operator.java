package org.mailrewind.faulttests;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.FollowerProbe;
import org.mailrewind.faulttests.cluster.Node;
import org.mailrewind.faulttests.fault.Fault;
import org.mailrewind.faulttests.fault.FaultInjector;
import org.mailrewind.faulttests.fault.FaultTarget;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.workload.Incidents;
import org.mailrewind.faulttests.workload.MailboxSet;
import org.mailrewind.faulttests.workload.Workload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives one undo through its phases, and has each planned fault injected while the undo is in that phase. */
final class Operator {
    private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
    private static final int MAX_INJECTION_DELAY_MILLIS = 40;
    private static final int STAGE_PERCENT = 50;
    private static final List<String> SCOPE_FIELDS = List.of("domains", "mailboxes");

    /** The time in which clients read and write while only some mailboxes are committed. */
    private static final Duration PARTIAL_COMMIT_DURATION = Duration.ofSeconds(2);

    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(15);

    private final AdminClient admin;
    private final @Nullable FaultInjector injector;
    private final Workload workload;
    private final Incidents incidents;
    private final MailboxSet mailboxes;
    private final Duration phaseDuration;
    private final Random random;
    private final Report report;

    /** The mailboxes that followers accepted in the last phase. They prepare only the cutovers of their own replays. */
    private long followerMailboxCount;

    private int rulesVersion;

    /** @param phaseDuration how long each phase is held open for faults that come from outside */
    Operator(
            AdminClient admin,
            @Nullable FaultInjector injector,
            Workload workload,
            Incidents incidents,
            MailboxSet mailboxes,
            Duration phaseDuration,
            Random random,
            Report report) {
        this.admin = admin;
        this.injector = injector;
        this.workload = workload;
        this.incidents = incidents;
        this.mailboxes = mailboxes;
        this.phaseDuration = phaseDuration;
        this.random = random;
        this.report = report;
    }

    /** Does the damage that the undo cancels, if any. The plan's fault begins together with the operator's commands. */
    void runIncidents(UndoPlan plan, int generation) throws IOException {
        Fault fault = plan.ending() == UndoPlan.Ending.KILLED_COMMAND
                ? null
                : plan.faults().get(UndoPlan.Phase.IDLE);
        Node node = prepareFault(fault);
        Waits.sleep(Duration.ofSeconds(1));
        Runnable operations = () -> {};
        if (plan.kind() == Repair.Kind.FULL) {
            incidents.runClients(generation);
            operations = () -> incidents.runOperations(generation);
        }
        runDuringFault(operations, fault, node, UndoPlan.Phase.IDLE);
    }

    UndoHistory runUndo(UndoPlan plan, UndoRequest request) throws IOException {
        UndoHistory undo;
        if (plan.ending() == UndoPlan.Ending.KILLED_COMMAND) {
            undo = runKilledCommand(plan, request);
        } else if (plan.commitMode() == UndoPlan.CommitMode.WITHOUT_STOPPED_SHARDS) {
            undo = runWithoutStoppedShards(plan, request);
        } else {
            undo = runSteps(plan, request);
        }
        if (plan.kind() == Repair.Kind.REVERT) {
            incidents.markReverted();
        } else if (plan.kind() == Repair.Kind.FULL && undo.commit() != null) {
            incidents.markCancelled();
        }
        return undo;
    }

    /** Returns the version of the undo rules under which the latest replay began. */
    int getRulesVersion() {
        return rulesVersion;
    }

    private void runDuringFault(Runnable commands, @Nullable Fault fault, @Nullable Node node, UndoPlan.Phase phase)
            throws IOException {
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> task = thread.submit(commands);
            if (fault != null && node != null) {
                injectFault(fault, node, phase.getState());
            }
            Waits.awaitTask(task);
        }
    }

    /** Replays one repair, replaces it while the fault of {@code REWOUND} begins, and returns the replaced revision. */
    private long reviseRepair(UndoPlan plan, UndoRequest request, String id) throws IOException {
        long revision = setRepair(id, request.replacedRepair());
        sendStep("/undo/replay", Map.of());
        waitForState(id, "replayed");
        Fault fault = plan.faults().get(UndoPlan.Phase.REWOUND);
        runDuringFault(() -> setRepair(id, request.repair()), fault, prepareFault(fault), UndoPlan.Phase.REWOUND);
        return revision;
    }

    /** Returns the repair's revision. */
    private long setRepair(String id, Map<String, ?> repair) {
        long revision =
                sendStep("/undo/repair", repair).required("repair_revision").asLong();
        waitForState(id, "rewound");
        return revision;
    }

    private UndoHistory runSteps(UndoPlan plan, UndoRequest request) throws IOException {
        int generation = request.generation();
        long startNanos = System.nanoTime();
        Map<String, ?> rewind = new HashMap<>(request.rewind());
        if (plan.commitMode() == UndoPlan.CommitMode.ABORTED_AFTER_STAGE) {
            SCOPE_FIELDS.forEach(rewind::remove);
        }
        String id = sendStep("/undo/rewind", rewind).required("id").asText();
        waitForState(id, "rewound");
        Long replacedRevision = null;
        if (plan.revised()) {
            replacedRevision = reviseRepair(plan, request, id);
        } else {
            setRepair(id, request.repair());
            injectPlannedFault(plan, UndoPlan.Phase.REWOUND);
        }
        rulesVersion = admin.getFeatureLevel();
        runPhase(
                plan,
                UndoPlan.Phase.REPLAYING,
                () -> sendStep("/undo/replay", Map.of()),
                () -> waitForState(id, "replayed"));
        // If the level rose during the replay, that may have begun under either version.
        boolean isReplayVersionKnown = admin.getFeatureLevel() == rulesVersion;
        injectPlannedFault(plan, UndoPlan.Phase.REPLAYED);
        if (admin.getFeatureLevel() != rulesVersion) {
            if (isReplayVersionKnown
                    && !admin.post("/undo/commit", Map.of())
                            .path("error")
                            .asText()
                            .contains("undo replay")) {
                throw new ViolationException(
                        Promise.UNDO_COMPLETES_OR_ABORTS,
                        id + " did not refuse to commit a replay under rules version " + rulesVersion);
            }
            rulesVersion = admin.getFeatureLevel();
            sendStep("/undo/replay", Map.of());
            waitForState(id, "replayed");
        }
        if (replacedRevision != null
                && !admin.post("/undo/commit", Map.of("repair_revision", replacedRevision))
                        .has("code")) {
            throw new ViolationException(
                    Promise.REPLACED_REPAIR_IS_INVISIBLE,
                    id + " accepted a commit of the replaced revision " + replacedRevision);
        }
        if (plan.ending() == UndoPlan.Ending.ABORT) {
            sendStep("/undo/abort", Map.of());
            waitForState(id, "aborted");
            return new UndoHistory(
                    id, generation, Interval.endNow(startNanos), null, false, request.expectedRepair(), rulesVersion);
        }
        long revision = admin.get("/undo?id=" + id).required("repair_revision").asLong();
        Map<String, Interval> commitsByAddress = new HashMap<>();
        Interval commit = switch (plan.commitMode()) {
            case STAGED -> commitInStages(plan, id, revision, commitsByAddress);
            case ABORTED_AFTER_STAGE -> abortAfterStage(plan, request, id, revision);
            default -> runCommit(plan, id, Map.of("repair_revision", revision), "committed");
        };
        boolean faultFree = injector != null && plan.faults().isEmpty();
        return new UndoHistory(
                id,
                generation,
                Interval.endNow(startNanos),
                commit,
                faultFree,
                request.expectedRepair(),
                rulesVersion,
                commitsByAddress);
    }

    /** Sends {@code body} as a commit with the plan's fault, and returns the period until {@code finalState}. */
    private Interval runCommit(UndoPlan plan, String id, Map<String, ?> body, String finalState) throws IOException {
        AtomicLong startNanos = new AtomicLong();
        runPhase(
                plan,
                UndoPlan.Phase.COMMITTING,
                () -> {
                    startNanos.set(System.nanoTime());
                    sendStep("/undo/commit", body);
                },
                () -> waitForState(id, finalState));
        return Interval.endNow(startNanos.get());
    }

    private Interval commitStage(UndoPlan plan, String id, long revision, Map<String, ?> stage) throws IOException {
        Interval commit = runCommit(plan, id, Map.of("repair_revision", revision, "stage", stage), "staged");
        workload.sampleBackgroundMailboxes();
        Waits.sleep(PARTIAL_COMMIT_DURATION);
        return commit;
    }

    /** Returns the period of all stages, and puts each mailbox's part of it into {@code commitsByAddress}. */
    private Interval commitInStages(UndoPlan plan, String id, long revision, Map<String, Interval> commitsByAddress)
            throws IOException {
        String busiest = mailboxes.getBusiest().address();
        String domain = busiest.substring(busiest.indexOf('@') + 1);
        Interval firstStage = commitStage(plan, id, revision, Map.of("domains", List.of(domain)));
        Interval secondStage = commitStage(plan, id, revision, Map.of("percent", STAGE_PERCENT));
        sendStep("/undo/commit", Map.of("repair_revision", revision));
        waitForState(id, "committed");
        Interval laterStages = Interval.endNow(secondStage.startNanos());
        for (MailboxHistory mailbox : mailboxes.listAll()) {
            commitsByAddress.put(
                    mailbox.address(), mailbox.address().endsWith("@" + domain) ? firstStage : laterStages);
        }
        return Interval.endNow(firstStage.startNanos());
    }

    private Interval abortAfterStage(UndoPlan plan, UndoRequest request, String id, long revision) throws IOException {
        Map<String, ?> scope = new HashMap<>(request.rewind());
        scope.keySet().retainAll(SCOPE_FIELDS);
        Interval stage = commitStage(plan, id, revision, scope);
        sendStep("/undo/abort", Map.of());
        waitForState(id, "committed");
        return Interval.endNow(stage.startNanos());
    }

    /** The mailboxes of the running shards must be committed before the others return. */
    private UndoHistory runWithoutStoppedShards(UndoPlan plan, UndoRequest request) throws IOException {
        Map<String, Integer> shardsByAddress = new HashMap<>();
        for (MailboxHistory mailbox : mailboxes.interactive()) {
            shardsByAddress.put(
                    mailbox.address(),
                    admin.get("/mailboxes/" + mailbox.address())
                            .required("shard")
                            .asInt());
        }
        long startNanos = System.nanoTime();
        rulesVersion = admin.getFeatureLevel();
        Supplier<String> id = () -> admin.get("/undo").required("id").asText();
        Map<String, Object> rewind = new HashMap<>(request.rewind());
        rewind.put("allow_unavailable", true);
        List<Runnable> steps = new ArrayList<>(
                List.of(() -> sendStep("/undo/rewind", rewind), () -> waitForState(id.get(), "rewound")));
        for (Map<String, ?> repair :
                plan.revised() ? List.of(request.replacedRepair(), request.repair()) : List.of(request.repair())) {
            steps.add(() -> setRepair(id.get(), repair));
            steps.add(() -> sendStep("/undo/replay", Map.of()));
            steps.add(() -> waitForState(id.get(), "replayed"));
        }
        int stopIndex = random.nextInt(steps.size() + 1);
        steps.subList(0, stopIndex).forEach(Runnable::run);
        long commitStartNanos;
        Map<String, Interval> commitsByAddress = new HashMap<>();
        try (Closeable _ = requireNonNull(injector).stopShards()) {
            report.countFault("STOPPED_SHARDS", "TWO_NODES", "before_commit");
            steps.subList(stopIndex, steps.size()).forEach(Runnable::run);
            long revision = admin.get("/undo?id=" + id.get())
                    .required("repair_revision")
                    .asLong();
            commitStartNanos = System.nanoTime();
            sendStep("/undo/commit", Map.of("repair_revision", revision));
            Set<Integer> stoppedShards = waitForRunningShards(id.get());
            Interval commit = Interval.endNow(commitStartNanos);
            shardsByAddress.forEach((address, shard) -> {
                if (!stoppedShards.contains(shard)) {
                    commitsByAddress.put(address, commit);
                }
            });
            Waits.sleep(PARTIAL_COMMIT_DURATION);
        }
        waitForState(id.get(), "committed");
        workload.waitUntilServing();
        return new UndoHistory(
                id.get(),
                request.generation(),
                Interval.endNow(startNanos),
                Interval.endNow(commitStartNanos),
                false,
                request.expectedRepair(),
                rulesVersion,
                commitsByAddress);
    }

    /** Waits until every shard has committed or is listed as blocked, and returns the blocked ones. */
    private Set<Integer> waitForRunningShards(String id) {
        Set<Integer> blockedShards = new TreeSet<>();
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, "the commit of " + id + " on the running shards", () -> {
            JsonNode status = admin.get("/undo?id=" + id);
            blockedShards.clear();
            status.required("blocked_shards").forEach(shard -> blockedShards.add(shard.asInt()));
            if (status.required("shards_done").asInt() + blockedShards.size()
                    < status.required("shards_total").asInt()) {
                throw new IOException(((ObjectNode) status).without("repair").toString());
            }
            return true;
        });
        LOG.info("Undo {} is committed except on the shards {}", id, blockedShards);
        return blockedShards;
    }

    /** Has the cluster replay the last committed undo again and compare the result with the mailboxes. */
    void verifyUndo(String id, int minMailboxCount) {
        sendStep("/undo/verify?id=" + id, Map.of());
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, "the verification of " + id, () -> {
            JsonNode verification = admin.get("/undo?id=" + id).required("verification");
            if (verification.path("state").asText().equals("failed")) {
                throw new ViolationException(Promise.UNDO_COMPLETES_OR_ABORTS, "undo verify found " + verification);
            }
            if (verification.path("mailboxes_done").asInt() < minMailboxCount) {
                throw new IOException("fewer than " + minMailboxCount + " mailboxes are verified: " + verification);
            }
            return verification.path("state").asText().equals("passed");
        });
    }

    private UndoHistory runKilledCommand(UndoPlan plan, UndoRequest request) throws IOException {
        int generation = request.generation();
        String rewindPoint = String.valueOf(request.rewind().get("to"));
        Fault fault = plan.faults().get(UndoPlan.Phase.REPLAYING);
        Node node = prepareFault(fault);
        Path filterFile =
                Files.writeString(Files.createTempFile("repair", ".sieve"), EmailKind.buildFilter(generation));
        String previousId = admin.get("/undo").path("id").asText();
        long startNanos = System.nanoTime();
        List<String> arguments = new ArrayList<>(
                List.of("undo", "run", "--to", rewindPoint, "--filter", filterFile.toString(), "--yes"));
        incidents.listOperationsToCancel().forEach(operation -> arguments.add("--cancel-operation=" + operation));
        incidents.listClientsToCancel().forEach(host -> arguments.add("--cancel-client=" + host));
        rulesVersion = admin.getFeatureLevel();
        Process command = admin.startCommand(arguments.toArray(String[]::new));
        Waits.waitUntil(
                "the start of `undo run`",
                () -> !admin.get("/undo").path("id").asText().equals(previousId));
        command.destroyForcibly();
        Files.delete(filterFile);
        JsonNode status = admin.get("/undo");
        report.countFault("KILL_COMMAND", "COMMAND", status.required("state").asText());
        if (fault != null && node != null) {
            injectFault(fault, node, status.required("state").asText());
        }
        String id = status.required("id").asText();
        boolean committed = waitForState(id, "committed", "aborted").equals("committed");
        Interval interval = Interval.endNow(startNanos);
        return new UndoHistory(
                id, generation, interval, committed ? interval : null, false, request.expectedRepair(), rulesVersion);
    }

    /** Injects the fault of a phase that lasts until the operator's next command. */
    private void injectPlannedFault(UndoPlan plan, UndoPlan.Phase phase) throws IOException {
        Fault fault = plan.faults().get(phase);
        Node node = prepareFault(fault);
        if (fault != null && node != null) {
            injectFault(fault, node, phase.getState());
        }
    }

    /** Runs a phase that ends by itself. Its fault begins right after the start, or once a follower is working. */
    private void runPhase(UndoPlan plan, UndoPlan.Phase phase, Runnable start, Runnable awaitEnd) throws IOException {
        Fault fault = plan.faults().get(phase);
        Node node = prepareFault(fault);
        FollowerProbe probe = new FollowerProbe(admin);
        start.run();
        if (phaseDuration.isPositive()) {
            LOG.info(
                    "The undo is paused while {}",
                    admin.post("/undo/pause", Map.of()).path("state").asText("done"));
            Waits.sleep(phaseDuration);
            admin.post("/undo/resume", Map.of());
        } else if (fault != null && node != null) {
            boolean targetsFollower = fault.target() == FaultTarget.FOLLOWER;
            boolean followersMayWork = phase == UndoPlan.Phase.REPLAYING || followerMailboxCount > 0;
            String follower = followersMayWork && (targetsFollower || random.nextBoolean())
                    ? waitForFollower(probe, phase, targetsFollower)
                    : null;
            if (follower != null && targetsFollower && !fault.kind().needsPreparation()) {
                node = requireNonNull(injector).getStorageNode(follower);
            }
            Waits.sleep(Duration.ofMillis(random.nextInt(MAX_INJECTION_DELAY_MILLIS)));
            String state = admin.get("/undo").required("state").asText();
            if (follower != null && state.equals(phase.getState())) {
                report.countFollowerFault(state, follower.equals(node.getName()));
            }
            injectFault(fault, node, state);
        }
        awaitEnd.run();
        followerMailboxCount =
                probe.getNodeNames().stream().mapToLong(probe::countMailboxes).sum();
        report.countFollowerMailboxes(phase.getState(), followerMailboxCount);
    }

    /** Returns the first node to accept mailboxes from a leader, or null if none does in time. */
    private @Nullable String waitForFollower(FollowerProbe probe, UndoPlan.Phase phase, boolean targetsFollower) {
        long deadlineNanos = System.nanoTime() + FOLLOWER_TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos && canDelayFault(phase, targetsFollower)) {
            for (String name : probe.getNodeNames()) {
                if (probe.countMailboxes(name) > 0) {
                    return name;
                }
            }
        }
        return null;
    }

    /** A fault that waits beyond a commit's first third may miss it, which only a follower's fault has to risk. */
    private boolean canDelayFault(UndoPlan.Phase phase, boolean targetsFollower) {
        JsonNode status = admin.get("/undo");
        return status.required("state").asText().equals(phase.getState())
                && (targetsFollower
                        || phase != UndoPlan.Phase.COMMITTING
                        || status.path("mailboxes_done").asInt()
                                <= status.path("mailboxes_total").asInt() / 3);
    }

    private @Nullable Node prepareFault(@Nullable Fault fault) throws IOException {
        return fault == null
                ? null
                : requireNonNull(injector)
                        .prepareFault(fault, mailboxes.getBusiest().address());
    }

    private void injectFault(Fault fault, Node node, String state) throws IOException {
        LOG.info("Fault {} on {} ({}) while {}", fault.kind(), node, fault.target(), state);
        long startNanos = System.nanoTime();
        requireNonNull(injector).injectFault(fault.kind(), node, workload::waitUntilServing);
        workload.waitUntilServing();
        LOG.info("Healthy and serving after {}", Interval.endNow(startNanos));
        report.countFault(fault.kind().name(), fault.target().name(), state);
    }

    private JsonNode sendStep(String path, Map<String, ?> body) {
        JsonNode response = admin.post(path, body);
        if (response.has("code")) {
            throw new ViolationException(Promise.UNDO_COMPLETES_OR_ABORTS, path + " was refused: " + response);
        }
        return response;
    }

    /** Waits until no phase of the undo runs and it is in one of {@code states}, and returns that state. */
    private String waitForState(String id, String... states) {
        AtomicReference<String> reachedState = new AtomicReference<>();
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, id + " to be " + List.of(states), () -> {
            JsonNode status = admin.get("/undo?wait_ms=1000&id=" + id);
            reachedState.set(status.required("state").asText());
            if (status.required("running").asBoolean() || !List.of(states).contains(reachedState.get())) {
                throw new IOException(((ObjectNode) status).without("repair").toString());
            }
            return true;
        });
        LOG.info("Undo {} is {}", id, reachedState.get());
        return requireNonNull(reachedState.get());
    }
}
