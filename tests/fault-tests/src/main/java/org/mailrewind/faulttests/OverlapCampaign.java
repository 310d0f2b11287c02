package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.mailrewind.faulttests.check.AttributeChecker;
import org.mailrewind.faulttests.check.Checker;
import org.mailrewind.faulttests.check.Violation;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Node;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.fault.Fault;
import org.mailrewind.faulttests.fault.FaultInjector;
import org.mailrewind.faulttests.fault.FaultKind;
import org.mailrewind.faulttests.history.AttributeChange;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.workload.ForwardingWorkload;
import org.mailrewind.faulttests.workload.HijackedMailbox;
import org.mailrewind.faulttests.workload.OverlapWorkload;
import org.mailrewind.faulttests.workload.RecordingRelay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs rounds in which six operators run undos on new mailboxes, five on the same ones, while one fault follows another. */
final class OverlapCampaign {
    private static final Logger LOG = LoggerFactory.getLogger(OverlapCampaign.class);
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(150);
    private static final Duration CLIENT_PAUSE = Duration.ofMillis(400);
    private static final int MAX_FAULT_PAUSE_MILLIS = 3000;
    private static final int DOMAIN_COUNT = 3;
    private static final int MAILBOXES_PER_DOMAIN = 6;
    private static final int LISTINGS_PER_SESSION = 20;

    private final AdminClient admin;
    private final FaultInjector injector;
    private final BackupDrill backupDrill;
    private final RecordingRelay relay;
    private final Random random;
    private final Report report;
    private final Path outputDirectory;
    private final OverlapWorkload workload;
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean isStopping;

    OverlapCampaign(
            AdminClient admin,
            FaultInjector injector,
            BackupDrill backupDrill,
            RecordingRelay relay,
            Random random,
            Report report,
            Path outputDirectory) {
        this.admin = admin;
        this.injector = injector;
        this.backupDrill = backupDrill;
        this.relay = relay;
        this.random = random;
        this.report = report;
        this.outputDirectory = outputDirectory;
        workload = new OverlapWorkload(admin.listFrontends());
        admin.post("/filters", Map.of("source", OverlapOperator.buildSiteFilter(0)));
    }

    void runRound(String name, List<FaultKind> faultKinds) throws IOException {
        isStopping = false;
        List<MailboxHistory> mailboxes = new ArrayList<>();
        List<OverlapOperator> operators = new ArrayList<>();
        for (int index = 0; index < DOMAIN_COUNT; index++) {
            String domain = "domain" + index + "." + name + ".example";
            List<MailboxHistory> members = createMailboxes(domain);
            mailboxes.addAll(members);
            OverlapOperator operator = new OverlapOperator(admin, workload, members, new Random(random.nextLong()));
            operators.add(operator);
            repeatAction(_ -> operator.repairVerdicts(domain));
        }
        for (String host : List.of(Sandbox.INTRUDER_HOST, Sandbox.SECOND_INTRUDER_HOST)) {
            OverlapOperator operator = new OverlapOperator(admin, workload, mailboxes, new Random(random.nextLong()));
            operators.add(operator);
            repeatAction(_ -> operator.cancelIntruder(host));
        }
        List<HijackedMailbox> hijackedMailboxes = new CopyOnWriteArrayList<>();
        OverlapOperator helpdesk = new OverlapOperator(admin, workload, List.of(), new Random(random.nextLong()));
        operators.add(helpdesk);
        repeatAction(
                _ -> helpdesk.cancelHijacker("hijacked." + name + ".example").ifPresent(hijackedMailboxes::add));
        backupDrill.startCopying();
        try {
            injectFaults(faultKinds, mailboxes.getFirst().address());
        } catch (ViolationException e) {
            report.addViolation(name, e.toViolation());
        }
        isStopping = true;
        tasks.forEach(task -> reportViolation(name, () -> Waits.awaitTask(task)));
        tasks.clear();
        // An undo that did not finish has left no record of its changes.
        boolean isRecordComplete = !report.hasViolations();
        reportViolation(name, backupDrill::stopCopying);
        operators.forEach(operator -> operator.getCounts().forEach(report::addTotal));
        if (isRecordComplete) {
            mailboxes.forEach(mailbox -> workload.readEverything(mailbox, new Random(random.nextLong())));
            mailboxes.forEach(report::countTraffic);
            checkMailboxes(mailboxes, Checker.IDENTIFIERS);
            reportViolation(name, () -> ForwardingWorkload.waitForEmptyOutbox(admin));
            hijackedMailboxes.forEach(
                    mailbox -> reportViolation(name, () -> mailbox.checkCancellation(relay, report::addTotal)));
            List<Interval> commits = mailboxes.stream()
                    .flatMap(mailbox -> workload.getChanges(mailbox).stream())
                    .filter(change -> change.since() != null)
                    .map(AttributeChange::interval)
                    .toList();
            backupDrill.checkRestores(
                    mailboxes, commits, restored -> checkMailboxes(restored, List.of(Checker.IDENTITY)));
        }
        LOG.info("Checked {}: {}", name, report.formatJson());
    }

