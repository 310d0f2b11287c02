package org.mailrewind.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.report.BenchmarkResult;
import org.mailrewind.bench.report.Json;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Round;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.undo.AccessOptions;
import org.mailrewind.bench.undo.IncidentOptions;
import org.mailrewind.bench.undo.IncidentRecord;
import org.mailrewind.bench.undo.Partition;
import org.mailrewind.bench.undo.PreloadOptions;
import org.mailrewind.bench.undo.RoundOptions;
import org.mailrewind.bench.undo.TrafficOptions;
import org.mailrewind.bench.undo.UndoBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench undo}. */
@Command(
        name = "undo",
        sortOptions = false,
        description = {
            "Play a bad-filter incident, undo it under live traffic and verify every mailbox.",
            "It uses a temporary cluster. With --cluster it replaces that cluster's filter and undoes all of its mail since"
                    + " the start of the run, so name only a cluster that exists for testing."
        })
final class UndoCommand extends MeasurementCommand {
    enum Phase {
        ALL,
        LOAD,
        UNDO,
        VERIFY
    }

    @Mixin
    private IncidentOptions incident = new IncidentOptions();

    @Mixin
    private PreloadOptions preload = new PreloadOptions();

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private RoundOptions round = new RoundOptions();

    @Option(
            names = "--undos",
            paramLabel = "N",
            description = "Undos of the same window, with alternating filters (default: 1).")
    private int undoCount = 1;

    @Option(names = "--phase", description = "Run one phase: load, undo or verify. It needs --cluster and --record.")
    private Phase phase = Phase.ALL;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Keeps the incident and the expected mailboxes between phases.")
    private @Nullable Path recordFile;

    @Option(
            names = "--partition",
            paramLabel = "I/N",
            description = "Be process I, from 0, of N that load one cluster together.")
    private String partition = "0/1";

    @Mixin
    private AccessOptions accessOptions = new AccessOptions();

    @Option(
            names = "--storage-nodes",
            paramLabel = "N",
            description = "Storage nodes of the temporary cluster (default: 3).")
    private int storageNodeCount = 3;

    @Option(names = "--frontends", paramLabel = "N", description = "Front-ends of the temporary cluster (default: 2).")
    private int frontendCount = 2;

    @Option(
            names = "--storage-cores",
            paramLabel = "N",
            description = "The divisor of verbs/s per core (default: the cores of the storage nodes' machines).")
    private int storageCoreCount;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Write the raw result, with histograms, for `bench merge`.")
    private @Nullable Path outputFile;

    @Option(
            names = "--time-series",
            paramLabel = "FILE",
            description = "Sample the undo's progress, and write it with the latencies as CSV, one row per 100 ms.")
    private @Nullable Path timeSeriesFile;

    @Override
    public Integer call() throws IOException {
        checkUsage(undoCount >= 0, "--undos cannot be negative");
        checkUsage(
                phase == Phase.ALL || (recordFile != null && findCluster() != null),
                "--phase needs --cluster and --record");
        Partition parsedPartition = convertOptions(() -> {
            preload.validate(accessOptions.usesVerbApi());
            traffic.validate();
            round.validate();
            accessOptions.validate(findCluster() != null);
            return Partition.parse(partition);
        });
        checkUsage(parsedPartition.count() == 1 || findCluster() != null, "--partition needs --cluster");
        IncidentRecord record = recordFile != null && !loadsIncident()
                ? IncidentRecord.read(recordFile)
                : convertOptions(() -> UndoBenchmark.createRecord(incident.toIncident(), parsedPartition));
        return runOnCluster(
                List.of(
                        "--storage-nodes=" + storageNodeCount,
                        "--frontends=" + frontendCount,
                        "--tls=" + accessOptions.usesTls()),
                commandLine -> runOn(commandLine, record));
    }

    private boolean loadsIncident() {
        return phase == Phase.ALL || phase == Phase.LOAD;
    }

    private int runOn(CommandLineClient commandLine, IncidentRecord record) throws IOException {
        ClusterStatus status = commandLine.getStatus();
        UndoBenchmark.Access access = accessOptions.openAccess(commandLine, status);
        BenchmarkResult result;
        try (var _ = access.bulkService()) {
            result = runPhases(
                    new UndoBenchmark(access, record, getProgress()),
                    storageCoreCount > 0 ? storageCoreCount : status.countStorageCores());
        }
        if (outputFile != null) {
            Json.MAPPER.writeValue(outputFile.toFile(), result);
        }
        if (timeSeriesFile != null && result.partitions().contains(0)) {
            result.writeTimeSeries(timeSeriesFile);
        }
        printResult(result.summarize(), result.describe());
        return result.hasWrongMailboxes() ? 1 : 0;
    }

    private BenchmarkResult runPhases(UndoBenchmark benchmark, int storageCores) throws IOException {
        LoadResult load = null;
        if (loadsIncident()) {
            load = benchmark.loadIncident(preload);
            getProgress().print(load.describe());
            saveRecord(benchmark);
        }
        List<Round> rounds = new ArrayList<>();
        Verification verification = null;
        while ((phase == Phase.ALL || phase == Phase.UNDO) && rounds.size() < undoCount) {
            rounds.add(benchmark.runRound(traffic, round, storageCores, timeSeriesFile != null));
            verification = rounds.getLast().verification();
            saveRecord(benchmark);
        }
        if (phase != Phase.LOAD && verification == null) {
            verification = benchmark.verifyMailboxes();
            saveRecord(benchmark);
        }
        Partition own = benchmark.getRecord().partition();
        return new BenchmarkResult(List.of(own.index()), own.count(), load, rounds, verification);
    }

    private void saveRecord(UndoBenchmark benchmark) throws IOException {
        if (recordFile != null) {
            benchmark.getRecord().write(recordFile);
        }
    }
}
