package org.mailrewind.admin.routes;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;

/** Finds the password changes and deletions that a lossy recovery may have taken back, which reopens those accounts. */
final class LostAccountChanges {
    /** An action is audited before its shard applies it, which a retry or an outage can delay. */
    private static final Duration MARGIN = Duration.ofHours(1);

    private static final String PASSWORD_DETAIL = ", new password";

    /** @param change {@code password} or {@code deletion} */
    record Change(String address, String change, long timeMs) {}

    private LostAccountChanges() {}

    /** @param stateTimesMs for each shard with a lossy recovery, the time before which its survivor had every write */
    static List<Change> listChanges(List<AuditEntry> auditLog, Map<Integer, Long> stateTimesMs, int shardCount) {
        return auditLog.stream()
                .flatMap(entry -> parseChange(entry).stream())
                .filter(change -> {
                    Long stateTimeMs = stateTimesMs.get(
                            MailboxId.of(new Address(change.address())).getShardIndex(shardCount));
                    return stateTimeMs != null && change.timeMs() >= stateTimeMs - MARGIN.toMillis();
                })
                .toList();
    }

    private static Optional<Change> parseChange(AuditEntry entry) {
        String detail = entry.getDetail();
        long timeMs = entry.getOrigin().getTimeMs();
        if (entry.getAction().equals("mailbox delete")) {
            return Optional.of(new Change(detail.substring(detail.indexOf(' ') + 1), "deletion", timeMs));
        }
        return entry.getAction().equals("mailbox update") && detail.contains(PASSWORD_DETAIL)
                ? Optional.of(new Change(detail.substring(0, detail.lastIndexOf(PASSWORD_DETAIL)), "password", timeMs))
                : Optional.empty();
    }
}
