package org.mailrewind.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.mailrewind.cli.api.Json;
import org.mailrewind.server.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "disk", description = "Declare that a stopped storage node's data directory was restored or moved.")
final class DiskCommands extends BaseCommand {
    private static final String DIRECTORY_DESCRIPTION = "The node's data_directory, on this machine.";

    @Command(
            name = "mark-restored",
            description =
                    "Declare that the directory comes from a backup or snapshot. Its replicas then catch up before they vote.")
    void markRestored(@Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory)
            throws IOException, InterruptedException {
        new DataDirectory(directory).markRestored();
        printMarking(directory, "restored");
    }

    @Command(
            name = "mark-moved",
            description =
                    "Declare that the directory was copied after its node last ran. If that is false, acknowledged writes can be lost.")
    void markMoved(@Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION) Path directory)
            throws IOException, InterruptedException {
        new DataDirectory(directory).markMoved();
        printMarking(directory, "moved");
    }

    private void printMarking(Path directory, String marking) {
        printResult(
                Json.createObject().put("data_directory", directory.toString()).put("marked", marking),
                "Marked " + directory + " as " + marking + ". Start the node.");
    }
}
