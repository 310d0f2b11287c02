package org.mailrewind.shard.undo.worker;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.EncodedPart;
import org.mailrewind.store.cutover.PartBuilder;

/**
 * Builds the parts of one mailbox's cutover from its replay. Log each part, and build the next from a later view, until
 * one has the outcome {@code DONE}. One thread uses it at a time. Discard it after an exception.
 */
public final class CutoverBuilder {
    /**
     * If a write takes longer to replay than to apply, each part of a stage has more writes to follow than the previous one.
     * The stage would then never use up a budget that counts parts.
     */
    private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final long undo;
    private final MailboxReplayer replayer;
    private final PartBuilder parts;
    private boolean isSinglePart;
    private boolean isPublished;

    /** A change of leader can lose a part that this builder has counted. */
    private @Nullable CutoverPart lastStagedPart;

    /**
     * @param firstOpenUndo the lowest undo that can still cut a mailbox over
     * @param maxInlineChangeCount a cutover with more changes is staged
     */
    public CutoverBuilder(long undo, long firstOpenUndo, MailboxReplayer replayer, int maxInlineChangeCount) {
        this.undo = undo;
        this.replayer = replayer;
        parts = new PartBuilder(maxInlineChangeCount, firstOpenUndo);
    }

    /** Returns whether the commit of {@code undo} has nothing left to do for the mailbox. */
    public static boolean isFinished(@Nullable StoredMailbox mailbox, long undo) {
        return mailbox == null || (mailbox.hasAppliedUndo(undo) && !mailbox.hasOverlay());
    }

    /** Returns whether the last part is the whole cutover, unless it conflicts. */
    public boolean isSinglePart() {
        return isSinglePart;
    }

    /** Returns whether the last part belongs to a stage. */
    boolean isStaging() {
        return parts.isStaging();
    }

    /** Returns whether the mailbox has an open stage that this builder can continue. */
    boolean ownsStage(StoredMailbox mailbox) {
        return parts.canContinueStage(mailbox) || parts.isLastPartMissing(mailbox);
    }

    /** Returns whether the mailbox's writes must be refused until the next part. None conflicts with the final folding. */
    public boolean needsExclusiveAccess() {
        return !isPublished && parts.isOutpaced();
    }

    /**
     * Replays the mailbox's newer verbs, and returns the next part. The mailbox must not be {@linkplain #isFinished finished}.
     *
     * @return null below the latest feature level, because replay has only the latest rules; the commit then waits for the upgrade
     */
    public @Nullable CutoverPart buildNextPart(StoredMailbox mailbox, long timeMs, BooleanSupplier isCancelled) {
        if (parts.isLastPartMissing(mailbox)) {
            return lastStagedPart;
        }
        isSinglePart = false;
        isPublished = mailbox.hasAppliedUndo(undo);
        CutoverPart.Builder part =
                CutoverPart.newBuilder().setMailbox(mailbox.getId().value());
        if (mailbox.getFeatureLevel() != FeatureLevel.LATEST) {
            return null;
        }
        EncodedPart encoded = parts.findSettlement(mailbox);
        if (encoded == null) {
            long startNanos = System.nanoTime();
            replayer.catchUp(mailbox, isCancelled);
            if (parts.isStaging() && System.nanoTime() - startNanos > MAX_CATCH_UP_NANOS) {
                parts.throttleWrites();
            }
            encoded = parts.buildPart(mailbox, new ReplayedDiff(replayer, mailbox), createNoticeHeader(timeMs));
        }
        if (encoded.isSealed()) {
            isSinglePart = !parts.isStaging();
            part.setTotals(replayer.getSerializedTotals(mailbox));
        }
        CutoverPart built =
                part.setData(encoded.data()).setRowCount(encoded.rowCount()).build();
        lastStagedPart = parts.isStaging() ? built : null;
        return built;
    }

    private NoticeRoot createNoticeHeader(long timeMs) {
        return NoticeRoot.newBuilder()
                .setUndo(undo)
                .setRecipient(replayer.getAddress().value())
                .setMailboxId(replayer.getId().value())
                .setTimeMs(timeMs)
                .build();
    }
}
