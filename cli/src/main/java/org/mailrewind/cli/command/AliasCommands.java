package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatTable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "alias", description = "Deliver further addresses to a mailbox.")
final class AliasCommands extends BaseCommand {
    @Command(name = "add", description = "Deliver the mail for ALIAS to MAILBOX.")
    void addAlias(
            @Parameters(paramLabel = "ALIAS", description = "The new address.") String alias,
            @Parameters(paramLabel = "MAILBOX", description = "An existing mailbox.") String mailbox,
            @Option(
                            names = "--replace",
                            description =
                                    "Change an alias that has another mailbox, which then gets no more of its mail.")
                    boolean replaces)
            throws IOException, InterruptedException {
        JsonNode result = getClient()
                .send(
                        "PUT",
                        Resource.of("aliases", alias).with("replace", replaces),
                        Json.createObject().put("mailbox", mailbox));
        printResult(
                result,
                "Mail for " + alias + " now goes to " + mailbox
                        + (result.hasNonNull("previous_mailbox")
                                ? " instead of "
                                        + result.path("previous_mailbox").asText()
                                : "")
                        + ".");
    }

    @Command(name = "remove", description = "Stop accepting mail for ALIAS.")
    void removeAlias(@Parameters(paramLabel = "ALIAS", description = "The address.") String alias)
            throws IOException, InterruptedException {
        printResult(getClient().delete(Resource.of("aliases", alias)), "Removed the alias " + alias + ".");
    }

    @Command(name = "list", description = "List the aliases.")
    void listAliases() throws IOException, InterruptedException {
        printResult(
                getClient().reachesOldNode()
                        ? listAliasesOfAccounts()
                        : getClient().get(Resource.of("aliases")),
                result -> formatTable(result.path("aliases"), "alias", "mailbox"));
    }

    /** Release 0.4.0 lacks {@code GET /aliases}. */
    private ObjectNode listAliasesOfAccounts() throws IOException, InterruptedException {
        ObjectNode result = Json.createObject();
        ArrayNode aliases = result.putArray("aliases");
        getClient()
                .readPages(
                        Resource.of("mailboxes"),
                        "mailboxes",
                        page -> page.valueStream()
                                .filter(account -> account.hasNonNull("alias_of"))
                                .forEach(account -> aliases.addObject()
                                        .put("alias", account.path("address").asText())
                                        .put("mailbox", account.path("alias_of").asText())));
        return result;
    }
}
