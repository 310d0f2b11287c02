package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import java.util.Arrays;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The life cycle of a mailbox's overlay, which holds the rows of a staged cutover. Reads ignore it while it is open,
 * and consult it from its publication until it has been folded into the base.
 */
public final class Overlay {
    /** Folding this many rows occupies the apply thread about as long as a staged part does. */
    public static final int SETTLE_ROW_COUNT = 2048;

    private static final int SETTLE_SIZE_BYTES = 1 << 20;
    private static final int RELEASED_SETTLE_ROW_COUNT = 400;

    public final StageHeader header;

    private final MailboxWriter mailbox;
    private final Rows rows;
    private final MailboxId id;

    Overlay(ShardWriter shard, MailboxWriter mailbox) {
        this.mailbox = mailbox;
        rows = shard.rows;
        id = mailbox.id;
        header = StageHeader.read(rows, id);
    }

    /** Returns whether stage {@code stageId} is open and has exactly the parts before {@code partIndex}. */
    public static boolean expectsPart(StoredMailbox mailbox, long stageId, int partIndex) {
        return mailbox.hasOpenStage()
                && Arrays.equals(
                        mailbox.rows.get(STATE, Keys.of(mailbox.id, Keys.STAGE_PROGRESS)),
                        encodeProgress(stageId, partIndex));
    }

    /** Counts a part, and returns false if it is not the next one. Part 0 opens its stage if there is no overlay. */
    public boolean admitPart(long undo, long stageId, int partIndex) {
        if (partIndex == 0 && !mailbox.hasOverlay()) {
            open(undo, stageId);
            mailbox.flush();
        } else if (!expectsPart(mailbox, stageId, partIndex)) {
            return false;
        }
        rows.put(STATE, Keys.of(id, Keys.STAGE_PROGRESS), encodeProgress(stageId, partIndex + 1));
        return true;
    }

    /** The mailbox must have no overlay. */
    void open(long undo, long stageId) {
        if (header.undo != undo) {
            header.discardedIds.clear();
        }
        header.undo = undo;
        header.stageId = stageId;
        header.addedRetainedBytes = 0;
        mailbox.head.stageState = MailboxHead.STAGE_OPEN;
    }

    boolean isOpen() {
        return mailbox.hasOpenStage();
    }

    public void publish() {
        close(MailboxHead.STAGE_PUBLISHED);
    }

    /** Discards the stage, if it is open. */
    public void discard() {
        if (isOpen()) {
            header.discardedIds.add(header.stageId);
            header.folders.clear();
            close(MailboxHead.STAGE_DISCARDED);
            mailbox.flush();
        }
    }

    /** Folds some rows of a published stage, or deletes some of a discarded one. Returns whether none remain. */
    public boolean settle() {
        boolean published = mailbox.head.stageState == MailboxHead.STAGE_PUBLISHED;
        if (published || mailbox.head.stageState == MailboxHead.STAGE_DISCARDED) {
            // Release 0.1.0 staged its records outside the overlay.
            byte[] records = Keys.of(id, Keys.STAGED_RECORD, header.stageId);
            if (!settleRange(Keys.of(id, Keys.STAGE_PROGRESS), Keys.of(id, Keys.STAGED_RECORD), published)
                    || (!published && !settleRange(records, Encoder.getPrefixEnd(records), false))) {
                mailbox.flush();
                return false;
            }
            mailbox.head.stageState = MailboxHead.STAGE_NONE;
            mailbox.flush();
        }
        rows.delete(META, new PendingTask(id, 0).getKey());
        return true;
    }

    public void flush() {
        header.write(rows, id);
    }

    private void close(int state) {
        mailbox.head.stageState = state;
        header.settledKey = Keys.of(id, Keys.STAGE_PROGRESS);
        rows.put(META, new PendingTask(id, 0).getKey(), Keys.EMPTY_VALUE);
    }

    private boolean settleRange(byte[] from, byte[] to, boolean fold) {
        boolean isReleasedLevel = !mailbox.reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2);
        int remainingRowCount = isReleasedLevel ? RELEASED_SETTLE_ROW_COUNT : SETTLE_ROW_COUNT;
        long remainingBytes = isReleasedLevel ? Long.MAX_VALUE : SETTLE_SIZE_BYTES;
        byte[] start = Arrays.compareUnsigned(header.settledKey, from) > 0 ? header.settledKey : from;
        try (Cursor cursor = rows.scan(STATE, start, to)) {
            while (cursor.next()) {
                byte[] key = cursor.getKey();
                if (remainingRowCount-- == 0 || remainingBytes < 0) {
                    header.settledKey = key;
                    return false;
                }
                if (fold && key[Long.BYTES] == Keys.OVERLAY) {
                    remainingBytes -= OverlayRows.fold(rows, cursor);
                }
                rows.delete(STATE, key);
            }
        }
        return true;
    }

    private static byte[] encodeProgress(long stageId, int partCount) {
        return new Encoder().putVarint(stageId).putVarint(partCount).build();
    }
}
