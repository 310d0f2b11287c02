package org.mailrewind.systemtests.undo;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.mailrewind.systemtests.fixture.TestCluster;

/** Gives each test an operator, and a user who is logged in to a new mailbox that has a folder named Work. */
abstract class UserFixture {
    ApiOperator operator;
    String address;

    @AutoClose
    ImapUser user;

    private final TestCluster cluster;

    UserFixture(TestCluster cluster) {
        this.cluster = cluster;
    }

    @BeforeEach
    void logIn() throws IOException {
        operator = new ApiOperator(cluster);
        address = cluster.takeUnusedMailbox();
        user = new ImapUser(cluster, address);
        user.runCommands("CREATE Work");
    }
}
