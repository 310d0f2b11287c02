package org.mailrewind.bench.serve;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.incident.Incident;

/** Times CLI commands from the start of their process to its exit, with {@code --json} and the output discarded. */
final class CommandLineTimer {
    private static final String MBOX =
            "From sender@bench.example Thu Jan  1 00:00:00 2026\nSubject: Imported\n\nText\n";

    private final CommandLineClient commandLine;
    private final Sampler sampler;
    private final Path directory;
    private final String filterFile;

    /** @param directory an empty directory for the commands' files */
    CommandLineTimer(CommandLineClient commandLine, Sampler sampler, Path directory) throws IOException {
        this.commandLine = commandLine;
        this.sampler = sampler;
        this.directory = directory;
        this.filterFile = writeFile("filter.sieve", "keep;");
    }

    /** The last command deletes the mailbox. */
    void measureMailboxCommands(String address) throws IOException {
        repeat("mailbox", "list");
        repeat("mailbox", "show", address);
        repeat("mailbox", "history", address);
        repeat("mailbox", "set-quota", address, "0");
        repeat("mailbox", "purge", "--mailbox", address, "--folder", "INBOX", "--older-than", "30d");
        repeat("message", "trace", "--recipient", address);
        ProcessBuilder setPassword = commandLine
                .buildProcess("mailbox", "set-password", address)
                .redirectInput(Path.of(writeFile("password", Incident.PASSWORD)).toFile());
        sampler.repeat(() -> sampler.time("mailbox set-password", () -> commandLine.runSilently(setPassword)));
        measureUndoCommands(address);
        time(
                "mailbox",
                "export",
                address,
                "--maildir",
                directory.resolve("maildir").toString());
        time("mailbox", "delete", address);
    }

    /** The window begins with one verb, so no time should depend on the mailbox. */
    private void measureUndoCommands(String address) throws IOException {
        String point = "filter:"
                + commandLine
                        .run("filter", "set", filterFile)
                        .required("version")
                        .asText();
        time("mailbox", "import", address, "--mbox", writeFile("mbox", MBOX));
        time("undo", "run", "--to", point, "--mailbox", address, "--yes", "--filter", filterFile);
        repeat("undo", "inspect", "--mailbox", address);
        repeat("undo", "report", "--mailbox", address);
        time("undo", "verify");
        sampler.repeat(() -> {
            time("undo", "rewind", "--to", point, "--mailbox", address);
            time("undo", "pause");
            time("undo", "resume");
            time("undo", "abort");
        });
        time("undo", "rewind", "--to", point, "--mailbox", address);
        time("undo", "repair", "--filter", filterFile);
        time("undo", "replay");
        time("undo", "commit");
        repeat("undo", "status");
        repeat("undo", "list");
    }

    /** Times the commands that name no mailbox, or a new one. {@code address} must exist. */
    void measureClusterCommands(String address) throws IOException {
        repeat("cluster", "status");
        // No group lacks a leader, so this only surveys the replicas.
        repeat("cluster", "force-recover");
        String passwdFile = writeFile("passwd", Incident.buildPasswdFile(Stream.of("new-" + address)));
        time("mailbox", "create", "--passwd-file", passwdFile);
        sampler.repeat(() -> {
            time("alias", "add", "alias-" + address, address);
            time("alias", "list");
            time("alias", "remove", "alias-" + address);
        });
        repeat("filter", "set", filterFile);
        repeat("filter", "list");
        repeat("filter", "show", "1");
        repeat("filter", "test", filterFile, "--since", "1d");
        sampler.repeat(() -> time("snapshot", "create", "bench-" + System.currentTimeMillis()));
        repeat("snapshot", "list");
        repeat("operation", "list");
        repeat("audit", "list");
    }

    /** Restarts a local cluster's nodes, and replaces storage1 with a new node. */
    void measureNodeCommands() throws IOException {
        time("cluster", "stop-node", "storage1");
        time("cluster", "start-node", "storage1");
        time("cluster", "restart");
        time("cluster", "down");
        time("cluster", "up");
        time("cluster", "add-node");
        time("cluster", "drain-node", "storage1");
        time("cluster", "remove-node", "storage1");
    }

    private void repeat(String... arguments) throws IOException {
        sampler.repeat(() -> time(arguments));
    }

    private void time(String... arguments) throws IOException {
        ProcessBuilder process = commandLine.buildProcess(arguments);
        process.command().add("--json");
        sampler.time(arguments[0] + " " + arguments[1], () -> commandLine.runSilently(process));
    }

    private String writeFile(String name, CharSequence content) throws IOException {
        return Files.writeString(directory.resolve(name), content).toString();
    }
}
