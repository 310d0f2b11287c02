package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatTable;

import java.io.IOException;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;

@Command(name = "operation", description = "Show purges, mailbox deletions, restores and imports.")
final class OperationCommands extends BaseCommand {
    @Command(name = "list", description = "List the operations that `undo run --cancel-operation` can cancel.")
    void listOperations() throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("operations")),
                result -> formatTable(
                        result.path("operations"),
                        "operation_id",
                        "kind",
                        "time",
                        "actor",
                        "mailbox",
                        "folder",
                        "messages_removed",
                        "messages_restored",
                        "rewind_point",
                        "cancelled_by",
                        "incomplete_cancellations"));
    }
}
