package org.mailrewind.systemtests.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.systemtests.fixture.ExternalProgram;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.steps.Example;

/** Compares restores and cancelled imports with the executable model. {@code -Drestore.seeds=N} runs more histories. */
class RestoreModelIT {
    @AutoClose
    private static final TestCluster CLUSTER =
            TestCluster.start("--storage-nodes", "1", "--frontends", "1", "--shards", "1");

    static List<Example> listHistories() throws IOException {
        return Example.parseLines(Files.readString(Example.DIRECTORY.resolve("restore.txt"))
                + ExternalProgram.run(
                        CLUSTER.getDirectory(),
                        "/usr/bin/python3",
                        "-B",
                        Example.DIRECTORY
                                .resolveSibling("generate_restores.py")
                                .toAbsolutePath()
                                .toString(),
                        "--seeds",
                        System.getProperty("restore.seeds", "8")));
    }

    @ParameterizedTest
    @MethodSource("listHistories")
    void mailboxEqualsTheModel(Example example) throws Exception {
        new ApiOperator(CLUSTER).setFilter(RestoreSteps.FILTER);
        try (RestoreSteps steps = new RestoreSteps(CLUSTER)) {
            assertThat(steps.runSteps(example.steps()))
                    .as("%s: %s", example.name(), example.steps())
                    .isEqualTo(example.expected());
        }
    }
}
