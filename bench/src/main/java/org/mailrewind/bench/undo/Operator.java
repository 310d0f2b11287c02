package org.mailrewind.bench.undo;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.ScriptForm;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.report.UndoExecution;

/** The commands that an operator types during the incident. */
public record Operator(CommandLineClient commandLine, Incident incident) {
    /** Creates mailboxes, none of which may exist. */
    public void createMailboxes(List<String> addresses) throws IOException {
        long createdCount = createMissingMailboxes(addresses);
        if (createdCount != addresses.size()) {
            throw new IOException((addresses.size() - createdCount) + " mailboxes of the domain " + incident.getDomain()
                    + " already exist. Use another --seed.");
        }
    }

    long createMissingMailboxes(List<String> addresses) throws IOException {
        return commandLine
                .runWithFile(Incident.buildPasswdFile(addresses.stream()), "mailbox", "create", "--passwd-file")
                .required("created")
                .asLong();
    }

    /** Activates a filter and returns the rewind point just before it. */
    public String setFilter(Filter filter) throws IOException {
        JsonNode output = commandLine.runWithFile(filter.buildScript(incident, ScriptForm.EDITED), "filter", "set");
        return "filter:" + output.required("version").asText();
    }

    /** Runs a whole undo. With {@code samplesProgress}, it also runs {@code undo status} in a loop. */
    UndoExecution runUndo(
            String rewindPoint, String script, Duration baseline, int storageCores, boolean samplesProgress)
            throws IOException {
        SortedMap<Long, JsonNode> progress = new TreeMap<>();
        CompletableFuture<UndoExecution> execution = new CompletableFuture<>();
        Workers.runAll(samplesProgress ? 2 : 1, threadIndex -> {
            if (threadIndex == 0) {
                long startMillis = System.currentTimeMillis();
                JsonNode status =
                        commandLine.runWithFile(script, "undo", "run", "--to", rewindPoint, "--yes", "--filter");
                execution.complete(new UndoExecution(
                        baseline.toMillis(), startMillis, System.currentTimeMillis(), storageCores, status, progress));
            }
            while (!execution.isDone()) {
                JsonNode status = commandLine.run("undo", "status");
                progress.put(System.currentTimeMillis(), status);
            }
        });
        UndoExecution result = execution.join();
        if (!result.status().path("state").asText().equals("committed")) {
            throw new IOException("The undo did not commit: " + result.status());
        }
        progress.values()
                .removeIf(status -> !status.path("id").equals(result.status().path("id")));
        progress.tailMap(result.endMillis()).clear();
        progress.put(result.endMillis(), result.status());
        return result;
    }
}
