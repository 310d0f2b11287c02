package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.undo.Scripts.INBOX;
import static org.mailrewind.systemtests.undo.Scripts.createScript;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.PreviousRelease;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Rule 12, on histories that release 0.1.0 has stored and on which its version of the rules disagrees with the latest. */
class RulesUpgradeIT {
    private static final String DELETE_ALL = "STORE 1:* +FLAGS \\Deleted;EXPUNGE";
    private static final String FAULTY_FILTER = createScript(
            "if header :is \"subject\" \"twice\" { fileinto \"INBOX\"; fileinto \"Archive\"; } else { fileinto \"Junk\"; }");

    /** Semicolons separate the commands. {@code expected} is the result of repairing the filter under the latest version. */
    private record History(String subject, int emailCount, String commands, List<String> expected) {}

    private static final List<History> HISTORIES = List.of(
            new History(
                    "mail",
                    10,
                    "CREATE \"Deleted Items\";SELECT Junk;MOVE 1:* \"Deleted Items\";SELECT \"Deleted Items\";"
                            + DELETE_ALL,
                    Collections.nCopies(10, "INBOX mail")),
            new History(
                    "mail",
                    1,
                    "SELECT Junk;FETCH 1 BODY.PEEK[];SELECT Junk;STORE 1 +FLAGS \\Seen;" + DELETE_ALL,
                    List.of("INBOX mail")),
            new History(
                    "mail",
                    2,
                    "SELECT Junk;STORE 1:* +FLAGS \\Seen;MOVE 1:* Trash",
                    List.of("INBOX mail", "INBOX mail")),
            new History("twice", 1, "SELECT INBOX;" + DELETE_ALL, List.of("Archive twice")),
            new History("twice", 1, "SELECT Archive;FETCH 1 ENVELOPE", List.of("INBOX twice")));

    /** Writes of a session that has listed UIDs 1 to 3 in INBOX, after an undo has moved UID 2 to Junk. */
    private static final List<String> STALE_WRITES = List.of(
            "NOOP;UID STORE 1:3 +FLAGS \\Deleted;UID EXPUNGE 1:3",
            "MOVE 1:2 Archive",
            "UID COPY 1:3 Archive;UID STORE 1:3 +FLAGS \\Deleted;UID EXPUNGE 1:3",
            "COPY 2 Junk");

    @AutoClose
    private final TestCluster cluster =
            TestCluster.startPreviousRelease(PreviousRelease.RELEASE_0_1, "--frontends", "1", "--shards", "3");

    RulesUpgradeIT() throws Exception {}

    @Test
    void storedUndosKeepTheirResultsAndUnrepairedHistoriesGetTheLatestVersion() throws Exception {
        ApiOperator operator = new ApiOperator(cluster);
        String incident = operator.setFilter(FAULTY_FILTER);
        List<String> repairedBefore = playHistories();
        List<String> repairedAfter = playHistories();
        operator.runUndo(Map.of("to", incident, "mailboxes", repairedBefore, "filter", INBOX));
        String secondIncident = playStaleWrites(operator);

        cluster.killAndUpgrade();

        cluster.run("undo", "verify", "--id", "u1");
        cluster.run("undo", "verify", "--id", "u2");
        cluster.run("undo", "rewind", "--to", incident);
        cluster.run("undo", "replay");
        assertThat(cluster.run("undo", "commit").required("mailboxes_changed").asInt())
                .isZero();

        operator.runUndo(Map.of("to", incident, "until", secondIncident, "mailboxes", repairedAfter, "filter", INBOX));
        for (int index = 0; index < HISTORIES.size(); index++) {
            try (ImapUser user = new ImapUser(cluster, repairedAfter.get(index))) {
                assertThat(user.describeMessages())
                        .as(HISTORIES.get(index).commands())
                        .isEqualTo(HISTORIES.get(index).expected());
            }
        }
        cluster.run("undo", "verify");
    }

    /** Returns the mailbox of each history. */
    private List<String> playHistories() throws Exception {
        List<String> addresses = cluster.createMailboxes(HISTORIES.size());
        for (int index = 0; index < HISTORIES.size(); index++) {
            playHistory(HISTORIES.get(index), addresses.get(index));
        }
        return addresses;
    }

    private void playHistory(History history, String address) throws Exception {
        for (int count = 0; count < history.emailCount(); count++) {
            cluster.deliver(address, history.subject());
        }
        try (ImapUser user = new ImapUser(cluster, address)) {
            runCommands(user, history.commands());
        }
    }

    /** Returns the rewind point of its undo. */
    private String playStaleWrites(ApiOperator operator) throws Exception {
        List<String> addresses = cluster.createMailboxes(STALE_WRITES.size());
        String incident = operator.setFilter(INBOX);
        List<ImapUser> sessions = new ArrayList<>();
        for (String address : addresses) {
            for (String subject : List.of("first", "spam", "third")) {
                cluster.deliver(address, subject);
            }
            sessions.add(new ImapUser(cluster, address));
            sessions.getLast().listMessages("INBOX");
        }
        operator.runUndo(Map.of(
                "to",
                incident,
                "mailboxes",
                addresses,
                "filter",
                createScript("if header :is \"subject\" \"spam\" { fileinto \"Junk\"; }")));
        for (int index = 0; index < sessions.size(); index++) {
            try (ImapUser session = sessions.get(index)) {
                runCommands(session, STALE_WRITES.get(index));
            }
        }
        return incident;
    }

    private static void runCommands(ImapUser user, String commands) throws IOException {
        user.runCommands(commands.split(";", -1));
    }
}
