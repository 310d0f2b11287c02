package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Programs;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.workload.Workload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@code backup create} repeatedly during a round, and each time copies the backup as the loss of the cluster would
 * leave it. Some copies are later restored to a local cluster, whose mailboxes count as read at the recovery point.
 */
final class BackupDrill {
    private static final Logger LOG = LoggerFactory.getLogger(BackupDrill.class);
    private static final Path COPIES_DIRECTORY = Sandbox.BACKUP_DIRECTORY.resolveSibling("backup-copies");
    private static final int RESTORE_COUNT = 3;
    private static final int END_RESTORE_COUNT = 2;
    private static final int MAX_PAUSE_MILLIS = 10_000;
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(1);

    /** What is restored from a copy. */
    private enum Target {
        /** Everything, or its start time. */
        RANDOM,
        /** Its start time whenever it can. */
        START_TIME,
        /** The latest instant that its status claims. That lies seconds after the start time, where a premature claim lacks mail. */
        END_TIME
    }

    /** {@code interval} lasts from the start of {@code backup create}, at {@code startTime}, until the copy was complete. */
    private record Copy(Path directory, Instant startTime, Interval interval, Target target) {}

    /** Checks the records of {@link MailboxHistory#combineWithRestored}. */
    interface RestoreCheck {
        void checkMailboxes(List<MailboxHistory> mailboxes) throws IOException;
    }

    private final Path launcher;
    private final AdminClient admin;
    private final Random random;
    private final Report report;
    private final Path outputDirectory;
    private final List<Copy> copies = new ArrayList<>();
    private Future<?> copying = CompletableFuture.completedFuture(null);
    private volatile boolean isStopping;

    BackupDrill(Path launcher, AdminClient admin, Random random, Report report, Path outputDirectory) {
        this.launcher = launcher;
        this.admin = admin;
        this.random = random;
        this.report = report;
        this.outputDirectory = outputDirectory;
    }

