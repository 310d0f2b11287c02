package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.Violation;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.cluster.Node;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.workload.SmtpClient;
import org.mailrewind.faulttests.workload.TestEmail;

/** Faults that strike an operator's command at a chosen moment. Each scenario covers every shard. */
final class ControlScenarios {
    /** Undo notices go to INBOX, so Junk holds exactly the delivered mail. */
    private static final String JUNK_FILTER = "require \"fileinto\"; fileinto \"Junk\";";
    /** Longer than libfaketime caches an offset, and than a time point can be widened. */
    private static final Duration SETTLING_TIME = Duration.ofMillis(2500);

    private record ApiCall(String method, String path, Map<String, ?> body) {}

    private final Sandbox sandbox;
    private final AdminClient admin;
    private final Report report;

    ControlScenarios(Sandbox sandbox, AdminClient admin, Report report) {
        this.sandbox = sandbox;
        this.admin = admin;
        this.report = report;
    }

    /** Runs every scenario. Each repairs its fault before it checks, so a violation does not stop the others. */
    void runAll() throws IOException {
        Waits.waitUntil(
                "a front-end",
                () -> admin.requireHealthy() && !admin.listFrontends().isEmpty());
        interruptOperations(true);
        interruptOperations(false);
        delayRefusedRequests();
        for (Node node : sandbox.getStorageNodes()) {
            node.sendSignal("TERM");
            node.awaitExit();
            node.startWithAdjustableClock();
            waitUntilHealthy();
        }
        for (Duration offset : List.of(Duration.ofHours(-1), Duration.ofHours(1), Duration.ofDays(31))) {
            runWithWrongClock(getOtherNode(getCoordinatorLeader()), offset);
            runWithWrongClock(getCoordinatorLeader(), offset);
        }
    }

    /**
     * Stops the coordinator's leader when a purge and mailbox deletions have reached only some shards. Its successor
     * repeats them, an undo cancels them, and only then does the old leader return.
     */
    private void interruptOperations(boolean kill) throws IOException {
        List<String> purged = createMailboxes();
        List<String> deleted = createMailboxes();
        admin.post("/filters", Map.of("source", JUNK_FILTER));
        deliverToEach(purged);
        deliverToEach(deleted);
        String snapshot = UUID.randomUUID().toString();
        admin.post("/snapshots", Map.of("name", snapshot));
        int earlierCount = listOperations().size();
        Waits.waitUntil(
                "shard leaders on every node",
                () -> admin.get("/cluster")
                        .required("nodes")
                        .valueStream()
                        .noneMatch(node -> node.path("leaders").asInt(1) == 0));

        Node leader = getCoordinatorLeader();
        Node unreachable = getOtherNode(leader);
        unreachable.dropPacketsFrom(List.of(leader));
        startAttempt(leader, snapshot, new ApiCall("POST", "/purges", Map.of("folder", "Junk", "older_than", "0s")));
        Node third = sandbox.getStorageNodes().stream()
                .filter(node -> !node.equals(leader) && !node.equals(unreachable))
                .findFirst()
                .orElseThrow();
        deleted.forEach(
                address -> startAttempt(third, snapshot, new ApiCall("DELETE", "/mailboxes/" + address, Map.of())));
        Waits.waitUntil("the operations to start", () -> listOperations().size() == earlierCount + 1 + deleted.size());
        Waits.sleep(SETTLING_TIME);
        deliverToEach(purged);
        report.countFault(
                kill ? "KILL" : "FREEZE", "COORDINATOR_LEADER", isAnyOperationRunning() ? "operation" : "idle");
        leader.sendSignal(kill ? "KILL" : "STOP");
        Waits.waitUntil("the operations to finish", () -> !isAnyOperationRunning());
        deliverToEach(purged);
        checkJunkCounts(Promise.ACKNOWLEDGED_VERB_SURVIVES, "after an interrupted purge", purged, 2);

        List<String> ids = listOperations()
                .valueStream()
                .skip(earlierCount)
                .map(operation -> operation.required("operation_id").asText())
                .toList();
        awaitUndo(admin.post("/undo/run", Map.of("to", "snapshot:" + snapshot, "cancel_operations", ids)));
        unreachable.acceptAllPackets();
        if (kill) {
            leader.awaitExit();
            leader.start();
        } else {
            leader.sendSignal("CONT");
        }
        waitUntilHealthy();
        Waits.sleep(SETTLING_TIME);
        checkJunkCounts(Promise.ACKNOWLEDGED_VERB_SURVIVES, "after a cancelled purge", purged, 3);
        checkJunkCounts(Promise.ACKNOWLEDGED_VERB_SURVIVES, "after a cancelled deletion", deleted, 1);
    }

