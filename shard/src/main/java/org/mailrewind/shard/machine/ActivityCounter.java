package org.mailrewind.shard.machine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ActivityKind;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.store.ActivityTable;

/** Classifies deliveries and moves for the {@link ActivityTable}. */
record ActivityCounter(VerbLog log) {
    /** {@code messageIdHash} is zero for an email without a Message-ID. */
    void countDelivery(Deliver deliver, EmailId emailId, long messageIdHash) {
        // The hash is always odd.
        long sourceHash = isAtLevel5() ? messageIdHash >>> 1 : messageIdHash;
        countEvent(
                classifyVerdict(deliver),
                messageIdHash == 0 ? emailId.value() : sourceHash,
                new ActivityTable.Sample(log.mailbox().getId(), emailId));
    }

    /** Counts one MOVE or COPY, whatever its number of messages. Emptying Junk into Trash is no correction. */
    void countTransfer(String source, String destination) {
        boolean leavesJunk = source.equals(FolderNames.JUNK) && !FolderNames.isJunkOrTrash(destination);
        if (leavesJunk || (destination.equals(FolderNames.JUNK) && !FolderNames.isJunkOrTrash(source))) {
            countEvent(
                    leavesJunk ? ActivityKind.MOVED_OUT_OF_JUNK : ActivityKind.MOVED_INTO_JUNK,
                    log.mailbox().getId().value(),
                    null);
        }
    }

    private boolean isAtLevel5() {
        return log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
    }

    private void countEvent(ActivityKind kind, long sourceHash, ActivityTable.@Nullable Sample sample) {
        if (!log.isLegacy()) {
            String address = Objects.requireNonNull(
                            log.shard().findAccount(log.mailbox().getId()))
                    .address();
            new ActivityTable(log.shard())
                    .countEvent(address.substring(address.lastIndexOf('@') + 1), kind, sourceHash, sample);
        }
    }

    private ActivityKind classifyVerdict(Deliver deliver) {
        Verdict verdict = Deliveries.getSiteVerdict(deliver);
        if (verdict.getTargetsCount() == 0) {
            return ActivityKind.DISCARDED;
        }
        String folder = FolderNames.normalize(verdict.getTargets(0).getFolder());
        return switch (folder) {
            case FolderNames.INBOX -> ActivityKind.INBOX;
            case FolderNames.JUNK -> ActivityKind.JUNK;
            // A missing folder stands for INBOX.
            default ->
                deliver.getFoldersList().contains(folder) || !isAtLevel5()
                        ? ActivityKind.OTHER_FOLDER
                        : ActivityKind.INBOX;
        };
    }
}
