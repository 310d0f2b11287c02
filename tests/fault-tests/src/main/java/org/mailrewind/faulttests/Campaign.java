package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Checker;
import org.mailrewind.faulttests.check.Violation;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.fault.FaultInjector;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.workload.ForwardingWorkload;
import org.mailrewind.faulttests.workload.Incidents;
import org.mailrewind.faulttests.workload.MailboxSet;
import org.mailrewind.faulttests.workload.Workload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds. A round has new mailboxes, which bounds the record, and undos that rewind at most to its start. Its record is
 * checked at its end, and its mailboxes are read and checked again after the next round's faults.
 */
final class Campaign {
    private static final Logger LOG = LoggerFactory.getLogger(Campaign.class);
    private static final Duration WARMUP = Duration.ofSeconds(2);

    private record Round(MailboxSet mailboxes, Timelines timelines) {}

    private final AdminClient admin;
    private final @Nullable FaultInjector injector;
    private final @Nullable InetSocketAddress relayAddress;
    private final @Nullable BackupDrill backupDrill;
    private final List<Checker> checkers;
    private final Duration phaseDuration;
    private final Random random;
    private final Report report;
    private final Path outputDirectory;
    private final List<Frontend> frontends;
    private @Nullable Round previousRound;
    private int generation;

    Campaign(
            AdminClient admin,
            @Nullable FaultInjector injector,
            @Nullable InetSocketAddress relayAddress,
            @Nullable BackupDrill backupDrill,
            List<Checker> checkers,
            Duration phaseDuration,
            Random random,
            Report report,
            Path outputDirectory) {
        this.admin = admin;
        this.injector = injector;
        this.relayAddress = relayAddress;
        this.backupDrill = backupDrill;
        this.checkers = checkers;
        this.phaseDuration = phaseDuration;
        this.random = random;
        this.report = report;
        this.outputDirectory = outputDirectory;
        frontends = admin.listFrontends();
    }

    void runRound(List<UndoPlan> plans, int backgroundMailboxCount, int largeMailboxEmailCount) throws IOException {
        String name = "round" + UUID.randomUUID().toString().substring(0, 8);
        MailboxSet mailboxSet = MailboxSet.generate(name + ".example", backgroundMailboxCount);
        List<MailboxHistory> mailboxes = mailboxSet.listAll();
        admin.createMailboxes(mailboxes.stream().map(MailboxHistory::address).toList());
        List<Interval> forcedRecoveries = injector == null ? List.of() : injector.getForcedRecoveries();
        Round round = new Round(mailboxSet, new Timelines(++generation, new ArrayList<>(), forcedRecoveries));
        JsonNode filter = admin.post("/filters", Map.of("source", EmailKind.buildFilter(generation)));
        admin.post("/snapshots", Map.of("name", name));
        List<String> rewindPoints =
                List.of("filter:" + filter.required("version").asText(), "snapshot:" + name);
        try (Workload workload = new Workload(mailboxSet, frontends, random.nextLong());
                ForwardingWorkload forwarding =
                        relayAddress == null ? null : new ForwardingWorkload(admin, relayAddress)) {
            if (forwarding != null) {
                forwarding.startSenders(name, frontends);
            }
            Incidents incidents = new Incidents(
                    admin,
                    mailboxSet,
                    frontends,
                    injector == null ? null : Sandbox.INTRUDER_HOST,
                    new Random(random.nextLong()));
            Operator operator =
                    new Operator(admin, injector, workload, incidents, mailboxSet, phaseDuration, random, report);
            UndoRequestFactory requests = new UndoRequestFactory(admin, mailboxSet, incidents);
            workload.start(admin, largeMailboxEmailCount);
            workload.waitUntilServing();
            Waits.sleep(WARMUP);
            if (backupDrill != null) {
                backupDrill.startCopying();
            }
            for (UndoPlan plan : plans) {
                if (!report.hasViolations()) {
                    runUndo(operator, requests, plan, rewindPoints.get(random.nextInt(2)), round);
                }
                if (!report.hasViolations() && plan.ending() != UndoPlan.Ending.ABORT) {
                    workload.sampleBackgroundMailboxes();
                }
                if (!report.hasViolations() && plan.kind() != Repair.Kind.FULL) {
                    String id = round.timelines().undos().getLast().id();
                    reportViolation(name, () -> operator.verifyUndo(id, 1));
                }
            }
            if (backupDrill != null) {
                reportViolation(name, backupDrill::stopCopying);
            }
            reportViolation(name, workload::stop);
            if (forwarding != null) {
                reportViolation(name, () -> forwarding.checkForwards(frontends.getFirst(), forcedRecoveries));
            }
            // Only a stuck undo leaves the deleted mailbox unreadable.
            List<MailboxHistory> readable = mailboxes.stream()
                    .filter(mailbox -> !mailbox.equals(mailboxSet.deleted()) || !incidents.isMailboxDeleted())
                    .toList();
            reportViolation(name, () -> workload.readEverything(readable));
            mailboxes.forEach(report::countTraffic);
            checkRound(round);
            UndoHistory lastUndo = round.timelines().undos().getLast();
            if (lastUndo.commit() != null && !report.hasViolations()) {
                operator.verifyUndo(lastUndo.id(), mailboxes.size());
            }
        }
        if (backupDrill != null) {
            checkRestores(backupDrill, round);
        }
        if (previousRound != null) {
            try (Workload reader = new Workload(previousRound.mailboxes(), frontends, random.nextLong())) {
                List<MailboxHistory> previousMailboxes =
                        previousRound.mailboxes().listAll();
                reportViolation(name, () -> reader.readEverything(previousMailboxes));
            }
            checkRound(previousRound);
        }
        // From here on, only the final contents matter.
        mailboxes.forEach(mailbox -> mailbox.listings().removeIf(listing -> !listing.quiescent()));
        previousRound = round;
        LOG.info("Checked {}: {}", name, report.formatJson());
    }

