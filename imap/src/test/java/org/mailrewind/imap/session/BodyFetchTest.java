package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;

class BodyFetchTest {
    @Test
    void fetchMatchesOnlyWithinItsMaximumAge() {
        BodyFetch fetch = new BodyFetch(7, 100);
        long expiryNanos = 100 + BodyFetch.MAX_AGE.toNanos();
        assertThat(fetch.matchesWrite(UidSet.of(7), expiryNanos)).isTrue();
        assertThat(fetch.matchesWrite(UidSet.of(7), expiryNanos + 1)).isFalse();
    }
}
