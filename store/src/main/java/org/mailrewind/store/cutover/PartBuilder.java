package org.mailrewind.store.cutover;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.store.AppliedUndos;
import org.mailrewind.store.Overlay;
import org.mailrewind.store.StageHeader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.legacy.GuardAdoption;

/**
 * Turns one mailbox's diff into the parts of its cutover (journal/design/cutover-parts.md). One thread uses it at a time.
 *
 * <p>A cutover that fits one part writes its rows directly. A larger one stages them in the mailbox's overlay while the
 * mailbox keeps serving; its sealed part publishes the overlay, and further parts fold it.
 */
public final class PartBuilder {
    public static final int MAX_PAGE_CHANGE_COUNT = 32;

    /** A page is one row, which no part can split. It is a quarter of the largest log entry. */
    static final int MAX_PAGE_BYTES = 2 << 20;

    private static final int MAX_DIRECT_SIZE_BYTES = 1 << 20;
    private static final int MAX_STAGED_SIZE_BYTES = 512 * 1024;
    private static final int MIN_PART_ROW_COUNT = 32;

    /** A change has 4 rows, unless it has keywords or is alone in its UID chunk. */
    private static final int MAX_ROWS_PER_CHANGE = 5;

    private final int maxDirectChangeCount;
    private final long firstOpenUndo;
    private final WriteThrottle throttle = new WriteThrottle();
    private int pageChangeCount;
    private @Nullable CutoverDraft stage;
    private int stagedPartCount;
    private int stageCount;
    private long lastVersion;

    /**
     * @param maxDirectChangeCount a cutover with more changes is staged, in parts of half as many
     * @param firstOpenUndo see {@link AppliedUndos#withCutover}
     */
    public PartBuilder(int maxDirectChangeCount, long firstOpenUndo) {
        this.firstOpenUndo = firstOpenUndo;
        this.maxDirectChangeCount = maxDirectChangeCount;
        pageChangeCount = Math.clamp(maxDirectChangeCount, 1, MAX_PAGE_CHANGE_COUNT);
    }

    /** Fails a replay with a change record that is too large for a page, while its undo can still be aborted. */
    public static void checkChangeSize(int sizeBytes) {
        if (sizeBytes > MAX_PAGE_BYTES) {
            throw new OversizedChangeException(
                    "the repair would give a message " + sizeBytes + " bytes of keywords; the limit is "
                            + MAX_PAGE_BYTES + ", so choose a later rewind point or skip the mailbox");
        }
    }

