package org.mailrewind.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.server.Node;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node in the foreground. SIGTERM stops it gracefully.")
final class ServerCommand extends BaseCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    @SuppressWarnings("NullAway.Init") // Required by picocli.
    Path configurationFile;

    @Option(names = "--check", description = "Validate the configuration and exit.")
    boolean checkOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeConfiguration configuration =
                ConfigurationReader.readFile(requireFile(configurationFile), NodeConfiguration.class);
        if (checkOnly) {
            Node.checkFiles(configuration);
            printResult(Json.createObject().put("valid", true), configurationFile + " is valid.");
        } else {
            Node.runUntilShutdown(configuration);
        }
        return ExitCode.OK;
    }
}
