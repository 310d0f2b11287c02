package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeLines;
import static org.mailrewind.cli.output.Text.escapeText;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatSeconds;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.local.ClusterDirectory;
import org.mailrewind.cli.local.ClusterOptions;
import org.mailrewind.cli.local.LocalCluster;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.Address;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import org.mailrewind.security.PasswdFile;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.Node;
import org.mailrewind.server.config.ByteSize;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "filter", description = "Manage the Sieve filter that every delivery passes through.")
final class FilterCommands extends BaseCommand {
    @Command(name = "set", description = "Validate a Sieve script and activate it on every shard.")
    void setFilter(@Parameters(paramLabel = "FILE", description = "The Sieve script.") Path file)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject().put("source", readTextFile(file));
        ObjectNode result = getClient().post(Resource.of("filters"), body);
        String version = result.path("version").asText();
        printResult(result, "Filter version " + version + " is active. The rewind point just before it is filter:" + version + ".");
    }

    @Command(name = "list", description = "List the filter versions with their activation times and verdict counts.")
    void listFilters() throws IOException, InterruptedException {
        printResult(getClient().get(Resource.of("filters")), result -> {
            ArrayNode filters = result.withArrayProperty("filters").deepCopy();
            for (JsonNode filter : filters) {
                ((ObjectNode) filter).put("verdicts", filter.path("verdicts").valueStream()
                        .map(verdict -> verdict.path("folder").asText("(discard)") + " " + formatCount(verdict.path("count").asLong()))
                        .collect(Collectors.joining(", ")));
            }
            return formatTable(filters, "version", "active", "time", "actor", "undo_id", "verdicts");
        });
    }

    @Command(name = "show", description = "Print the script of one filter version.")
    void showFilter(@Parameters(paramLabel = "VERSION", description = "A version from `filter list`.") long version)
            throws IOException, InterruptedException {
        printResult(getClient().get(Resource.of("filters", Long.toString(version))), result -> escapeLines(result.path("source").asText()));
    }

    @Command(name = "test", description = "Show what a script would have done to recent deliveries. Nothing changes.")
    void testFilter(
            @Parameters(paramLabel = "FILE", description = "The Sieve script.") Path file,
            @Option(names = "--since", paramLabel = "POINT", defaultValue = "1h", description = "The first delivery to test. Default: ${DEFAULT-VALUE}.") String since)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject().put("source", readTextFile(file)).put("since", since);
        printResult(getClient().post(Resource.of("filters", "test"), body),
                result -> formatFields(result, "deliveries", "changed") + UndoText.formatVerdictChanges(result));
    }
}
