package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddressTest {
    @Test
    void allSpellingsHaveOneComparisonKey() {
        Address address = new Address("ςας.σασ@σας.example");
        assertThat(address.listSpellings())
                .hasSizeGreaterThan(2)
                .extracting(Address::getComparisonKey)
                .containsOnly(address.getComparisonKey());
    }
}
