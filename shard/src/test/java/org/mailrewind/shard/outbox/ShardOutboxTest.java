package org.mailrewind.shard.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardOutboxTest {
    @ParameterizedTest
    @CsvSource({"-5, 1", "79, 1", "80, 2", "600, 8", "1280, 32", "31536000, 32"})
    void retriesBackOffWithTheEntrysAge(long ageSeconds, int expectedPassCount) {
        assertThat(ShardOutbox.getRetryStride(ageSeconds * 1000, RelayOptions.DEFAULT_RETRY_INTERVAL))
                .isEqualTo(expectedPassCount);
    }
}
