package org.mailrewind.cli.command;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.local.ClusterDirectory;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.cli.output.Table;
import org.mailrewind.cli.output.Text;
import org.mailrewind.server.config.ClientConfiguration;
import org.mailrewind.server.config.ConfigurationReader;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** What commands share: the cluster that {@code --cluster} selects, and output that respects {@code --json}. */
abstract class BaseCommand {
    /** A listing that takes longer prints its rows as they arrive, although later ones may need wider columns. */
    private static final Duration MAX_ALIGNMENT_DELAY = Duration.ofSeconds(1);

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    private @Nullable AdminClient client;

    final RootCommand getRoot() {
        return (RootCommand) spec.root().userObject();
    }

    final AdminClient getClient() throws IOException {
        if (client == null) {
            client = new AdminClient(readClientConfiguration(), getRoot().retryTimeout);
            client.refuseOldClusters();
        }
        return client;
    }

    final ClientConfiguration readClientConfiguration() throws IOException {
        Path path = getRoot().getClusterPath();
        Path file = Files.isDirectory(path) ? new ClusterDirectory(path).getClientFile() : path;
        if (!Files.exists(file)) {
            throw new IOException("there is no cluster at " + path
                    + ". Create one with `mailrewind cluster up`, or select one with --cluster PATH.");
        }
        return ConfigurationReader.readFile(file, ClientConfiguration.class);
    }

    final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    /** Prints {@code result} as JSON, or as the text that {@code formatter} returns. */
    final void printResult(JsonNode result, Function<JsonNode, String> formatter) {
        spec.commandLine()
                .getOut()
                .println(getRoot().json ? result : formatter.apply(result).stripTrailing());
    }

    /** Prints {@code result} as JSON, or the one line {@code message}. */
    final void printResult(JsonNode result, String message) {
        printResult(result, _ -> Text.escapeText(message));
    }

    /** Prints the array {@code field} of a paged listing, as JSON or as a table of {@code columns}, in constant memory. */
    final void printPages(Resource resource, String field, String... columns) throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        if (getRoot().json) {
            printJsonPages(resource, field, output);
        } else {
            try (Table table = new Table(columns);
                    ProgressBar progress = new ProgressBar(getErrorOutput())) {
                long startNanos = System.nanoTime();
                getClient()
                        .readPages(
                                resource,
                                field,
                                rows -> {
                                    table.addRows(rows);
                                    if (System.nanoTime() - startNanos > MAX_ALIGNMENT_DELAY.toNanos()) {
                                        progress.eraseLine();
                                        table.flushRows(output);
                                    }
                                },
                                fraction -> progress.update("listing", fraction, ""));
                progress.eraseLine();
                table.printRows(output);
            }
        }
    }

    /** The pages wait in a temporary file, because after a failure the output must be the error object alone. */
    private void printJsonPages(Resource resource, String field, PrintWriter output)
            throws IOException, InterruptedException {
        Path file = Files.createTempFile("mailrewind-", ".json");
        file.toFile().deleteOnExit();
        try (JsonGenerator json = Json.createGenerator(Files.newBufferedWriter(file));
                ProgressBar progress = new ProgressBar(getErrorOutput())) {
            json.writeStartObject();
            json.writeArrayFieldStart(field);
            getClient()
                    .readPages(
                            resource,
                            field,
                            items -> {
                                for (JsonNode item : items) {
                                    json.writeTree(item);
                                }
                            },
                            fraction -> progress.update("listing", fraction, ""));
            json.writeEndArray();
            json.writeEndObject();
        }
        try (Reader spooled = Files.newBufferedReader(file)) {
            spooled.transferTo(output);
        }
        output.println();
    }

    final ParameterException createUsageError(String message) {
        ParseResult parsed = spec.root().commandLine().getParseResult();
        return new ParameterException(parsed.asCommandLineList().getLast(), message);
    }

    /** Reads a UTF-8 file without its byte order mark. */
    static String readTextFile(Path file) throws IOException {
        try {
            return Files.readString(requireFile(file)).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8 text; save it with the UTF-8 encoding", e);
        }
    }

    static Path requireFile(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IOException(file + " is a directory; name a file");
        }
        return file;
    }
}
