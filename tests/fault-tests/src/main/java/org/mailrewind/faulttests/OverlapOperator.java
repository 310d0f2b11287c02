package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.history.AttributeChange;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.workload.HijackedMailbox;
import org.mailrewind.faulttests.workload.OverlapWorkload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of several operators who run undos at the same time, each on its own thread. An operator repairs either the
 * verdicts of one domain or the writes of one client address, so no undo may be refused for a conflict.
 */
final class OverlapOperator {
    private static final Logger LOG = LoggerFactory.getLogger(OverlapOperator.class);
    private static final AtomicInteger LAST_NUMBER = new AtomicInteger();
    private static final int MAX_STEP_PAUSE_MILLIS = 1500;
    private static final int RECENT_COUNT = 3;

    private record Snapshot(String point, Interval interval) {}

    private record RevertibleUndo(String id, Map<String, ?> rewind, Map<String, AttributeChange> changesByAddress) {}

    private final AdminClient admin;
    private final OverlapWorkload workload;
    private final List<MailboxHistory> mailboxes;
    private final Random random;
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<RevertibleUndo> revertibleUndos = new ArrayList<>();
    private final Map<String, Long> countsByName = new HashMap<>();

    OverlapOperator(AdminClient admin, OverlapWorkload workload, List<MailboxHistory> mailboxes, Random random) {
        this.admin = admin;
        this.workload = workload;
        this.mailboxes = mailboxes;
        this.random = random;
    }

    static String buildSiteFilter(int number) {
        return "require \"imap4flags\"; addflag \"" + AttributeChange.SITE_FILTER + number + "\"; keep;";
    }

    static String buildUserScript(int number) {
        return "require [\"fileinto\", \"imap4flags\"]; addflag \"" + AttributeChange.USER_FILTER + number + "\";"
                + (number % 2 == 0 ? "" : " if header :is \"X-Kind\" \"MISFILED\" { fileinto \"Archive\"; }");
    }

    Map<String, Long> getCounts() {
        return countsByName;
    }

    /** Runs one undo of the site filter or of a user's script in {@code domain}, or reverts a recent one. */
    void repairVerdicts(String domain) {
        snapshots.add(createSnapshot());
        Snapshot since = snapshots.get(pickRecentIndex(snapshots));
        int number = LAST_NUMBER.incrementAndGet();
        MailboxHistory mailbox = mailboxes.get(random.nextInt(mailboxes.size()));
        pauseBriefly();
        int choice = random.nextInt(5);
        if (choice == 0 && !revertibleUndos.isEmpty()) {
            revertUndo();
        } else if (choice <= 2) {
            String id = prepareUndo(
                    Map.of("to", since.point(), "mailboxes", List.of(mailbox.address())),
                    Map.of("user_filter", buildUserScript(number)));
            finishUndo(id, "user_filter").values().stream()
                    .findFirst()
                    .ifPresent(commit -> workload.getChanges(mailbox)
                            .addAll(List.of(
                                    AttributeChange.createRepair(
                                            AttributeChange.USER_FILTER, number, commit, since.interval()),
                                    AttributeChange.createWrite(AttributeChange.ACTIVE_SCRIPT, number, commit, null))));
        } else {
            Map<String, ?> rewind = Map.of("to", since.point(), "domains", List.of(domain));
            String id = prepareUndo(rewind, Map.of("filter", buildSiteFilter(number)));
            replaceScript(mailbox, number);
            recordUndo(
                    id,
                    rewind,
                    finishUndo(id, "site_filter"),
                    commit -> AttributeChange.createRepair(
                            AttributeChange.SITE_FILTER, number, commit, since.interval()));
        }
    }

