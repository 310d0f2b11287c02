package org.mailrewind.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchingQueueTest {
    @Test
    void failedFlushDoesNotStopLaterBatches() {
        List<String> consumed = new ArrayList<>();
        BatchingQueue<String> queue = new BatchingQueue<>(Runnable::run, consumed::add, () -> {
            if (consumed.size() == 1) {
                throw new IllegalStateException("the flush failed");
            }
        });
        assertThatThrownBy(() -> queue.add("first")).hasMessage("the flush failed");

        queue.add("second");

        assertThat(consumed).containsExactly("first", "second");
    }
}
