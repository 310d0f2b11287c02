package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.escapeLines;
import static org.mailrewind.cli.output.Text.escapeText;
import static org.mailrewind.cli.output.Text.formatCount;
import static org.mailrewind.cli.output.Text.formatFields;
import static org.mailrewind.cli.output.Text.formatSeconds;
import static org.mailrewind.cli.output.Text.formatSection;
import static org.mailrewind.cli.output.Text.formatTable;
import static org.mailrewind.cli.output.Text.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.local.ClusterDirectory;
import org.mailrewind.cli.local.ClusterOptions;
import org.mailrewind.cli.local.LocalCluster;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.Address;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import org.mailrewind.security.PasswdFile;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.Node;
import org.mailrewind.server.config.ByteSize;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "alias", description = "Deliver further addresses to a mailbox.")
final class AliasCommands extends BaseCommand {
    @Command(name = "add", description = "Deliver the mail for ALIAS to MAILBOX.")
    void addAlias(
            @Parameters(paramLabel = "ALIAS", description = "The new address.") String alias,
            @Parameters(paramLabel = "MAILBOX", description = "An existing mailbox.") String mailbox)
            throws IOException, InterruptedException {
        printResult(getClient().send("PUT", Resource.of("aliases", alias), Json.createObject().put("mailbox", mailbox)),
                "Mail for " + alias + " now goes to " + mailbox + ".");
    }

    @Command(name = "remove", description = "Stop accepting mail for ALIAS.")
    void removeAlias(@Parameters(paramLabel = "ALIAS", description = "The address.") String alias)
            throws IOException, InterruptedException {
        printResult(getClient().delete(Resource.of("aliases", alias)), "Removed the alias " + alias + ".");
    }

    @Command(name = "list", description = "List the aliases.")
    void listAliases() throws IOException, InterruptedException {
        ObjectNode result = Json.createObject();
        ArrayNode aliases = result.putArray("aliases");
        for (JsonNode account : getClient().getAllPages(Resource.of("mailboxes"), "mailboxes").path("mailboxes")) {
            if (account.hasNonNull("alias_of")) {
                aliases.addObject().put("alias", account.path("address").asText()).put("mailbox", account.path("alias_of").asText());
            }
        }
        printResult(result, _ -> formatTable(aliases, "alias", "mailbox"));
    }
}
