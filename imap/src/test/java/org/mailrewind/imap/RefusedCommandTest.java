package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state that a refused command leaves for the commands that were pipelined behind it. */
class RefusedCommandTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void selectInbox() throws IOException {
        client = SERVER.logIn(SERVER.createMailbox());
        client.appendMessages("INBOX", 2);
        client.run("SELECT INBOX");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT \"R&D\"",
                "EXAMINE \"R&D\"",
                "SELECT Missing",
                "SELECT Deleted Items",
                "SELECT Junk (UNKNOWN)",
                "SELECT Junk (QRESYNC (1 1))",
                "SELECT {2000000}"
            })
    void failedSelectLeavesNoFolderSelected(String command) throws IOException {
        assertThat(client.exchange(command)).hasSize(2).startsWith("* OK [CLOSED] Previous folder closed");
        assertThat(client.exchange("STORE 1:* +FLAGS \\Deleted"))
                .containsExactly("t BAD STORE needs a selected folder");
    }

    @Test
    void overlongSelectLeavesNoFolderSelected() throws IOException {
        failedSelectLeavesNoFolderSelected("SELECT " + "a".repeat(1_100_000));
    }

    @Test
    void unknownCharsetEmptiesTheSavedResultOnlyWithSave() throws IOException {
        client.run("SEARCH RETURN (SAVE) ALL");
        assertThat(client.exchange("SEARCH CHARSET unknown ALL").getLast()).startsWith("t NO [BADCHARSET");
        assertThat(client.run("SEARCH $")).startsWith("* SEARCH 1 2");

        assertThat(client.exchange("UID SEARCH RETURN (SAVE) CHARSET unknown SUBJECT x")
                        .getLast())
                .startsWith("t NO [BADCHARSET");
        assertThat(client.run("SEARCH $")).startsWith("* SEARCH");
    }

    @Test
    void searchTextWithInvalidUtf8MatchesNoOtherText() throws IOException {
        client.append("INBOX", "Subject: \u00C1\r\n\r\n".getBytes(ISO_8859_1));

        client.send("t SEARCH RETURN (SAVE) SUBJECT \"\u00D0\"\r\n".getBytes(ISO_8859_1));

        assertThat(client.readResponses().getLast()).startsWith("t NO [BADCHARSET");
        assertThat(client.run("SEARCH $")).startsWith("* SEARCH");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE", "DELETE", "SELECT", "SUBSCRIBE", "RENAME INBOX", "COPY 1", "UID MOVE 1"})
    void folderNameWithInvalidUtf8NamesNoFolder(String prefix) throws IOException {
        client.run("CREATE \"\uFFFD\"");

        client.send(("t " + prefix + " \"\u00D0\"\r\n").getBytes(ISO_8859_1));

        assertThat(client.readResponses().getLast()).isEqualTo("t NO [CANNOT] Folder name is not valid UTF-8");
    }
}