    /** The first attempts wait in a frozen node while the second ones are refused and the causes are removed. */
    private void delayRefusedRequests() throws IOException {
        String key = UUID.randomUUID().toString();
        String mailbox = createMailboxes().getFirst();
        admin.put("/aliases/alias-" + mailbox, Map.of("mailbox", mailbox));
        // Two open undos must not give verdicts to the same deliveries.
        admin.post("/undo/rewind", Map.of("to", "1s"));
        admin.post("/undo/repair", Map.of("filter", JUNK_FILTER));
        List<ApiCall> calls = List.of(
                new ApiCall("POST", "/undo/run", Map.of("to", "1s", "filter", JUNK_FILTER)),
                new ApiCall("DELETE", "/mailboxes/new-" + mailbox, Map.of()),
                new ApiCall(
                        "POST",
                        "/mailboxes",
                        Map.of(
                                "mailboxes",
                                List.of(Map.of(
                                        "address", "alias-" + mailbox, "password", AdminClient.hashPassword(key))))));

        Node leader = getCoordinatorLeader();
        Node frozen = getOtherNode(leader);
        frozen.sendSignal("STOP");
        report.countFault("DELAYED_REQUEST", "STORAGE_NODE", "rewound");
        List<CompletableFuture<JsonNode>> delayed =
                calls.stream().map(call -> startAttempt(frozen, key, call)).toList();
        List<JsonNode> refusals =
                calls.stream().map(call -> callNode(leader, key, call)).toList();
        admin.post("/undo/abort", Map.of());
        admin.createMailboxes(List.of("new-" + mailbox));
        admin.delete("/aliases/alias-" + mailbox);
        frozen.sendSignal("CONT");
        for (int index = 0; index < calls.size(); index++) {
            JsonNode refusal = refusals.get(index);
            JsonNode late = delayed.get(index).join();
            check(
                    refusal.has("code") && late.has("code"),
                    Promise.REFUSED_WRITE_HAS_NO_EFFECT,
                    calls.get(index) + " got " + refusal + ", and its delayed attempt got " + late);
        }
        awaitUndo(admin.get("/undo"));
        waitUntilHealthy();
    }

