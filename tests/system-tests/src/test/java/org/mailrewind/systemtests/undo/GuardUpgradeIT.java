package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.systemtests.fixture.PreviousRelease;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Mail that an undo of release 0.3.0 protected, or had begun to repair, stays protected after the upgrade. */
class GuardUpgradeIT {
    @AutoClose
    private final TestCluster cluster =
            TestCluster.startPreviousRelease(PreviousRelease.RELEASE_0_3, "--frontends", "1", "--shards", "1");

    @Test
    void pendingReturnHoldsUntilItsUndoIsReverted() throws Exception {
        ApiOperator operator = new ApiOperator(cluster);
        String incident = operator.setFilter(Scripts.JUNK);
        List<String> addresses = List.of(createMailboxWithMovedEmail(), createMailboxWithMovedEmail());
        operator.runUndo(Map.of("to", incident, "filter", Scripts.INBOX));

        cluster.killAndUpgrade();

        assertThat(emptyArchive(addresses.getFirst())).containsExactly("INBOX mail");
        cluster.run("undo", "verify");
        operator.runUndo(Map.of("to", incident, "revert_undos", List.of("u1")));
        assertThat(emptyArchive(addresses.getLast())).isEmpty();
        operator.runUndo(Map.of("to", incident, "revert_undos", List.of("u2")));
        for (String address : addresses) {
            assertThat(emptyArchive(address)).containsExactly("INBOX mail");
        }
        cluster.run("undo", "verify");
    }

    @Test
    void commitThatTheUpgradeInterruptsEndsUnderThePresentRules() throws Exception {
        String incident = cluster.setFilter(Scripts.createScript("fileinto :flags \"$Wrong\" \"INBOX\";"));
        String large = cluster.createMailbox();
        cluster.deliver(large, "letter");
        cluster.multiplyInbox(large, 131_072);
        cluster.setFilter(Scripts.JUNK);
        String small = createMailboxWithMovedEmail();
        cluster.run("undo", "rewind", "--to", incident);
        cluster.run("undo", "repair", "--filter", cluster.writeFile(Scripts.INBOX));
        cluster.run("undo", "replay");
        assertThat(new ApiOperator(cluster)
                        .startAndPauseCommit()
                        .required("state")
                        .asText())
                .isEqualTo("committing");

        cluster.killAndUpgrade();
        cluster.run("undo", "commit");

        assertThat(emptyArchive(small)).containsExactly("INBOX mail");
        try (ImapUser user = new ImapUser(cluster, large)) {
            assertThat(user.runCommand("SELECT INBOX")).contains("* 131073 EXISTS");
            assertThat(user.runCommand("SEARCH KEYWORD $Wrong")).contains("* SEARCH");
        }
        cluster.run("undo", "verify");
    }

    private String createMailboxWithMovedEmail() throws Exception {
        String address = cluster.createMailbox();
        cluster.deliver(address, "mail");
        try (ImapUser user = new ImapUser(cluster, address)) {
            user.runCommands("SELECT Junk", "MOVE 1 Archive");
        }
        return address;
    }

    /** Returns the mailbox's messages afterwards. */
    private List<String> emptyArchive(String address) throws IOException {
        try (ImapUser user = new ImapUser(cluster, address)) {
            user.runCommands("SELECT Archive", "UID STORE 1:* +FLAGS \\Deleted", "EXPUNGE");
            return user.describeMessages();
        }
    }
}
