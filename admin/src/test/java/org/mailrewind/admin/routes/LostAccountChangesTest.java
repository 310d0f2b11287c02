package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.admin.routes.LostAccountChanges.Change;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.Origin;

class LostAccountChangesTest {
    private static final long STATE_TIME_MS = Duration.ofDays(1).toMillis();
    private static final List<AuditEntry> AUDIT_LOG = List.of(
            createEntry("mailbox update", "old@example.org, new password", 1),
            createEntry("mailbox update", "ann@example.org, new password, quota 5 bytes", STATE_TIME_MS - 1),
            createEntry("mailbox update", "bob@example.org, quota 5 bytes", STATE_TIME_MS),
            createEntry("mailbox delete", "op7: eve@example.org", STATE_TIME_MS + 1));

    private static AuditEntry createEntry(String action, String detail, long timeMs) {
        return AuditEntry.newBuilder()
                .setAction(action)
                .setDetail(detail)
                .setOrigin(Origin.newBuilder().setTimeMs(timeMs))
                .build();
    }

    @Test
    void recentPasswordChangesAndDeletionsOfALossyShardAreListed() {
        assertThat(LostAccountChanges.listChanges(AUDIT_LOG, Map.of(0, STATE_TIME_MS), 1))
                .containsExactly(
                        new Change("ann@example.org", "password", STATE_TIME_MS - 1),
                        new Change("eve@example.org", "deletion", STATE_TIME_MS + 1));
    }

    @Test
    void unknownStateTimeListsAllAndOtherShardsNone() {
        assertThat(LostAccountChanges.listChanges(AUDIT_LOG, Map.of(0, 0L), 1)).hasSize(3);
        assertThat(LostAccountChanges.listChanges(AUDIT_LOG, Map.of(), 1)).isEmpty();
    }
}