    /** Has an intruder at {@code host} add a keyword in some mailboxes and cancels that, or reverts a recent undo. */
    void cancelIntruder(String host) {
        if (random.nextInt(4) == 0 && !revertibleUndos.isEmpty()) {
            revertUndo();
            return;
        }
        Snapshot since = createSnapshot();
        String keyword = "intruder" + LAST_NUMBER.incrementAndGet();
        List<MailboxHistory> victims = pickMailboxes();
        List<Outcome> outcomes = victims.stream()
                .map(victim -> workload.runIntruder(victim, host, keyword, random))
                .toList();
        // A write without a reply may apply within the range of any later undo.
        for (int index = 0; index < victims.size(); index++) {
            if (outcomes.get(index) == Outcome.UNKNOWN) {
                workload.getChanges(victims.get(index))
                        .add(AttributeChange.createWrite(
                                keyword, 0, new Interval(System.nanoTime(), Long.MAX_VALUE), null));
            }
        }
        if (!outcomes.contains(Outcome.ACKNOWLEDGED)) {
            return;
        }
        Map<String, ?> rewind = random.nextBoolean()
                ? Map.of("to", since.point())
                : Map.of("to", since.point(), "mailboxes", listAddresses(victims));
        String id = prepareUndo(rewind, Map.of("cancel_clients", List.of(host)));
        Map<String, Interval> commitsByAddress = finishUndo(id, "cancellation", victims);
        for (int index = 0; index < victims.size(); index++) {
            if (outcomes.get(index) != Outcome.ACKNOWLEDGED) {
                commitsByAddress.remove(victims.get(index).address());
            }
        }
        recordUndo(id, rewind, commitsByAddress, commit -> AttributeChange.createWrite(keyword, 0, commit, null));
    }

    /** Has a hijacker store a forward in a new mailbox, and cancels that. Returns the mailbox if the undo was run. */
    Optional<HijackedMailbox> cancelHijacker(String domain) {
        String address = "user" + LAST_NUMBER.incrementAndGet() + "@" + domain;
        HijackedMailbox mailbox = new HijackedMailbox(admin, workload, address, new Random(random.nextLong()));
        Snapshot since = createSnapshot();
        if (!mailbox.storeOwnerAndHijackerScripts()) {
            return Optional.empty();
        }
        mailbox.deliverDuringUndo(() -> {
            String id = prepareUndo(
                    Map.of("to", since.point(), "mailboxes", List.of(address)),
                    Map.of("cancel_clients", List.of(Sandbox.HIJACKER_HOST)));
            commitUndo(id, Map.of(), "committed");
            verifyUndo(id);
        });
        countsByName.merge("undos_hijacker", 1L, Long::sum);
        return Optional.of(mailbox);
    }

    private void replaceScript(MailboxHistory mailbox, int number) {
        long startNanos = System.nanoTime();
        requireSuccess(admin.put(
                "/mailboxes/" + mailbox.address() + "/scripts/rules",
                Map.of("source", buildUserScript(number), "activate", true)));
        workload.getChanges(mailbox)
                .add(AttributeChange.createWrite(
                        AttributeChange.ACTIVE_SCRIPT, number, Interval.endNow(startNanos), null));
    }

    private void recordUndo(
            String id,
            Map<String, ?> rewind,
            Map<String, Interval> commitsByAddress,
            Function<Interval, AttributeChange> createChange) {
        Map<String, AttributeChange> changesByAddress = new HashMap<>();
        for (MailboxHistory mailbox : mailboxes) {
            Interval commit = commitsByAddress.get(mailbox.address());
            if (commit != null) {
                AttributeChange change = createChange.apply(commit);
                changesByAddress.put(mailbox.address(), change);
                workload.getChanges(mailbox).add(change);
            }
        }
        if (!changesByAddress.isEmpty()) {
            revertibleUndos.add(new RevertibleUndo(id, rewind, changesByAddress));
        }
    }

    private void revertUndo() {
        RevertibleUndo undo = revertibleUndos.remove(pickRecentIndex(revertibleUndos));
        String id = prepareUndo(undo.rewind(), Map.of("revert_undos", List.of(undo.id())));
        Interval commit = commitUndo(id, Map.of(), "committed");
        countsByName.merge("undos_revert", 1L, Long::sum);
        for (MailboxHistory mailbox : mailboxes) {
            AttributeChange reverted = undo.changesByAddress().get(mailbox.address());
            workload.getChanges(mailbox)
                    .replaceAll(change -> change.equals(reverted) ? change.withRevert(commit) : change);
        }
    }

    /** Rewinds, repairs and replays, and returns the undo's id. */
    private String prepareUndo(Map<String, ?> rewind, Map<String, ?> repair) {
        String id = requireSuccess(admin.post("/undo/rewind", rewind))
                .required("id")
                .asText();
        LOG.info("Undo {} has the repair {} and the rewind {}", id, repair, rewind);
        waitForState(id, "rewound");
        runStep(id, "repair", repair, "rewound");
        runStep(id, "replay", Map.of(), "replayed");
        pauseBriefly();
        return id;
    }

    private Map<String, Interval> finishUndo(String id, String kind) {
        return finishUndo(id, kind, mailboxes);
    }

