package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UndoActivityTest {
    private final AtomicLong nowNanos = new AtomicLong(-1);
    private final UndoActivity activity = new UndoActivity(nowNanos::get);

    @Test
    void reportLastsUntilItExpiresOrIsReplaced() {
        assertThat(activity.isActive()).isFalse();
        activity.recordReport(true);
        nowNanos.addAndGet(UndoActivity.REPORT_LIFETIME.toNanos() - 1);
        assertThat(activity.isActive()).isTrue();
        nowNanos.incrementAndGet();
        assertThat(activity.isActive()).isFalse();

        activity.recordReport(true);
        assertThat(activity.isActive()).isTrue();
        activity.recordReport(false);
        assertThat(activity.isActive()).isFalse();
    }
}
