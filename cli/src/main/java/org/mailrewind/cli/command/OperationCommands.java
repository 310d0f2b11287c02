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

@Command(name = "operation", description = "Show purges and mailbox deletions.")
final class OperationCommands extends BaseCommand {
    @Command(name = "list", description = "List the operations that `undo run --cancel-operation` can cancel.")
    void listOperations() throws IOException, InterruptedException {
        printResult(getClient().get(Resource.of("operations")),
                result -> formatTable(result.path("operations"), "operation_id", "kind", "time", "actor", "mailbox", "folder", "messages_removed", "rewind_point", "cancelled_by"));
    }
}
