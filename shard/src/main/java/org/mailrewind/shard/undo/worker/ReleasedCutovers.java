package org.mailrewind.shard.undo.worker;

import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.Diffs;
import org.mailrewind.replay.Notice;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.store.StoredMailbox;

/** Builds the single-command cutover of release 0.1.0, so that a commit goes on during a rolling upgrade. */
final class ReleasedCutovers {
    private static final int MAX_CHANGE_COUNT = 2048;
    private static final int MAX_DIFF_SIZE_BYTES = 512 * 1024;
    private static final int MAX_SIZE_BYTES = 2 << 20;

    /** The apply thread computes these rows, so each counts several times. */
    private static final int ROW_COUNT_PER_CHANGE = 16;

    private ReleasedCutovers() {}

    /** Returns null if the cutover does not fit one command. {@code replayer} has caught up with {@code mailbox}. */
    static @Nullable MailboxCutover buildCutover(
            long undo, MailboxReplayer replayer, StoredMailbox mailbox, long timeMs) {
        ReplayedDiff source = new ReplayedDiff(replayer, mailbox);
        if (source.listChangedIds().length > MAX_CHANGE_COUNT) {
            return null;
        }
        MailboxDiff diff = replayer.computeDiff(mailbox);
        if (diff.getSerializedSize() > MAX_DIFF_SIZE_BYTES) {
            return null;
        }
        MailboxCutover.Builder cutover = MailboxCutover.newBuilder()
                .setMailbox(mailbox.getId().value())
                .setVersion(mailbox.getVersion())
                .setDiff(diff)
                .setTotals(replayer.computeTotals(mailbox));
        if (Diffs.needsNotice(diff)) {
            byte[] notice = new Notice(
                            undo,
                            replayer.getAddress(),
                            timeMs,
                            diff,
                            id -> source.describeEmail(id).getSubject(),
                            false)
                    .toBytes();
            cutover.getNoticeBuilder()
                    .getContentBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(notice))
                    .setSizeBytes(notice.length);
        }
        MailboxCutover built = cutover.build();
        return built.getSerializedSize() <= MAX_SIZE_BYTES ? built : null;
    }

    static int estimateRowCount(MailboxCutover cutover) {
        return ROW_COUNT_PER_CHANGE * (1 + cutover.getDiff().getChangesCount());
    }
}
