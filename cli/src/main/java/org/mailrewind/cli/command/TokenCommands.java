package org.mailrewind.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.mailrewind.cli.api.Json;
import org.mailrewind.security.SecretFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create secrets.")
final class TokenCommands extends BaseCommand {
    @Command(
            name = "create",
            description = "Write a random admin token or cluster secret to a new file with mode 0600.")
    void createToken(@Parameters(paramLabel = "FILE", description = "The file to create.") Path file)
            throws IOException {
        SecretFiles.createToken(file);
        printResult(Json.createObject().put("token_file", file.toString()), "Wrote " + file + ".");
    }
}
