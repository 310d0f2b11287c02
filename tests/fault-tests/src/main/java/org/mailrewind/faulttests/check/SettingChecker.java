package org.mailrewind.faulttests.check;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.SettingAccess;
import org.mailrewind.faulttests.history.Timelines;

/** Requires that a read of a setting returns the last acknowledged value, or that of a concurrent or unanswered write. */
final class SettingChecker implements Checker {
    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        Map<String, List<SettingAccess>> writesByName = mailbox.settingAccesses().stream()
                .filter(SettingAccess::write)
                .collect(Collectors.groupingBy(SettingAccess::name));
        for (SettingAccess access : mailbox.settingAccesses()) {
            List<SettingAccess> writes = writesByName.getOrDefault(access.name(), List.of());
            if (!access.write() && !isExplained(access, writes)) {
                violations.accept(new Violation(Promise.SETTING_SURVIVES, access + " contradicts " + writes));
            }
        }
    }

    /** @param writes sequential, oldest first */
    private static boolean isExplained(SettingAccess read, List<SettingAccess> writes) {
        boolean acknowledgedValue = false;
        for (SettingAccess write : writes) {
            boolean acknowledged = write.outcome() == Outcome.ACKNOWLEDGED;
            if (acknowledged && write.interval().precedes(read.interval())) {
                acknowledgedValue = write.value();
            } else if ((acknowledged || write.outcome() == Outcome.UNKNOWN)
                    && !read.interval().precedes(write.interval())
                    && write.value() == read.value()) {
                return true;
            }
        }
        return acknowledgedValue == read.value();
    }
}
