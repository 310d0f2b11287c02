package org.mailrewind.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;

class RecentWritesTest {
    @Test
    void boundsEvictedWritesAndKeepsRecentOnesExact() {
        int writeCount = 50_000;
        RecentWrites writes = new RecentWrites(0);
        for (long position = 1; position <= writeCount; position++) {
            writes.addWrite(new MailboxId(position), position);
        }
        for (long position = 1; position <= writeCount; position++) {
            assertThat(writes.getPositionBound(new MailboxId(position)))
                    .isBetween(position, Math.max(position, writeCount - 12_000));
        }
    }
}
