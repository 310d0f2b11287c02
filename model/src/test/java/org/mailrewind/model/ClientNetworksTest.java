package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientNetworksTest {
    @ParameterizedTest
    @CsvSource({
        "192.0.2.7, 192.0.2.7, true",
        "192.0.2.7, 192.0.2.8, false",
        "192.0.2.128/25, 192.0.2.255, true",
        "192.0.2.128/25, 192.0.2.127, false",
        "192.0.0.0/21, 192.0.7.1, true",
        "192.0.0.0/21, 192.0.8.1, false",
        "0.0.0.0/0, 203.0.113.1, true",
        "0.0.0.0/0, ::1, false",
        "0.0.0.0/0, '', false",
        "2001:DB8::/64, 2001:db8::1:2:3:4, true",
        "2001:db8::/64, 2001:db8:0:1::, false",
        "2001:db8::/64, 32.1.13.184, false"
    })
    void networkContainsTheAddressesWithItsPrefix(String network, String address, boolean expected) {
        assertThat(ClientNetworks.parse(List.of(network)).contains(ClientAddresses.encode(address)))
                .isEqualTo(expected);
    }

    @Test
    void lookupReturnsEachOverlappingNetworkInItsOneSpelling() {
        ClientNetworks networks = ClientNetworks.parse(List.of("192.0.2.0/24", "192.0.2.7/32", "192.0.3.0/24"));

        assertThat(networks.listContaining(ClientAddresses.encode("192.0.2.7")))
                .map(ClientNetwork::toString)
                .containsExactlyInAnyOrder("192.0.2.0/24", "192.0.2.7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "/0", "example.com", "192.0.2.0/", "192.0.2.0/33", "192.0.2.0/-1", "192.0.2.7/24", "::/129"})
    void invalidNetworkIsRefused(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClientNetwork.parse(text))
                .withMessageContaining("'" + text + "'");
    }
}
