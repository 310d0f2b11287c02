package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatTable;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who changed what.")
final class AuditCommands extends BaseCommand {
    @Command(name = "list", description = "List operator actions, newest first.")
    void listEntries(
            @Option(names = "--limit", paramLabel = "N", description = "Default: 100.") @Nullable Integer limit,
            @Option(
                            names = "--search",
                            paramLabel = "WORDS",
                            description = "List only the entries that contain every word, in any letter case.")
                    @Nullable
                    String search)
            throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("audit").with("limit", limit).with("search", search)),
                result -> formatTable(result.path("entries"), "time", "actor", "client_address", "action", "detail"));
    }
}
