package org.mailrewind.faulttests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.AvailabilityChecker;
import org.mailrewind.faulttests.check.Checker;
import org.mailrewind.faulttests.check.NodeLogs;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.fault.FaultInjector;
import org.mailrewind.faulttests.fault.FaultKind;
import org.mailrewind.faulttests.workload.RecordingRelay;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code tests/fault-tests/run}. It prints its counts as JSON, and exits with 1 after a violation. */
@Command(name = "tests/fault-tests/run", description = "Check Mailrewind's promises under faults.")
public final class FaultTestCommand {

    @Option(names = "--launcher", required = true, hidden = true)
    private Path launcher = Path.of("");

    @Option(
            names = "--output",
            scope = CommandLine.ScopeType.INHERIT,
            description = "The directory for node logs and the records of violations.")
    private Path outputDirectory = Path.of("target", "fault-tests");

    @Option(
            names = "--seed",
            scope = CommandLine.ScopeType.INHERIT,
            description = "The seed of the faults and the workload. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--background-mailboxes",
            scope = CommandLine.ScopeType.INHERIT,
            description =
                    "The rarely used mailboxes that each round adds to its busiest shard, and its dormant ones. Default: 600.")
    private int backgroundMailboxCount = 600;

    @Option(
            names = "--large-mailbox-emails",
            scope = CommandLine.ScopeType.INHERIT,
            description =
                    "The emails with which each round, except in `suite`, fills its large mailbox. Default: 4000.")
    private int largeMailboxEmailCount = 4000;

    @Option(names = "--help", usageHelp = true, scope = CommandLine.ScopeType.INHERIT, description = "Show this help.")
    boolean helpRequested;

    private final Report report = new Report();

    private interface Run {
        void execute() throws IOException;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultTestCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Command(name = "suite", description = "Run the fixed fault suite on a new cluster.")
    int runSuite() throws IOException {
        return reportRun(() -> {
            Campaign campaign = createSandboxCampaign(launcher, 3, false, Checker.SAFETY);
            campaign.runRound(UndoPlan.listFaultSuite(), backgroundMailboxCount, 0);
            if (!report.hasViolations()) {
                campaign.runRound(UndoPlan.listRepairSuite(), backgroundMailboxCount, 0);
            }
        });
    }

    @Command(
            name = "control",
            description = "Interrupt and delay operators' commands, and run them with a wrong clock, on a new cluster.")
    int runControlScenarios() throws IOException {
        return reportRun(() -> {
            Sandbox sandbox = new Sandbox(launcher, launcher, outputDirectory, 3, false);
            new ControlScenarios(sandbox, new AdminClient(launcher, sandbox.getClientFile()), report).runAll();
        });
    }

    @Command(
            name = "upgrade",
            description = "Upgrade a new cluster of an earlier release under load, and undo its history.")
    int runUpgrade(
            @Option(names = "--from", required = true, description = "The earlier release's bin/mailrewind.")
                    Path previousLauncher,
            @Option(
                            names = "--during",
                            defaultValue = "committing",
                            description =
                                    "The first undo's phase in which to upgrade: one of ${COMPLETION-CANDIDATES}, where IDLE follows its commit. Default: committing.")
                    UndoPlan.Phase phase)
            throws IOException {
        return reportRun(() -> createSandboxCampaign(previousLauncher, 3, false, Checker.SAFETY)
                .runRound(
                        UndoPlan.listUpgradeSuite(phase, new Random(seed)),
                        backgroundMailboxCount,
                        largeMailboxEmailCount));
    }