    void startCopying() {
        isStopping = false;
        copying = CompletableFuture.runAsync(
                () -> {
                    while (!isStopping) {
                        Waits.waitUntil(
                                Promise.BACKUP_IS_RESTORABLE, "`backup create`", () -> copies.add(createCopy()));
                        Waits.sleep(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)));
                    }
                },
                Thread::startVirtualThread);
    }

    void stopCopying() {
        isStopping = true;
        Waits.awaitTask(copying);
    }

    /**
     * Restores some of the copies, and an instant of one of {@code commits}. It reads {@code mailboxes} in each, and
     * deletes all copies.
     */
    void checkRestores(List<MailboxHistory> mailboxes, List<Interval> commits, RestoreCheck check) throws IOException {
        report.addTotal("backups_created", copies.size());
        Optional<Copy> duringCommit = copies.isEmpty() ? Optional.empty() : findLongestCommit(commits);
        Collections.shuffle(copies, random);
        List<Copy> selected = new ArrayList<>(copies.subList(0, Math.min(RESTORE_COUNT, copies.size())));
        duringCommit.ifPresent(selected::add);
        copies.stream()
                .limit(END_RESTORE_COUNT)
                .forEach(copy ->
                        selected.add(new Copy(copy.directory(), copy.startTime(), copy.interval(), Target.END_TIME)));
        for (Copy copy : selected) {
            long violationCount = report.countViolations();
            check.checkMailboxes(restoreAndRead(copy, mailboxes));
            report.addTotal("backups_restored", 1);
            if (report.countViolations() > violationCount) {
                Programs.runProgram("cp", "-a", copy.directory(), Sandbox.BACKUP_KEY_FILE, outputDirectory);
                break;
            }
        }
        copies.clear();
        Programs.runProgram("rm", "-rf", COPIES_DIRECTORY);
    }

    /** Returns the latest copy, dated back to the middle of the longest of {@code commits} that it contains. */
    private Optional<Copy> findLongestCommit(List<Interval> commits) {
        Copy latest = copies.getLast();
        return commits.stream()
                .filter(commit -> copies.getFirst().interval().precedes(commit) && commit.precedes(latest.interval()))
                .max(Comparator.comparing(Interval::toDuration))
                .map(commit -> {
                    long middleNanos = commit.startNanos() + commit.toDuration().toNanos() / 2;
                    Instant middleTime = latest.startTime()
                            .minusNanos(latest.interval().startNanos() - middleNanos)
                            .truncatedTo(ChronoUnit.MILLIS);
                    return new Copy(
                            latest.directory(),
                            middleTime,
                            new Interval(middleNanos, latest.interval().endNanos()),
                            Target.START_TIME);
                });
    }

    private Copy createCopy() throws IOException {
        long startNanos = System.nanoTime();
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        admin.runCommand("backup", "create", "--max-wait", Waits.TIMEOUT.toSeconds() + "s");
        Path directory = COPIES_DIRECTORY.resolve("backup-" + startNanos / 1_000_000);
        // A version of a run names only objects that were written before it.
        Predicate<Path> isRun = file -> file.toString().contains("/runs/");
        linkObjects(directory, isRun);
        linkObjects(directory, isRun.negate());
        return new Copy(directory, startTime, Interval.endNow(startNanos), Target.RANDOM);
    }

    private static void linkObjects(Path directory, Predicate<Path> selection) throws IOException {
        Files.walkFileTree(Sandbox.BACKUP_DIRECTORY, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (selection.test(file)) {
                    Path link = directory.resolve(Sandbox.BACKUP_DIRECTORY.relativize(file));
                    Files.createDirectories(link.getParent());
                    try {
                        Files.createLink(link, file);
                    } catch (NoSuchFileException e) {
                        return visitFileFailed(file, e);
                    }
                }
                return FileVisitResult.CONTINUE;
            }

            // A temporary file disappears when its object is complete. An object that was replaced is linked again.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (!(failure instanceof NoSuchFileException)) {
                    throw failure;
                }
                return Files.exists(file)
                        ? visitFile(file, Files.readAttributes(file, BasicFileAttributes.class))
                        : FileVisitResult.CONTINUE;
            }
        });
    }

    private List<MailboxHistory> restoreAndRead(Copy copy, List<MailboxHistory> mailboxes) throws IOException {
        Path cluster = COPIES_DIRECTORY.resolve("cluster");
        // The restored cluster adds a backup of its own to the store, and a copy can be restored twice.
        Path store = COPIES_DIRECTORY.resolve("store");
        Programs.runProgram("cp", "-al", copy.directory(), store);
        Programs.runProgram(
                launcher,
                "cluster",
                "up",
                "--cluster",
                cluster,
                "--no-init",
                "--frontends=1",
                "--heap=1GiB",
                "--storage-nodes=" + (random.nextBoolean() ? 1 : 3),
                "--set=backup.url=file://" + store,
                "--set=backup.key_file=" + Sandbox.BACKUP_KEY_FILE);
        AdminClient restored = new AdminClient(launcher, cluster);
        try {
            Instant restoreTime = Instant.now();
            Interval recoveryPoint = restoreCopy(restored, copy);
            Waits.waitUntil(
                    Promise.BACKUP_IS_RESTORABLE,
                    "a healthy restored cluster",
                    () -> restored.requireHealthy() && !restored.listFrontends().isEmpty());
            finishUndos(restored);
            verifyResumedCommits(restored, restoreTime);
            List<MailboxHistory> contents = Workload.readMailboxes(
                    mailboxes.stream().map(MailboxHistory::address).toList(), restored.listFrontends());
            return IntStream.range(0, mailboxes.size())
                    .mapToObj(index -> mailboxes.get(index).combineWithRestored(contents.get(index), recoveryPoint))
                    .toList();
        } catch (ViolationException e) {
            report.addViolation("the restore of " + copy, e.toViolation());
            return List.of();
        } finally {
            Programs.runProgram(launcher, "cluster", "down", "--cluster", cluster);
            Programs.runProgram(
                    "cp",
                    "-a",
                    cluster.resolve("logs"),
                    outputDirectory.resolve("restored-" + copy.interval().startNanos() / 1_000_000));
            Programs.runProgram("rm", "-rf", cluster, store);
        }
    }

    /** Restores the {@link Target} of {@code copy}, and returns the period that the result must be a state of. */
    private Interval restoreCopy(AdminClient restored, Copy copy) {
        try {
            JsonNode status = new ObjectMapper().readTree(restored.runCommand("backup", "status", "--json"));
            Instant time = copy.target() == Target.END_TIME
                    ? Instant.parse(status.required("end").asText())
                    : copy.startTime();
            boolean isRestorable = isWithin(time, status)
                    && status.required("gaps").valueStream().noneMatch(gap -> isWithin(time, gap));
            boolean namesTime = isRestorable && (copy.target() != Target.RANDOM || random.nextBoolean());
            LOG.info("Restoring {} of {} from {}", namesTime ? time : "all", copy, status);
            if (!namesTime) {
                restored.runCommand("backup", "restore");
                return copy.interval();
            }
            restored.runCommand("backup", "restore", "--at", time.toString());
            long timeNanos = copy.interval().startNanos()
                    + Duration.between(copy.startTime(), time).toNanos();
            return new Interval(timeNanos - MAX_CLOCK_SKEW.toNanos(), timeNanos + MAX_CLOCK_SKEW.toNanos());
        } catch (IOException e) {
            throw new ViolationException(Promise.BACKUP_IS_RESTORABLE, e.toString());
        }
    }

    private static boolean isWithin(Instant time, JsonNode range) {
        return !time.isBefore(Instant.parse(range.required("start").asText()))
                && !time.isAfter(Instant.parse(range.required("end").asText()));
    }

    /** Runs {@code undo verify} for the undos that {@code restored} has committed since {@code restoreTime}. */
    private void verifyResumedCommits(AdminClient restored, Instant restoreTime) {
        for (JsonNode undo : restored.get("/undos").required("undos")) {
            if (undo.required("state").asText().equals("committed")
                    && Instant.parse(undo.required("finished_at").asText()).isAfter(restoreTime)) {
                LOG.info("Verifying {}, which the restored cluster has committed", undo.required("id"));
                try {
                    restored.runCommand(
                            "undo", "verify", "--id", undo.required("id").asText());
                } catch (IOException e) {
                    throw new ViolationException(Promise.BACKUP_IS_RESTORABLE, e.toString());
                }
                report.addTotal("undos_committed_after_restore", 1);
            }
        }
    }

    /** Waits for the phases that were running at the recovery point, and aborts the undos that then remain open. */
    private static void finishUndos(AdminClient restored) {
        Waits.waitUntil(Promise.UNDO_COMPLETES_OR_ABORTS, "the end of the restored cluster's undos", () -> {
            for (JsonNode id : restored.get("/undo").path("open_undos")) {
                JsonNode status = restored.get("/undo?wait_ms=1000&id=" + id.asText());
                if (!status.required("running").asBoolean()
                        && status.required("finished_at").isNull()) {
                    LOG.info("Aborting the restored {}, which is {}", id, status.required("state"));
                    restored.post("/undo/abort?id=" + id.asText(), Map.of());
                }
            }
            JsonNode openIds = restored.get("/undo").path("open_undos");
            if (!openIds.isEmpty()) {
                throw new IOException(openIds + " are open: "
                        + restored.get("/undo?id=" + openIds.get(0).asText()));
            }
            return true;
        });
    }
}
