package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.TestCluster;

class DemoIT {
    @Test
    void demoShowsTheDamageAndItsRepair() throws IOException {
        CommandResult result = CommandLineClient.capture(
                CommandLineClient.buildLauncherProcess(List.of("demo")), TestCluster.TIMEOUT.multipliedBy(2));

        assertThat(result.exitStatus()).as(result.stderr()).isZero();
        assertThat(result.stdout().replaceAll(" +", " "))
                .containsSubsequence(
                        "Junk Your boarding pass \\Flagged",
                        "mailrewind undo run",
                        "INBOX Invoice 1042",
                        "INBOX Purchase order 77",
                        "INBOX Your boarding pass \\Flagged",
                        "Archive Lunch on Friday?",
                        "; 0 wrong mailboxes")
                .doesNotContain("You have been selected");
    }
}
