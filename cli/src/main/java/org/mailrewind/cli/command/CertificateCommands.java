package org.mailrewind.cli.command;

import static org.mailrewind.cli.output.Text.formatFields;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.Json;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "certificate", description = "Create certificates for mutual TLS between nodes.")
final class CertificateCommands extends BaseCommand {
    @Command(
            name = "create",
            description = "Write NAME.crt and NAME.key, signed by ca.crt and ca.key, which are created on first use.")
    void createCertificate(
            @Parameters(paramLabel = "NAME", description = "The node's name.") String name,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            description = "A DNS name or IP address of the node. Repeatable. Default: NAME.")
                    @Nullable
                    List<String> hosts,
            @Option(
                            names = "--directory",
                            paramLabel = "DIRECTORY",
                            defaultValue = "certificates",
                            description = "Where the files are. Default: ${DEFAULT-VALUE}.")
                    Path directory,
            @Option(
                            names = "--validity",
                            paramLabel = "DURATION",
                            defaultValue = "730d",
                            description = "Default: ${DEFAULT-VALUE}.")
                    Duration validity)
            throws IOException {
        Path authorityFile = Files.createDirectories(directory).resolve("ca.crt");
        Path authorityKeyFile = directory.resolve("ca.key");
        if (!Files.exists(authorityFile)) {
            CertificateAuthority.create("Mailrewind cluster authority")
                    .identity()
                    .write(authorityFile, authorityKeyFile);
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
