package org.mailrewind.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.sieve.FolderNamespace;
import org.mailrewind.sieve.FolderReferences;

class ScriptNamespacesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            .Lists.dev       | fileinto "Lists.dev";                        | DOT
            .Lists.dev       | fileinto "Lists/dev";                        | SLASH
            .Lists.dev       | fileinto "INBOX.Lists.dev";                  | INBOX_DOT
            .Lists.dev       | fileinto "inbox.Lists.${1}";                 | INBOX_DOT
            .Lists.dev       | set "a" "INBOX.Lists.dev"; fileinto "${a}";  | INBOX_DOT
            .Lists.dev       | fileinto "INBOX/Lists/dev";                  | INBOX_SLASH
            .INBOX.Lists     | fileinto "INBOX.Lists";                      | DOT
            .Junk            | fileinto :create "Lists.new";                | DOT
            .Junk            | fileinto :create "Shops/example.com";        | SLASH
            .example\\2ecom  | fileinto "example.com";                      | SLASH
            .example\\2ecom  | fileinto :create "example.org";              | SLASH
            example          | fileinto :create "example.com";              | SLASH
            Lists/dev        | fileinto "Lists.dev";                        | DOT
            """)
    void infersTheNamespaceFromTheFolders(
            String folderDirectory, String script, FolderNamespace expected, @TempDir Path root) throws Exception {
        Files.createDirectories(root.resolve("cur"));
        Files.createDirectories(root.resolve(folderDirectory + "/cur"));

        assertThat(ScriptNamespaces.inferNamespace(List.of(new FolderReferences(script)), MaildirTree.find(root)))
                .isEqualTo(expected);
    }
}
