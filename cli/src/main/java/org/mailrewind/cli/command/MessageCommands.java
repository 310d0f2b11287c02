package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "message", description = "Find mail.")
final class MessageCommands extends BaseCommand {
    @Command(
            name = "trace",
            description = "Show the verdict of matching deliveries and where they are now, newest first.")
    void traceMessages(
            @Option(names = "--message-id", paramLabel = "ID", description = "The Message-ID header.") @Nullable
                    String messageId,
            @Option(
                            names = "--sender",
                            paramLabel = "ADDRESS",
                            description = "The envelope sender or the From address, or part of a name or domain.")
                    @Nullable
                    String sender,
            @Option(
                            names = "--subject",
                            paramLabel = "TEXT",
                            description = "A part of the subject, in any letter case.")
                    @Nullable
                    String subject,
            @Option(
                            names = "--recipient",
                            paramLabel = "ADDRESS",
                            description =
                                    "Search only the mailbox that receives this address, which may be an alias or have a +tag.")
                    @Nullable
                    String recipient,
            @Option(names = "--since", paramLabel = "TIME", description = "An RFC 3339 time, or a duration ago.")
                    @Nullable
                    String since,
            @Option(names = "--until", paramLabel = "TIME", description = "An RFC 3339 time, or a duration ago.")
                    @Nullable
                    String until,
            @Option(names = "--limit", paramLabel = "N", description = "Default: 100.") @Nullable Integer limit)
            throws IOException, InterruptedException {
        Resource query = Resource.of("trace")
                .with("message_id", messageId)
                .with("sender", sender)
                .with("subject", subject)
                .with("recipient", recipient)
                .with("since", since)
                .with("until", until)
                .with("limit", limit);
        printResult(getClient().get(query), MessageCommands::formatTraces);
    }

    private static String formatTraces(JsonNode result) {
        if (result.path("messages").isEmpty()) {
            return "No retained delivery matches.";
        }
        return result.path("messages")
                        .valueStream()
                        .map(MessageCommands::formatTrace)
                        .collect(Collectors.joining("\n"))
                + (result.path("truncated").asBoolean()
                        ? "\nMore deliveries match. Narrow the search or raise --limit."
                        : "");
    }

    private static String formatVerdict(JsonNode targets) {
        return targets.isEmpty() ? "discard" : formatValue(targets);
    }

    private static String formatTrace(JsonNode trace) {
        ObjectNode view = trace.deepCopy();
        view.put(
                "verdict",
                trace.hasNonNull("user_filter")
                        ? formatVerdict(trace.path("site_verdict")) + ", then " + formatVerdict(trace.path("verdict"))
                                + " by " + formatValue(trace.path("user_filter"))
                        : formatVerdict(trace.path("verdict")));
        view.put("now_in", trace.path("folders").isEmpty() ? "no folder" : formatValue(trace.path("folders")));
        long omittedCount = trace.path("events_omitted").asLong();
        return formatFields(
                        view,
                        "time",
                        "mailbox",
                        "recipient",
                        "sender",
                        "from",
                        "subject",
                        "message_id",
                        "email_id",
                        "filter_version",
                        "verdict",
                        "now_in")
                + (trace.path("events").isEmpty()
                        ? ""
                        : formatTable(
                                        trace.path("events"),
                                        "time",
                                        "verb",
                                        "client_address",
                                        "operation_id",
                                        "description")
                                .indent(2))
                + (omittedCount == 0
                        ? ""
                        : "  Events omitted: " + omittedCount + ", the oldest fetches and flag changes first.\n");
    }
}
