package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatTable;

import java.io.IOException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "snapshot", description = "Name rewind points.")
final class SnapshotCommands extends BaseCommand {
    @Command(name = "create", description = "Name the present state of every shard. No data is copied.")
    void createSnapshot(
            @Parameters(paramLabel = "NAME", description = "The rewind point becomes snapshot:NAME.") String name)
            throws IOException, InterruptedException {
        printResult(
                getClient().post(Resource.of("snapshots"), Json.createObject().put("name", name)),
                "Created the rewind point snapshot:" + name + ".");
    }

    @Command(name = "list", description = "List the snapshots, oldest first.")
    void listSnapshots() throws IOException, InterruptedException {
        printResult(
                getClient().get(Resource.of("snapshots")),
                result -> formatTable(result.path("snapshots"), "name", "time", "actor", "complete"));
    }
}
