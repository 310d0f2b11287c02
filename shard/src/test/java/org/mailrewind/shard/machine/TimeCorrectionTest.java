package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.TestShard.START_TIME_MS;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.Point;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.ShardView;

class TimeCorrectionTest extends ShardFixture {
    private static final long FUTURE_MS = START_TIME_MS + Duration.ofDays(30).toMillis();

    @Test
    void timePointsResolveAgainAfterACorrectionInSeveralCommands() {
        deliverAt(START_TIME_MS + 10);
        for (int i = 0; i < 1500; i++) {
            deliverAt(FUTURE_MS + i);
        }
        shard.timeMs = START_TIME_MS + 100;
        assertThat(correctTime(shard.timeMs)).isFalse();
        assertThat(resolve(START_TIME_MS + 50)).isEqualTo(1);
        deliverAt(START_TIME_MS + 110);
        assertThat(correctTime(shard.timeMs)).isTrue();
        deliverAt(START_TIME_MS + 110);
        deliverAt(START_TIME_MS + 200);

        assertThat(resolve(START_TIME_MS + 10)).isZero();
        assertThat(resolve(START_TIME_MS + 50))
                .as("before the verbs with a future time")
                .isEqualTo(1);
        assertThat(resolve(START_TIME_MS + 111)).isEqualTo(1503);
        assertThat(resolve(START_TIME_MS + 201)).isEqualTo(1504);
        assertThat(shard.listHistory().getLast().getTimeMs()).isEqualTo(START_TIME_MS + 200);

        deliverAt(FUTURE_MS + 5000);
        assertThat(resolve(FUTURE_MS))
                .as("once real time has reached the wrong one")
                .isEqualTo(1504);
    }

    @Test
    void delayedCorrectionDoesNotGoBeforeItsOwnEntry() {
        deliverAt(START_TIME_MS + 10);
        deliverAt(START_TIME_MS + 20);

        assertThat(correctTime(START_TIME_MS)).isTrue();
        assertThat(shard.read(ShardView::getTimeMs)).isEqualTo(START_TIME_MS + 20);
        assertThat(resolve(START_TIME_MS + 15)).isEqualTo(1);
    }

    private void deliverAt(long timeMs) {
        shard.timeMs = timeMs;
        shard.deliverMany(1, "INBOX");
    }

    private boolean correctTime(long timeMs) {
        return (Boolean) shard.apply(Command.newBuilder().setCorrectTimeMs(timeMs));
    }

    private long resolve(long timeMs) {
        return shard.read(view ->
                Points.resolve(view, Point.newBuilder().setTimeMs(timeMs).build(), view.getHorizon()));
    }
}