    /** Sends a timed undo and a purge to a node with a wrong clock, and reverts the undo after the correction. */
    private void runWithWrongClock(Node node, Duration offset) throws IOException {
        String key = UUID.randomUUID().toString();
        String context = "with the clock of " + node + " off by " + offset;
        List<String> addresses = createMailboxes();
        admin.post("/filters", Map.of("source", "discard;"));
        deliverToEach(addresses);
        node.setClockOffset(offset);
        report.countFault("CLOCK_SKEW", "STORAGE_NODE", "idle");
        Waits.sleep(SETTLING_TIME);
        String point = Instant.now().minusMillis(500).toString();
        deliverToEach(addresses);

        JsonNode undo = awaitUndo(callNode(
                node,
                key,
                new ApiCall("POST", "/undo/run", Map.of("to", point, "until", "0s", "filter", JUNK_FILTER))));
        checkJunkCounts(Promise.ONE_CLOCK_CHANGES_NO_RESULT, "after a timed undo " + context, addresses, 1);
        JsonNode purge =
                callNode(node, key, new ApiCall("POST", "/purges", Map.of("folder", "Junk", "older_than", "30d")));
        check(
                purge.path("messages_removed").asInt(-1) == 0,
                Promise.ONE_CLOCK_CHANGES_NO_RESULT,
                "a purge of old mail " + context + " gave " + purge);

        node.setClockOffset(Duration.ZERO);
        Waits.sleep(SETTLING_TIME);
        Map<String, ?> revert =
                Map.of("to", point, "revert_undos", List.of(undo.path("id").asText()));
        awaitUndo(callNode(node, key + "-revert", new ApiCall("POST", "/undo/run", revert)));
        checkJunkCounts(Promise.ONE_CLOCK_CHANGES_NO_RESULT, "after reverting an undo made " + context, addresses, 0);
    }

    private List<String> createMailboxes() {
        return List.copyOf(
                admin.createMailboxPerShard(UUID.randomUUID() + ".example").values());
    }

    private void deliverToEach(List<String> addresses) {
        Frontend frontend = admin.listFrontends().getFirst();
        TestEmail email = new TestEmail(UUID.randomUUID().toString(), EmailKind.STABLE, "body\r\n");
        addresses.forEach(address -> Waits.waitUntil(
                "a delivery to " + address,
                () -> SmtpClient.send(frontend, true, address, email).outcome() == Outcome.ACKNOWLEDGED));
    }

    private CompletableFuture<JsonNode> startAttempt(Node node, String idempotencyKey, ApiCall call) {
        return admin.startAttempt(node, idempotencyKey, call.method(), call.path(), call.body());
    }

    /** Repeats a request on one node until the answer is not a 503. */
    private JsonNode callNode(Node node, String idempotencyKey, ApiCall call) {
        List<JsonNode> answers = new ArrayList<>();
        Waits.waitUntil("an answer to " + call, () -> {
            answers.add(startAttempt(node, idempotencyKey, call).join());
            return !answers.getLast().path("code").asText().equals("unavailable");
        });
        return answers.getLast();
    }

    /** Waits until no undo runs, and returns {@code response}. */
    private JsonNode awaitUndo(JsonNode response) {
        Waits.waitUntil(
                "the end of " + response,
                () -> !admin.get("/undo?wait_ms=1000").required("running").asBoolean());
        return response;
    }

    private JsonNode listOperations() {
        return admin.get("/operations").required("operations");
    }

    private boolean isAnyOperationRunning() {
        return listOperations()
                .valueStream()
                .anyMatch(operation -> operation.required("running").asBoolean());
    }

    private Node getCoordinatorLeader() {
        String name = admin.get("/cluster").required("coordinator_leader").asText();
        return sandbox.getStorageNodes().stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private Node getOtherNode(Node excluded) {
        return sandbox.getStorageNodes().reversed().stream()
                .filter(node -> !node.equals(excluded))
                .findFirst()
                .orElseThrow();
    }

    private void waitUntilHealthy() {
        Waits.waitUntil("a healthy cluster", admin::requireHealthy);
    }

    private void checkJunkCounts(Promise promise, String context, List<String> addresses, int expectedCount) {
        for (String address : addresses) {
            int count = admin.get("/mailboxes/" + address)
                    .required("folders")
                    .valueStream()
                    .filter(folder -> folder.required("name").asText().equals("Junk"))
                    .mapToInt(folder -> folder.required("message_count").asInt())
                    .sum();
            check(
                    count == expectedCount,
                    promise,
                    address + " has " + count + " messages in Junk, not " + expectedCount + ", " + context);
        }
    }

    private void check(boolean holds, Promise promise, String evidence) {
        if (!holds) {
            report.addViolation("a control scenario", new Violation(promise, evidence));
        }
    }
}
