package org.mailrewind.shard.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;

class SessionActivityTest {
    private long nowNanos;
    private final SessionActivity activity = new SessionActivity(() -> nowNanos);

    @Test
    void requestCountsUntilTheEndOfTheNextPeriod() {
        MailboxId id = new MailboxId(1);
        activity.recordRequest(id);
        assertThat(activity.isActive(id)).isTrue();
        assertThat(activity.isActive(new MailboxId(2))).isFalse();

        nowNanos += SessionActivity.PERIOD.toNanos();
        assertThat(activity.isActive(id)).isTrue();

        nowNanos += SessionActivity.PERIOD.toNanos();
        assertThat(activity.isActive(id)).isFalse();
    }
}
