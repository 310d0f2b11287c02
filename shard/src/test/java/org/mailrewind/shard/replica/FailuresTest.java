package org.mailrewind.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;

class FailuresTest {
    @Test
    void exceededMemoryLimitIsARefusalWithAKnownOutcome() {
        MemoryMeter meter = new MemoryMeter(new MemoryBudget(1 << 20).openReservation(this));

        assertThat(Failures.classify(catchThrowable(() -> meter.accept(1 << 30)))
                        .getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_LIMIT_EXCEEDED);
    }
}