    /** Creates the mailboxes of {@code domain} with script 0, and starts their senders and owners. */
    private List<MailboxHistory> createMailboxes(String domain) {
        List<MailboxHistory> mailboxes = IntStream.range(0, MAILBOXES_PER_DOMAIN)
                .mapToObj(index -> new MailboxHistory("user" + index + "@" + domain))
                .toList();
        admin.createMailboxes(mailboxes.stream().map(MailboxHistory::address).toList());
        for (MailboxHistory mailbox : mailboxes) {
            admin.put(
                    "/mailboxes/" + mailbox.address() + "/scripts/rules",
                    Map.of("source", OverlapOperator.buildUserScript(0), "activate", true));
            repeatAction(senderRandom -> workload.deliverEmail(mailbox, senderRandom));
            repeatAction(
                    ownerRandom -> workload.runOwnerSession(mailbox, LISTINGS_PER_SESSION, CLIENT_PAUSE, ownerRandom));
        }
        return mailboxes;
    }

    private void injectFaults(List<FaultKind> kinds, String address) throws IOException {
        long deadlineNanos = System.nanoTime() + FAULT_PERIOD.toNanos();
        while (System.nanoTime() < deadlineNanos && tasks.stream().noneMatch(Future::isDone)) {
            Waits.sleep(Duration.ofMillis(random.nextInt(MAX_FAULT_PAUSE_MILLIS)));
            Fault fault = Fault.draw(kinds, random);
            Node node = injector.prepareFault(fault, address);
            LOG.info("Fault {} on {} ({})", fault.kind(), node, fault.target());
            injector.injectFault(fault.kind(), node, () -> {});
            LOG.info("Healthy");
            report.countFault(fault.kind().name(), fault.target().name(), "overlapping");
        }
    }

    private void repeatAction(Consumer<Random> action) {
        Random threadRandom = new Random(random.nextLong());
        tasks.add(CompletableFuture.runAsync(
                () -> {
                    while (!isStopping) {
                        action.accept(threadRandom);
                        Waits.sleep(Duration.ofNanos(threadRandom.nextLong(2 * CLIENT_PAUSE.toNanos())));
                    }
                },
                Thread::startVirtualThread));
    }

    private void reportViolation(String roundName, Runnable action) {
        try {
            action.run();
        } catch (ViolationException e) {
            report.addViolation(roundName, e.toViolation());
        }
    }

    private void checkMailboxes(List<MailboxHistory> mailboxes, List<Checker> checkers) throws IOException {
        Timelines timelines = new Timelines(0, List.of(), injector.getForcedRecoveries());
        for (MailboxHistory mailbox : mailboxes) {
            List<Violation> violations = new ArrayList<>();
            checkers.forEach(checker -> checker.check(mailbox, timelines, violations::add));
            new AttributeChecker(mailbox, workload.getChanges(mailbox), violations::add).checkListings();
            violations.forEach(violation -> report.addViolation(mailbox.address(), violation));
            if (!violations.isEmpty()) {
                new ObjectMapper()
                        .writeValue(
                                outputDirectory
                                        .resolve(mailbox.address() + ".json")
                                        .toFile(),
                                Map.of("changes", workload.getChanges(mailbox), "mailbox", mailbox));
            }
        }
    }
}
