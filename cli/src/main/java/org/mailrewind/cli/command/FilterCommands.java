package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeScript;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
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
        printResult(
                result,
                "Filter version " + version + " is active. The rewind point just before it is filter:" + version + ".");
    }

    @Command(name = "list", description = "List the filter versions with their activation times and verdict counts.")
    void listFilters() throws IOException, InterruptedException {
        printResult(getClient().get(Resource.of("filters")), result -> {
            ArrayNode filters = result.withArrayProperty("filters").deepCopy();
            for (JsonNode filter : filters) {
                ((ObjectNode) filter)
                        .put(
                                "verdicts",
                                filter.path("verdicts")
                                        .valueStream()
                                        .map(verdict -> verdict.path("folder").asText("(discard)") + " "
                                                + formatCount(
                                                        verdict.path("count").asLong()))
                                        .collect(Collectors.joining(", ")));
            }
            return formatTable(filters, "version", "active", "time", "actor", "undo_id", "verdicts");
        });
    }

    @Command(name = "show", description = "Print the script of one filter version.")
    void showFilter(@Parameters(paramLabel = "VERSION", description = "A version from `filter list`.") long version)
            throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("filters", Long.toString(version))),
                result -> escapeScript(result.path("source").asText()));
    }

    @Command(name = "test", description = "Show what a script would have done to recent deliveries. Nothing changes.")
    void testFilter(
            @Parameters(paramLabel = "FILE", description = "The Sieve script.") Path file,
            @Option(
                            names = "--since",
                            paramLabel = "POINT",
                            defaultValue = "1h",
                            description = "The first delivery to test. Default: ${DEFAULT-VALUE}.")
                    String since,
            @Option(
                            names = "--until",
                            paramLabel = "POINT",
                            description =
                                    "Where the test ends. A delivery at exactly that time is included. Default: now.")
                    @Nullable
                    String until,
            @Option(names = "--mailbox", paramLabel = "ADDRESS", description = "Test only this mailbox. Repeatable.")
                    @Nullable
                    List<String> mailboxes,
            @Option(names = "--domain", paramLabel = "DOMAIN", description = "Test only this domain. Repeatable.")
                    @Nullable
                    List<String> domains)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject().put("source", readTextFile(file)).put("since", since);
        if (until != null) {
            body.put("until", until);
        }
        if (mailboxes != null) {
            body.set("mailboxes", Json.createArray(mailboxes));
        }
        if (domains != null) {
            body.set("domains", Json.createArray(domains));
        }
        printResult(
                getClient().post(Resource.of("filters", "test"), body),
                result -> formatFields(result, "deliveries", "changed") + UndoText.formatVerdictChanges(result));
    }
}
