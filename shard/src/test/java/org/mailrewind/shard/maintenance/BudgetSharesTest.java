package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.maintenance.BudgetShares.Share;

class BudgetSharesTest {
    private static final long BUDGET_BYTES = 4000;

    @Test
    void largestMailboxGivesUpItsHistoryFirst() {
        assertThat(computeShares(9400, 10_000, 3000, 1, 1, 1))
                .containsExactly(new Share(new MailboxId(1), 10_000, 600));
        assertThat(computeShares(10_000, 10_000, 3000, 1, 1, 1))
                .containsExactly(new Share(new MailboxId(1), 10_000, 200), new Share(new MailboxId(2), 3000, 2800));
    }

    @Test
    void similarMailboxesLeaveTheExcessToTheShardsWindow() {
        assertThat(computeShares(3000, 2500, 2000, 2000)).isEmpty();
    }

    private static List<Share> computeShares(long excessBytes, long... sizes) {
        Map<MailboxId, Long> bytesByMailbox = new HashMap<>();
        for (long size : sizes) {
            bytesByMailbox.put(new MailboxId(bytesByMailbox.size() + 1L), size);
        }
        return BudgetShares.compute(bytesByMailbox, BUDGET_BYTES, excessBytes).shares();
    }
}
