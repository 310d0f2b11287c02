package org.mailrewind.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;

/** INBOX holds the UIDs 1 to 3, which were never fetched, and is selected. {@code CUTOVER} moves UID 2 to Archive. */
class StaleSessionTest {
    private static final Pattern MESSAGE = Pattern.compile("FLAGS \\((.*?) ?(?:\\\\Recent)?\\).*\"message (\\d)\"");

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void selectInbox() throws IOException {
        for (int index = 0; index < 3; index++) {
            SERVER.deliver(address, "message " + (index + 1));
        }
        client = SERVER.logIn(address);
        client.run("SELECT INBOX");
    }

    @AfterEach
    void removeFault() {
        SERVER.runBefore(_ -> false, () -> {});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; SELECT INBOX; UID STORE 1:3 +FLAGS (\\Seen \\Deleted); UID EXPUNGE 1:3",
                "CUTOVER; SELECT INBOX; UID STORE 1:3 FLAGS \\Deleted; CLOSE",
                "CUTOVER; SELECT INBOX; UID STORE 1:* +FLAGS \\Deleted; UID EXPUNGE 1:*",
                "CUTOVER; NOOP; STORE 1:2 +FLAGS \\Deleted; EXPUNGE",
                "UID SEARCH RETURN (SAVE) ALL; CUTOVER; NOOP; UID STORE $ +FLAGS \\Deleted; UID EXPUNGE $",
                "CUTOVER; UID STORE 1:3 +FLAGS \\Deleted; UID STORE 1:3 -FLAGS \\Deleted; UID STORE 1:3 +FLAGS \\Deleted;"
                        + " EXPUNGE"
            })
    void rangeDeletesNoUidThatTheViewLacks(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; NOOP; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID MOVE 1:3 Sent",
                "CUTOVER; SELECT INBOX; UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; SELECT INBOX; UID COPY 1:3 Sent; UID STORE 1,2,3 +FLAGS \\Deleted; UID EXPUNGE 1,2,3"
            })
    void rangeMovesNoUidThatTheViewLacks(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Archive 2, Sent 1, Sent 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUTOVER; MOVE 1:3 Sent",
                "CUTOVER; SEARCH ALL; MOVE 1:* Sent",
                "CUTOVER; COPY 1:3 Sent; STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "CUTOVER; UID COPY 1:* Sent; UID STORE 1:* FLAGS \\Deleted; UID EXPUNGE 1:*",
                "CUTOVER; UID COPY 1:3 Sent; UID FETCH 1:* FLAGS; UID STORE 1:3 +FLAGS \\Deleted; CLOSE",
                "CUTOVER; UID COPY 1:3 Sent; SELECT Sent; SELECT INBOX; UID STORE 1:3 +FLAGS \\Deleted; EXPUNGE",
                "CUTOVER; UID COPY 1:2 Sent; UID COPY 3 Sent; UID STORE 3 +FLAGS \\Deleted; EXPUNGE;"
                        + " UID STORE 1:2 +FLAGS \\Deleted; EXPUNGE",
                "UID COPY 1:3 Sent; CUTOVER; NOOP; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3",
                "UID COPY 1:3 Sent; UID STORE 1:3 +FLAGS \\Deleted; CUTOVER; NOOP; UID EXPUNGE 1:3",
                "SEARCH RETURN (SAVE) ALL; CUTOVER; UID COPY $ Sent; UID STORE $ +FLAGS \\Deleted; UID EXPUNGE $",
                "CUTOVER; SELECT INBOX; UID COPY 1,2,3 Sent; UID STORE 1:3 +FLAGS \\Deleted; UID EXPUNGE 1:3"
            })
    void moveThatNamesARetiredUidStaysAMove(String commands) throws IOException {
        assertThat(runAndListMessages(commands)).isEqualTo("Sent 1, Sent 2, Sent 3");
    }

    @Test
    void expungeSparesARetiredUidThatAnotherRangeUndeleted() throws IOException {
        assertThat(runAndListMessages(
                        "CUTOVER; UID STORE 1:3 +FLAGS \\Deleted; UID STORE 1:* -FLAGS \\Deleted; EXPUNGE"))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2");
    }

    @ParameterizedTest
    @CsvSource({
        "CAPABILITY, true",
        "SELECT INBOX, true",
        "SELECT INBOX; UID FETCH 3 FLAGS, true",
        "NOOP, false",
        "SELECT INBOX; UID FETCH 1:2 FLAGS, false",
        "SELECT INBOX; FETCH 1:2 UID, false",
        "SELECT INBOX; UID SEARCH UID 1:3, false"
    })
    void rangeFlagsARetiredUidOnlyIfTheSessionCannotKnowThatItIsGone(String commands, boolean forwarded)
            throws IOException {
        assertThat(runAndListMessages("CUTOVER; " + commands + "; UID STORE 1:3 +FLAGS Red"))
                .isEqualTo("INBOX 1 Red, INBOX 3 Red, Archive 2" + (forwarded ? " Red" : ""));
    }

    @Test
    void fetchSendsTheBodyOfAMessageThatMovesBeforeSeenIsStored() throws IOException {
        SERVER.runBefore(MailboxRequest::hasStoreFlags, this::cutOver);
        assertThat(client.run("UID FETCH 1:2 BODY[]"))
                .containsSubsequence("Subject: message 2", "Subject: message 1", "* 2 EXPUNGE");
        assertThat(runAndListMessages("NOOP")).isEqualTo("INBOX 1 \\Seen, INBOX 3, Archive 2 \\Seen");
    }

    @Test
    void fetchOfARetiredUidChangesNothing() throws IOException {
        assertThat(runAndListMessages("CUTOVER; FETCH 2 BODY[]; UID FETCH 2 BODY[]"))
                .isEqualTo("INBOX 1, INBOX 3, Archive 2");
    }

    private void cutOver() {
        SERVER.cutOver(address, "INBOX", UidSet.of(2), "Archive");
    }

    /** Runs commands that semicolons separate, and returns each message's folder, first UID and flags. */
    private String runAndListMessages(String commands) throws IOException {
        for (String command : commands.split("; ", -1)) {
            if (command.equals("CUTOVER")) {
                cutOver();
            } else {
                client.run(command);
            }
        }
        StringJoiner messages = new StringJoiner(", ");
        for (String folder : List.of("INBOX", "Archive", "Sent")) {
            client.run("EXAMINE " + folder);
            client.run("UID FETCH 1:* (FLAGS ENVELOPE)").stream()
                    .map(MESSAGE::matcher)
                    .filter(Matcher::find)
                    .forEach(match -> messages.add((folder + " " + match.group(2) + " " + match.group(1)).strip()));
        }
        return messages.toString();
    }
}