    @Command(name = "campaign", description = "Run random faults on a new cluster. It needs four idle cores.")
    int runCampaign(
            @Option(
                            names = "--minutes",
                            defaultValue = "10",
                            description = "When to start no further round. Default: 10.")
                    int minutes,
            @Option(names = "--storage-nodes", defaultValue = "3", description = "Default: 3.") int storageNodeCount,
            @Option(names = "--faults", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
                    @Nullable
                    List<FaultKind> kinds,
            @Option(
                            names = "--partial-commits",
                            description =
                                    "Commit in stages or, with four storage nodes or more, while some shards are stopped.")
                    boolean hasPartialCommits,
            @Option(names = "--backup", description = "Back the cluster up, and check three restores after each round.")
                    boolean hasBackup)
            throws IOException {
        List<FaultKind> enabledKinds = kinds == null ? List.of(FaultKind.values()) : kinds;
        List<Checker> checkers = new ArrayList<>(Checker.SAFETY);
        checkers.add(new AvailabilityChecker());
        Random schedule = new Random(seed);
        return reportRun(() -> repeatRounds(
                createSandboxCampaign(launcher, storageNodeCount, hasBackup, checkers),
                minutes,
                () -> UndoPlan.drawRound(enabledKinds, schedule).stream()
                        .map(plan -> hasPartialCommits ? plan.drawCommitMode(storageNodeCount > 3, schedule) : plan)
                        .toList()));
    }

    @Command(
            name = "overlap",
            description = "Run overlapping undos, users' scripts and a backup under random faults, on a new cluster.")
    int runOverlappingUndos(
            @Option(names = "--rounds", defaultValue = "3", description = "Each takes about 4 minutes. Default: 3.")
                    int roundCount,
            @Option(names = "--storage-nodes", defaultValue = "3", description = "Default: 3.") int storageNodeCount,
            @Option(names = "--faults", split = ",", description = "As for `campaign`.") @Nullable
                    List<FaultKind> kinds)
            throws IOException {
        return reportRun(() -> {
            Sandbox sandbox = new Sandbox(launcher, launcher, outputDirectory, storageNodeCount, true);
            AdminClient admin = new AdminClient(launcher, sandbox.getClientFile());
            Random random = new Random(seed);
            FaultInjector injector = createInjector(sandbox, admin, random);
            try (RecordingRelay relay = new RecordingRelay(Objects.requireNonNull(sandbox.getRelayAddress()))) {
                OverlapCampaign campaign = new OverlapCampaign(
                        admin, injector, createBackupDrill(admin), relay, random, report, outputDirectory);
                for (int number = 1; number <= roundCount && !report.hasViolations(); number++) {
                    campaign.runRound("round" + number, kinds == null ? List.of(FaultKind.values()) : kinds);
                }
            }
        });
    }

    @Command(
            name = "observe",
            description =
                    "Run the workload, undos and checks on an existing test cluster, while faults come from elsewhere. It replaces the cluster's filter and undoes all of its mail.")
    int runObserver(
            @Option(names = "--cluster", required = true, description = "A client configuration file.") Path cluster,
            @Option(
                            names = "--minutes",
                            defaultValue = "10",
                            description = "When to start no further round. Default: 10.")
                    int minutes,
            @Option(
                            names = "--pause-seconds",
                            defaultValue = "3",
                            description =
                                    "How long each replay and commit is paused, so that faults land in it. Default: 3.")
                    int pauseSeconds)
            throws IOException {
        AdminClient admin = new AdminClient(launcher, cluster);
        Random schedule = new Random(seed);
        return reportRun(() -> repeatRounds(
                new Campaign(
                        admin,
                        null,
                        null,
                        null,
                        Checker.SAFETY,
                        Duration.ofSeconds(pauseSeconds),
                        new Random(seed),
                        report,
                        outputDirectory),
                minutes,
                () -> UndoPlan.drawRound(List.of(), schedule)));
    }

    @Command(
            name = "outages",
            description = "Deliver to every shard of an existing test cluster, and print each gap in service as CSV.")
    void measureOutages(
            @Option(names = "--cluster", required = true, description = "A client configuration file.") Path cluster,
            @Option(names = "--minutes", defaultValue = "10", description = "Default: 10.") int minutes)
            throws IOException {
        new OutageProbe(new AdminClient(launcher, cluster)).measureOutages(Duration.ofMinutes(minutes));
    }

    private BackupDrill createBackupDrill(AdminClient admin) {
        return new BackupDrill(launcher, admin, new Random(seed), report, outputDirectory);
    }

    private Campaign createSandboxCampaign(
            Path initialLauncher, int storageNodeCount, boolean hasBackup, List<Checker> checkers) throws IOException {
        Sandbox sandbox = new Sandbox(initialLauncher, launcher, outputDirectory, storageNodeCount, hasBackup);
        AdminClient admin = new AdminClient(launcher, sandbox.getClientFile());
        Random random = new Random(seed);
        FaultInjector injector = createInjector(sandbox, admin, random);
        return new Campaign(
                admin,
                injector,
                sandbox.getRelayAddress(),
                hasBackup ? createBackupDrill(admin) : null,
                checkers,
                Duration.ZERO,
                random,
                report,
                outputDirectory);
    }

    /** Returns when the new cluster serves. */
    private static FaultInjector createInjector(Sandbox sandbox, AdminClient admin, Random random) {
        FaultInjector injector = new FaultInjector(sandbox, admin, new Random(random.nextLong()));
        injector.waitUntilHealthy();
        Waits.waitUntil(
                "the front-ends to register",
                () -> admin.listFrontends().size() == sandbox.getFrontends().size());
        return injector;
    }

    private void repeatRounds(Campaign campaign, int minutes, Supplier<List<UndoPlan>> plans) throws IOException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(minutes);
        do {
            campaign.runRound(plans.get(), backgroundMailboxCount, largeMailboxEmailCount);
        } while (System.nanoTime() < deadlineNanos && !report.hasViolations());
    }

    private int reportRun(Run run) throws IOException {
        Files.createDirectories(outputDirectory);
        try {
            run.execute();
        } catch (ViolationException e) {
            report.addViolation("the run with seed " + seed, e.toViolation());
        }
        NodeLogs.checkLogs(outputDirectory, violation -> report.addViolation("a node's log", violation));
        System.out.println(report.formatJson());
        return report.hasViolations() ? 1 : 0;
    }
}
