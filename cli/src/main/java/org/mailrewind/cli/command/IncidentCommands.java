package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "incident", description = "Find faults of the filter and the spam scanner.")
final class IncidentCommands extends BaseCommand {
    @Command(
            name = "list",
            description =
                    "List changes in verdicts, scanner weights and users' moves, with the likely cause and its undo.")
    void listIncidents(
            @Option(
                            names = "--since",
                            paramLabel = "TIME",
                            description = "An RFC 3339 time or a duration ago. Default: 24h.")
                    @Nullable
                    String since,
            @Option(
                            names = "--domain",
                            paramLabel = "DOMAIN",
                            description = "Examine this domain. Default: the 100 busiest, and the sum of all.")
                    @Nullable
                    String domain)
            throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("incidents").with("since", since).with("domain", domain)),
                result -> result.path("incidents").isEmpty()
                        ? "No incident found."
                        : result.path("incidents")
                                .valueStream()
                                .map(IncidentCommands::formatIncident)
                                .collect(Collectors.joining("\n\n")));
    }

    private static String formatIncident(JsonNode incident) {
        ArrayNode rows = Json.createObject().arrayNode();
        for (JsonNode change : incident.path("changes")) {
            rows.addObject()
                    .put("time", change.path("time").asText())
                    .put("domain", change.path("domain").asText("(all)"))
                    .put(
                            "signal",
                            change.path("symbol")
                                    .asText(change.path("signal").asText().replace('_', ' ')))
                    .put("before", formatLevel(change, "before"))
                    .put("after", formatLevel(change, "after"));
        }
        return formatFields(incident, "start", "end", "cause", "command") + "\n"
                + formatTable(rows, "time", "domain", "signal", "before", "after");
    }

    private static String formatLevel(JsonNode change, String field) {
        return change.has("symbol")
                ? change.path(field).asText()
                : String.format(Locale.ROOT, "%.1f%%", 100 * change.path(field).asDouble());
    }
}