    /** Aborts, or commits at once or in stages. Returns the commit of each of {@code targets} that got one. */
    private Map<String, Interval> finishUndo(String id, String kind, List<MailboxHistory> targets) {
        Map<String, Interval> commitsByAddress = new HashMap<>();
        int choice = random.nextInt(8);
        if (choice == 0) {
            runStep(id, "abort", Map.of(), "aborted");
            countsByName.merge("undos_aborted", 1L, Long::sum);
            return commitsByAddress;
        }
        countsByName.merge("undos_" + kind, 1L, Long::sum);
        if (choice <= 3 && !kind.equals("user_filter")) {
            List<String> staged = listAddresses(targets.subList(0, 1 + targets.size() / 2));
            Interval stage = commitUndo(id, Map.of("stage", Map.of("mailboxes", staged)), "staged");
            staged.forEach(address -> commitsByAddress.put(address, stage));
            countsByName.merge("undos_staged", 1L, Long::sum);
            pauseBriefly();
            if (choice == 1) {
                runStep(id, "abort", Map.of(), "committed");
                return commitsByAddress;
            }
        }
        Interval commit = commitUndo(id, Map.of(), "committed");
        targets.forEach(mailbox -> commitsByAddress.putIfAbsent(mailbox.address(), commit));
        if (random.nextInt(4) == 0) {
            verifyUndo(id);
        }
        return commitsByAddress;
    }

    private Interval commitUndo(String id, Map<String, ?> fields, String finalState) {
        Map<String, Object> body = new HashMap<>(fields);
        JsonNode status = admin.get("/undo?id=" + id);
        body.put("repair_revision", status.required("repair_revision").asLong());
        countsByName.merge(
                "commits_beside_open_undos", status.required("open_undos").size() > 1 ? 1L : 0L, Long::sum);
        return runStep(id, "commit", body, finalState);
    }

    private void verifyUndo(String id) {
        requireSuccess(admin.post("/undo/verify?id=" + id, Map.of()));
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, "the verification of " + id, () -> {
            JsonNode verification = admin.get("/undo?wait_ms=1000&id=" + id).required("verification");
            String state = verification.path("state").asText();
            if (state.equals("failed")) {
                throw new ViolationException(
                        Promise.UNDO_COMPLETES_OR_ABORTS, "undo verify of " + id + " found " + verification);
            }
            return state.equals("passed");
        });
        countsByName.merge("undos_verified", 1L, Long::sum);
    }

    private Interval runStep(String id, String step, Map<String, ?> body, String finalState) {
        long startNanos = System.nanoTime();
        requireSuccess(admin.post("/undo/" + step + "?id=" + id, body));
        waitForState(id, finalState);
        Interval interval = Interval.endNow(startNanos);
        if (!finalState.equals("rewound")) {
            LOG.info("Undo {} is {} after {}", id, finalState, interval);
        }
        return interval;
    }

    private void waitForState(String id, String state) {
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, id + " to be " + state, () -> {
            JsonNode status = admin.get("/undo?wait_ms=1000&id=" + id);
            if (status.required("running").asBoolean()
                    || !status.required("state").asText().equals(state)) {
                throw new IOException(status.toString());
            }
            return true;
        });
    }

    private Snapshot createSnapshot() {
        String name = "point-" + UUID.randomUUID();
        long startNanos = System.nanoTime();
        requireSuccess(admin.post("/snapshots", Map.of("name", name)));
        return new Snapshot("snapshot:" + name, Interval.endNow(startNanos));
    }

    private static JsonNode requireSuccess(JsonNode response) {
        if (response.has("code")) {
            throw new ViolationException(Promise.UNDO_COMPLETES_OR_ABORTS, "a request was refused: " + response);
        }
        return response;
    }

    private List<MailboxHistory> pickMailboxes() {
        List<MailboxHistory> shuffled = new ArrayList<>(mailboxes);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, 1 + random.nextInt(mailboxes.size() / 2));
    }

    private static List<String> listAddresses(List<MailboxHistory> targets) {
        return targets.stream().map(MailboxHistory::address).collect(Collectors.toList());
    }

    private int pickRecentIndex(List<?> elements) {
        return elements.size() - 1 - random.nextInt(Math.min(RECENT_COUNT, elements.size()));
    }

    private void pauseBriefly() {
        Waits.sleep(Duration.ofMillis(random.nextInt(MAX_STEP_PAUSE_MILLIS)));
    }
}
