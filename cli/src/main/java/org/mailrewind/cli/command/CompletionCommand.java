package org.mailrewind.cli.command;

import org.mailrewind.cli.api.Json;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = "Print a completion script for bash and zsh: source <(mailrewind completion).")
final class CompletionCommand extends BaseCommand implements Runnable {
    @Override
    public void run() {
        String script = AutoComplete.bash(spec.root().name(), spec.root().commandLine());
        printResult(Json.createObject().put("script", script), _ -> script);
    }
}
