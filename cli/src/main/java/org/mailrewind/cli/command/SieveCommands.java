package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeScript;
import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.MailboxScripts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sieve", description = "Manage a mailbox's own filter scripts, which run after the site filter.")
final class SieveCommands extends BaseCommand {
    @Command(name = "put", description = "Store a script, replacing any with its name.")
    void putScript(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Parameters(paramLabel = "FILE", description = "A Sieve script.") Path file,
            @Option(names = "--name", paramLabel = "NAME", description = "Default: the file's name without .sieve.")
                    @Nullable
                    String givenName,
            @Option(names = "--activate", description = "Also make it the mailbox's one active script.")
                    boolean activates)
            throws IOException, InterruptedException {
        String name = Objects.requireNonNullElse(givenName, MailboxScripts.getDefaultName(file));
        JsonNode result = new MailboxScripts(getClient(), address).putScript(name, readTextFile(file), activates);
        boolean isActive =
                MailboxScripts.findActiveName(result).filter(name::equals).isPresent();
        printResult(
                result,
                "Stored the script " + name + ", which is "
                        + (isActive ? "active." : "not active; `sieve activate` starts it."));
    }

    @Command(name = "list", description = "List a mailbox's scripts.")
    void listScripts(@Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address)
            throws IOException, InterruptedException {
        printResult(
                new MailboxScripts(getClient(), address).listScripts(),
                result -> formatTable(result.path("scripts"), "name", "size_bytes", "active"));
    }

    @Command(name = "get", description = "Print a script.")
    void printScript(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Parameters(paramLabel = "NAME", arity = "0..1", description = "Default: the active script.") @Nullable
                    String name)
            throws IOException, InterruptedException {
        MailboxScripts scripts = new MailboxScripts(getClient(), address);
        JsonNode result = scripts.getScript(
                name != null
                        ? name
                        : MailboxScripts.findActiveName(scripts.listScripts())
                                .orElseThrow(() -> new IOException(
                                        address + " has no active script; `sieve list` shows its scripts")));
        printResult(result, _ -> escapeScript(result.path("source").asText()));
    }

    @Command(name = "activate", description = "Make a script the mailbox's one active script.")
    void activateScript(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Parameters(paramLabel = "NAME", description = "The script.") String name)
            throws IOException, InterruptedException {
        printResult(
                new MailboxScripts(getClient(), address).activateScript(name), "The script " + name + " is active.");
    }

    @Command(name = "deactivate", description = "Stop the active script, and keep it.")
    void deactivateScript(@Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address)
            throws IOException, InterruptedException {
        printResult(new MailboxScripts(getClient(), address).activateScript(""), address + " has no active script.");
    }

    @Command(name = "delete", description = "Delete a script that is not active.")
    void deleteScript(
            @Parameters(paramLabel = "ADDRESS", description = "The mailbox.") String address,
            @Parameters(paramLabel = "NAME", description = "The script.") String name)
            throws IOException, InterruptedException {
        printResult(new MailboxScripts(getClient(), address).deleteScript(name), "Deleted the script " + name + ".");
    }
}