    /** One change record exceeds {@link #MAX_PAGE_BYTES}, or the notice of all exceeds the size of an email. */
    public static final class OversizedChangeException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        OversizedChangeException(String message) {
            super(message);
        }
    }

    /** Returns whether the mailbox's writes must be refused for the next part, so that the cutover ends. */
    public boolean isOutpaced() {
        return throttle.refusesWrites();
    }

    /** Starts refusing writes whatever rework they have caused, because replaying them takes too long. */
    public void throttleWrites() {
        throttle.revokeBudget();
    }

    /** Returns whether the last part belongs to a stage. */
    public boolean isStaging() {
        return stage != null;
    }

    /** Returns whether the mailbox's open stage is this builder's, and has all parts so far. */
    public boolean canContinueStage(StoredMailbox mailbox) {
        return stage != null && Overlay.expectsPart(mailbox, stage.stageId, stagedPartCount);
    }

    /** Returns whether the mailbox's open stage is this builder's, and lacks only the last part. Log that part again. */
    public boolean isLastPartMissing(StoredMailbox mailbox) {
        return stage != null && Overlay.expectsPart(mailbox, stage.stageId, stagedPartCount - 1);
    }

    /**
     * Returns the next part if the mailbox has an overlay to fold, that of another attempt to delete, or pending returns to convert. Otherwise call
     * {@link #buildPart}. {@code mailbox} must include the effect of the previous part.
     */
    public @Nullable EncodedPart findSettlement(StoredMailbox mailbox) {
        if (stage != null
                && (!canContinueStage(mailbox)
                        || (!stage.queue.exceedsPart() && stage.folders.isOvertakenBy(mailbox)))) {
            stage = null;
        }
        if (stage != null) {
            return null;
        }
        if (mailbox.hasOverlay()) {
            return EncodedPart.encodeSettlement(StageHeader.read(mailbox.rows, mailbox.id).stageId);
        }
        // A conversion after the cutover would bring back a guard that the cutover has ended.
        return GuardAdoption.hasUnconvertedRows(mailbox) ? EncodedPart.encodeAdoption() : null;
    }

    /**
     * Returns the next part for a mailbox that is not cut over, and for which {@link #findSettlement} returned null.
     *
     * @param noticeHeader the notice's root without its records, which also gives the undo and the present time
     */
    public EncodedPart buildPart(StoredMailbox mailbox, CutoverSource source, NoticeRoot noticeHeader) {
        try {
            return buildDraftPart(mailbox, source, noticeHeader);
        } catch (CutoverDraft.OversizedPageException _) {
            // A message stays on its page, so smaller pages need a new attempt.
            pageChangeCount = Math.max(1, pageChangeCount / 4);
            stage = null;
            stageCount = 0;
            EncodedPart settlement = findSettlement(mailbox);
            return settlement != null ? settlement : buildPart(mailbox, source, noticeHeader);
        }
    }

    private EncodedPart buildDraftPart(StoredMailbox mailbox, CutoverSource source, NoticeRoot noticeHeader) {
        if (stage != null) {
            return buildStagedPart(stage, mailbox, source);
        }
        long[] changedIds = source.listChangedIds();
        if (changedIds.length <= maxDirectChangeCount && stageCount == 0) {
            int maxRowCount = MIN_PART_ROW_COUNT + MAX_ROWS_PER_CHANGE * maxDirectChangeCount;
            PartQueue queue = new PartQueue(false, maxRowCount, MAX_DIRECT_SIZE_BYTES);
            CutoverSeal seal = queueRows(
                    new CutoverDraft(noticeHeader, firstOpenUndo, 0, mailbox, createPages(changedIds), queue),
                    mailbox,
                    source);
            if (seal != null) {
                return EncodedPart.encodeRows(mailbox, 0, 0, queue.takePart(), seal);
            }
        }
        source.takeTouchedIds();
        long stageId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        PartQueue queue = new PartQueue(true, MIN_PART_ROW_COUNT + 2 * maxDirectChangeCount, MAX_STAGED_SIZE_BYTES);
        stage = new CutoverDraft(noticeHeader, firstOpenUndo, stageId, mailbox, createPages(changedIds), queue);
        stagedPartCount = 0;
        stageCount++;
        return buildStagedPart(stage, mailbox, source);
    }

    private ChangePages createPages(long[] changedIds) {
        return new ChangePages(changedIds, pageChangeCount);
    }

    private EncodedPart buildStagedPart(CutoverDraft draft, StoredMailbox mailbox, CutoverSource source) {
        if (stageCount == 1 && draft.pages.isInFirstPass()) {
            throttle.onFirstPassPart();
        }
        CutoverSeal seal = draft.queue.exceedsPart() ? null : queueRows(draft, mailbox, source);
        return EncodedPart.encodeRows(mailbox, draft.stageId, stagedPartCount++, draft.queue.takePart(), seal);
    }

    private @Nullable CutoverSeal queueRows(CutoverDraft draft, StoredMailbox mailbox, CutoverSource source) {
        CutoverSeal seal = draft.queueRows(mailbox, source);
        throttle.onPart(mailbox.getVersion() != lastVersion, draft.pages.countPendingPages());
        lastVersion = mailbox.getVersion();
        return seal;
    }
}
