package org.mailrewind.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationTest {
    private static final String STORAGE_NODE = """
            name: one
            role: storage
            data_directory: data
            cluster:
              secret_file: secret
              storage_nodes:
                - {name: one, address: "127.0.0.1:7100"}
            admin:
              tokens: [{name: admin, token_file: token}]
            """;

    @TempDir
    Path directory;

    @Test
    void defaultsBindLoopbackAndPathsStartAtTheFile() throws IOException {
        NodeConfiguration node = readNode(STORAGE_NODE);
        assertThat(node.listBoundAddresses()).hasSize(2).allMatch(Addresses::isLoopback);
        assertThat(node.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(node.storage().retention()).isEqualTo(Duration.ofDays(7));
        assertThat(node.cluster().getShardCount()).isEqualTo(8);
    }

    @Test
    void aByteOrderMarkCrlfAndLetterCaseChangeNothing() throws IOException {
        assertThat(readNode("\uFEFF# comment\r\n"
                        + STORAGE_NODE.replace("\n", " \r\n").replace("role: storage", "role: Storage")))
                .isEqualTo(readNode(STORAGE_NODE));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "storage: {retension: 1d}       | line 10: storage.retension: unknown key",
                "storage: {retention: 7}        | line 10: storage.retention: '7' is not a duration",
                "storage: {memory: lots}        | line 10: storage.memory: 'lots' is not a size",
                "storage: {memory: 1MiB}        | line 10: storage.memory: the minimum is",
                "storage: fast                  | line 10: storage: expected",
                "log: {level: loud}             | line 10: log.level: 'loud' is not one of debug, info",
                "name: two                      | line 10: name: the key is already set on line 1",
                "tls: {key_file: key}           | line 10: tls.certificate_file: this key is required",
                "rpc: {listen: '0.0.0.0:7100'}  | line 10: rpc.listen: a non-loopback address requires cluster.tls",
                "rpc: {listen: 'host:7100'}     | line 10: rpc.listen: a non-loopback address requires cluster.tls",
                "rpc: {listen: '127.0.0.1:7'}   | line 10: rpc.listen: this node is one at 127.0.0.1:7, but",
                "listeners: [{protocol: pop3}]  | line 10: listeners[0].protocol: 'pop3' is not one of",
                "log: level: info               | line 10: invalid YAML"
            })
    void anErrorNamesTheLineAndTheKey(String addedLine, String expectedMessage) {
        assertThatThrownBy(() -> readNode(STORAGE_NODE + addedLine))
                .hasMessageContaining("node.yaml: " + expectedMessage);
    }

    @Test
    void anExposedAdminPortNeedsTlsAndATokenUnlessTheNetworkIsTrusted() throws IOException {
        String exposed = STORAGE_NODE + "  listen: 0.0.0.0:7101\n";
        assertThatThrownBy(() -> readNode(exposed))
                .hasMessageContaining("line 10: admin.listen: a non-loopback address requires the tls");
        String trusted = exposed.replace("cluster:\n", "cluster:\n  trusted_network: true\n");
        assertThat(readNode(trusted).admin().listen().host()).isEqualTo("0.0.0.0");
        assertThatThrownBy(() -> readNode(trusted.replaceAll("  tokens.*\n", "")))
                .hasMessageContaining("admin.tokens");
    }

    @Test
    void aSwitchWithoutAValueIsRefused() {
        assertThatThrownBy(
                        () -> readNode(STORAGE_NODE.replace("token_file: token", "token_file: token, metrics_only: ")))
                .hasMessageContaining("admin.tokens[0].metrics_only: expected true or false");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "role: | role: expected a value",
                "role: helpdesk, domains: | domains: expected a value",
                "role: helpdesk, domains: [] | at least one domain",
                "role: helpdesk, domains: [a b] | is not a domain",
                "domains: [example.com] | needs `role: helpdesk`",
                "role: helpdesk, read_only: true | remove either"
            })
    void aTokenThatWouldGrantMoreThanItSaysIsRefused(String keys, String expectedMessage) {
        assertThatThrownBy(
                        () -> readNode(STORAGE_NODE.replace("token_file: token", "token_file: token, " + keys + " ")))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void anEmptyFileNamesTheFirstRequiredKey() {
        assertThatThrownBy(() -> readNode("")).hasMessageContaining("line 1: name: this key is required");
    }

    @Test
    void thePackagedExamplesAreValid() throws IOException {
        Path examples = Path.of("../packaging/examples");
        NodeConfiguration storage =
                ConfigurationReader.readFile(examples.resolve("storage.yaml"), NodeConfiguration.class);
        NodeConfiguration frontend =
                ConfigurationReader.readFile(examples.resolve("frontend.yaml"), NodeConfiguration.class);
        assertThat(frontend.cluster().storageNodes())
                .isEqualTo(storage.cluster().storageNodes());
        assertThat(ConfigurationReader.readFile(examples.resolve("client.yaml"), ClientConfiguration.class)
                        .adminUrls())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"512MiB, 536870912", "2g, 2147483648", "2 GB, 2000000000", "1.5KiB, 1536", "100, 100"})
    void parsesSizes(String text, long expectedBytes) {
        assertThat(ByteSize.parse(text).bytes()).isEqualTo(expectedBytes);
    }

    private NodeConfiguration readNode(String text) throws IOException {
        return ConfigurationReader.readFile(
                Files.writeString(directory.resolve("node.yaml"), text), NodeConfiguration.class);
    }
}
