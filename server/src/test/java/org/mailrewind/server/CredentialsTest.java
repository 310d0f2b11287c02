package org.mailrewind.server;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.server.config.ConfigurationReader;
import org.mailrewind.server.config.NodeConfiguration;

class CredentialsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup: {url: 'file:///backup', key_file: missing}",
                "backup: {url: 's3://bucket/prefix', key_file: token, credentials_file: missing}",
                "scanner: {url: 'http://127.0.0.1:11333', key_file: missing}",
                "scanner: {url: 'http://127.0.0.1:11333', key_file: token, previous_key_files: [missing]}"
            })
    void checkNamesAMissingSecretOfAStorageNode(String section, @TempDir Path directory) {
        assertThatThrownBy(() -> checkStorageNode(section, directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(directory.resolve("missing").toString());
    }

    @Test
    void checkNamesAnUndecodableSecret(@TempDir Path directory) throws IOException {
        Path key = Files.writeString(directory.resolve("key"), "0123456789abcdef", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> checkStorageNode("backup: {url: 'file:///backup', key_file: key}", directory))
                .hasMessageContainingAll(key.toString(), "UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    url: 's3://bucket', credentials_file: token, region: '' | backup.region
                    url: 'file:///my backup' | %20
                    url: 'file:///a%00' | backup.url
                    """)
    void checkNamesAnInvalidBackupSetting(String settings, String expectedText, @TempDir Path directory) {
        assertThatThrownBy(() -> checkStorageNode("backup: {key_file: token, " + settings + "}", directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
    void backupDirectoryMayHaveAnyLetter(@TempDir Path directory) {
        assertThatNoException()
                .isThrownBy(() -> checkStorageNode("backup: {url: 'file:///cópias', key_file: token}", directory));
    }

    private static void checkStorageNode(String section, Path directory) throws IOException {
        Files.writeString(directory.resolve("token"), "0123456789abcdef");
        Node.checkFiles(ConfigurationReader.readFile(
                Files.writeString(directory.resolve("node.yaml"), """
                        name: one
                        role: storage
                        data_directory: data
                        cluster: {secret_file: token, storage_nodes: [{name: one, address: "127.0.0.1:7100"}]}
                        admin: {tokens: [{name: admin, token_file: token}]}
                        """ + section), NodeConfiguration.class));
    }

    @Test
    void oneSecretCannotHaveTwoRoles(@TempDir Path directory) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve("token"), "0123456789abcdef".repeat(2)),
                PosixFilePermissions.fromString("rw-------"));
        NodeConfiguration configuration = ConfigurationReader.readFile(
                Files.writeString(directory.resolve("node.yaml"), """
                        name: one
                        role: storage
                        data_directory: data
                        cluster: {secret_file: token, storage_nodes: [{name: one, address: "127.0.0.1:7100"}]}
                        admin:
                          tokens: [{name: admin, token_file: token}, {name: monitoring, token_file: token, metrics_only: true}]
                        """), NodeConfiguration.class);

        assertThatThrownBy(() -> Credentials.load(configuration))
                .hasMessageContaining("admin and monitoring have the same secret");
    }
}
