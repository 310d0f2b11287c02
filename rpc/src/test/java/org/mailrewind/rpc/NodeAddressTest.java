package org.mailrewind.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeAddressTest {
    @Test
    void normalizesCaseAndWhitespace() {
        assertThat(NodeAddress.parse(" Store1.Example:7000\n")).hasToString("store1.example:7000");
    }

    @Test
    void bracketsIpv6Literals() {
        assertThat(NodeAddress.parse("[::1]:7000"))
                .isEqualTo(new NodeAddress("::1", 7000))
                .hasToString("[::1]:7000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "host", "host:", ":7000", "host:0", "host:65536", "::1:7000", "a b:1"})
    void rejectsMalformedAddresses(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> NodeAddress.parse(text));
    }
}
