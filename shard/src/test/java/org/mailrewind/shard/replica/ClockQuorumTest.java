package org.mailrewind.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class ClockQuorumTest {
    private static final long SHARD_TIME_MS = 100_000;

    @ParameterizedTest
    @CsvSource({
        "50000 50002 50001, 50001",
        "50000 100000 50001, 50001",
        "50000 down 50001, 50001",
        "0 50000 100000, 50000",
        "50000, 50000",
        "50000 100000 100001, ",
        "50000 down 100000, ",
        "50000 99000 99000, ",
        "50000 100000, "
    })
    void correctsOnlyIfAMajorityOfTheClocksIsBehindTheShard(String clocksMs, Long expectedMs) {
        InMemoryNetwork network = new InMemoryNetwork(Runnable::run);
        List<NodeAddress> voters = new ArrayList<>();
        List<ClockQuorum> quorums = new ArrayList<>();
        for (String clockMs : clocksMs.split(" ", -1)) {
            NodeAddress address = new NodeAddress("node", voters.size() + 1);
            voters.add(address);
            if (!clockMs.equals("down")) {
                InstantSource clock = InstantSource.fixed(Instant.ofEpochMilli(Long.parseLong(clockMs)));
                quorums.add(new ClockQuorum(network.newServer(address), network.newClient(address), clock));
            }
        }

        assertThat(quorums.getFirst().findCorrection(SHARD_TIME_MS, voters).join())
                .isEqualTo(expectedMs == null ? OptionalLong.empty() : OptionalLong.of(expectedMs));
    }
}
