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

@Command(name = "certificate", description = "Create certificates for mutual TLS between nodes.")
final class CertificateCommands extends BaseCommand {
    @Command(name = "create", description = "Write NAME.crt and NAME.key, signed by ca.crt and ca.key, which are created on first use.")
    void createCertificate(
            @Parameters(paramLabel = "NAME", description = "The node's name.") String name,
            @Option(names = "--host", paramLabel = "HOST", description = "A DNS name or IP address of the node. Repeatable. Default: NAME.") @Nullable List<String> hosts,
            @Option(names = "--directory", paramLabel = "DIRECTORY", defaultValue = "certificates", description = "Where the files are. Default: ${DEFAULT-VALUE}.") Path directory,
            @Option(names = "--validity", paramLabel = "DURATION", defaultValue = "730d", description = "Default: ${DEFAULT-VALUE}.") Duration validity)
            throws IOException {
        Path authorityFile = Files.createDirectories(directory).resolve("ca.crt");
        Path authorityKeyFile = directory.resolve("ca.key");
        if (!Files.exists(authorityFile)) {
            CertificateAuthority.create("Mailrewind cluster authority").identity().write(authorityFile, authorityKeyFile);
        }
        Path certificateFile = directory.resolve(name + ".crt");
        Path keyFile = directory.resolve(name + ".key");
        new CertificateAuthority(Identity.read(authorityFile, authorityKeyFile))
                .issueCertificate(name, Objects.requireNonNullElse(hosts, List.of(name)), validity)
                .write(certificateFile, keyFile);
        printResult(
                Json.createObject()
                        .put("certificate_file", certificateFile.toString())
                        .put("key_file", keyFile.toString())
                        .put("authority_file", authorityFile.toString()),
                result -> formatFields(result, "certificate_file", "key_file", "authority_file"));
    }
}