    /** If the undo or the recovery gets stuck, the record is still checked, with that undo's outcome unknown. */
    private void runUndo(Operator operator, UndoRequestFactory requests, UndoPlan plan, String rewindPoint, Round round)
            throws IOException {
        long startNanos = System.nanoTime();
        Repair repair = new Repair(plan.kind());
        try {
            UndoRequest request = requests.createRequest(
                    plan.kind(), rewindPoint, ++generation, () -> operator.runIncidents(plan, generation));
            repair = request.expectedRepair();
            LOG.info(
                    "Generation {} is a {} undo to {}",
                    generation,
                    plan.kind(),
                    request.rewind().get("to"));
            UndoHistory undo = operator.runUndo(plan, request);
            round.timelines().undos().add(undo);
            report.countUndo(undo, plan);
        } catch (ViolationException e) {
            report.addViolation("an undo to " + rewindPoint, e.toViolation());
            Interval unfinished = new Interval(startNanos, Long.MAX_VALUE);
            String id = admin.get("/undo").path("id").asText();
            round.timelines()
                    .undos()
                    .add(new UndoHistory(
                            id, generation, unfinished, unfinished, false, repair, operator.getRulesVersion()));
        }
    }

    /** Runs {@code action}, after whose violation the record can still be checked. */
    private void reportViolation(String roundName, Runnable action) {
        try {
            action.run();
        } catch (ViolationException e) {
            report.addViolation(roundName, e.toViolation());
        }
    }

    private void checkRestores(BackupDrill drill, Round round) throws IOException {
        // The login to these depends on the recovery point.
        List<MailboxHistory> mailboxes = new ArrayList<>(round.mailboxes().listAll());
        mailboxes.remove(round.mailboxes().deleted());
        mailboxes.removeAll(round.mailboxes().reconfigured());
        List<Interval> commits = round.timelines().undos().stream()
                .map(UndoHistory::commit)
                .filter(Objects::nonNull)
                .toList();
        drill.checkRestores(mailboxes, commits, restored -> checkMailboxes(restored, round, Checker.CONTENTS));
    }

    private static List<Violation> checkMailbox(MailboxHistory mailbox, Round round, List<Checker> checkers) {
        List<Violation> violations = new ArrayList<>();
        Timelines timelines = round.timelines().restrictTo(mailbox.address());
        checkers.forEach(checker -> checker.check(mailbox, timelines, violations::add));
        return violations;
    }

    private void checkRound(Round round) throws IOException {
        checkMailboxes(round.mailboxes().listAll(), round, checkers);
    }

    private void checkMailboxes(List<MailboxHistory> mailboxes, Round round, List<Checker> checkers)
            throws IOException {
        List<CompletableFuture<List<Violation>>> results = mailboxes.stream()
                .map(mailbox -> CompletableFuture.supplyAsync(() -> checkMailbox(mailbox, round, checkers)))
                .toList();
        for (int index = 0; index < mailboxes.size(); index++) {
            MailboxHistory mailbox = mailboxes.get(index);
            List<Violation> violations = results.get(index).join();
            violations.forEach(violation -> report.addViolation(mailbox.address(), violation));
            if (!violations.isEmpty()) {
                File recordFile =
                        outputDirectory.resolve(mailbox.address() + ".json").toFile();
                new ObjectMapper().writeValue(recordFile, Map.of("timelines", round.timelines(), "mailbox", mailbox));
            }
        }
    }
}
