package org.mailrewind.imap.command;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CopyStatus;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.imap.session.MailboxAccess;
import org.mailrewind.imap.session.SelectionPages;
import org.mailrewind.imap.syntax.ImapException;

/** Copies any number of messages, or none (RFC 9051 6.4.7): it stages the pages, and then publishes them at once. */
final class AtomicCopy {
    /** No attempt starts after this time. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    /** Leaves the last attempt a quarter of the time in which a write must be answered during an undo. */
    private static final Duration START_TIMEOUT_DURING_UNDO = Duration.ofMillis(1500);

    private static final long RETRY_DELAY_MS = 25;
    private static final int MAX_BACKOFF_SHIFT = 6;
    private static final long MIN_SKIPPED_UID_COUNT = 1 << 12;
    private static final long MAX_SKIPPED_UID_COUNT = 1 << 24;

    private final MailboxAccess mailbox;
    private final Selection selection;
    private final TransferMessages.Builder transfer;
    private final long startNanos = System.nanoTime();

    AtomicCopy(MailboxAccess mailbox, Selection selection, String destination) {
        this.mailbox = mailbox;
        this.selection = selection;
        transfer = TransferMessages.newBuilder().setDestination(destination);
    }

    /** The first attempt skips no UID, so only a destination that gets other mail meanwhile has a gap. */
    Placed copyMessages() {
        long skippedUidCount = Math.max(
                MIN_SKIPPED_UID_COUNT, UidSet.fromProto(selection.getUids()).size());
        for (int shift = 0; ; shift = Math.min(shift + 1, MAX_BACKOFF_SHIFT)) {
            Placed placed = attemptCopy();
            if (placed != null) {
                return placed;
            }
            transfer.setSkippedUidCount((int) Math.min(MAX_SKIPPED_UID_COUNT, skippedUidCount << shift));
            // A cutover that has discarded the stage needs the overlay next.
            waitBeforeRetry(RETRY_DELAY_MS << shift);
        }
    }

    /** Returns null if the shard has discarded the stage. */
    private @Nullable Placed attemptCopy() {
        long stageId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        transfer.setStageId(stageId);
        SelectionPages pages = mailbox.splitSelection(selection);
        MailboxResponse response = sendPage(pages);
        while (response.getCopyStatus() == CopyStatus.COPY_STATUS_BUSY
                || response.getCopyStatus() == CopyStatus.COPY_STATUS_SETTLING) {
            if (response.getCopyStatus() == CopyStatus.COPY_STATUS_BUSY) {
                waitBeforeRetry(RETRY_DELAY_MS);
            } else if (mailbox.isUndoActive()) {
                waitBeforeRetry(0);
            }
            response = sendPage(pages);
        }
        if (response.getCopyStatus() == CopyStatus.COPY_STATUS_APPLIED) {
            // One page has held every message. Further requests only report the spanned UIDs.
            transfer.clearStageId().setDestinationId(response.getFolderId());
            pages.advancePage(response);
            while (pages.hasPage()) {
                pages.advancePage(sendPage(pages));
            }
            return response.getPlaced();
        }
        try {
            return completeStage(pages, response);
        } catch (RuntimeException e) {
            mailbox.discardCopy(stageId);
            throw e;
        }
    }

    private @Nullable Placed completeStage(SelectionPages pages, MailboxResponse firstResponse) {
        Placed.Builder staged = Placed.newBuilder();
        MailboxResponse response = firstResponse;
        while (response.getCopyStatus() == CopyStatus.COPY_STATUS_STAGED) {
            // Merging would grow the lists by exactly one page, which takes quadratic time.
            response.getPlaced().getSourceUidsList().forEach(staged::addSourceUids);
            response.getPlaced().getUidsList().forEach(staged::addUids);
            pages.advancePage(response);
            response = pages.hasPage()
                    ? sendPage(pages)
                    : mailbox.write(MailboxRequest.newBuilder().setPublishCopy(transfer.getStageId()));
        }
        return response.getCopyStatus() == CopyStatus.COPY_STATUS_APPLIED
                ? removeWithdrawnCopies(staged, response.getPlaced())
                : null;
    }

    private static Placed removeWithdrawnCopies(Placed.Builder staged, Placed publication) {
        UidSet withdrawnUids = UidSet.fromProto(publication.getWithdrawnUids());
        Placed.Builder placed = Placed.newBuilder().setUidValidity(publication.getUidValidity());
        for (int index = 0; index < staged.getUidsCount(); index++) {
            if (!withdrawnUids.contains(Integer.toUnsignedLong(staged.getUids(index)))) {
                placed.addSourceUids(staged.getSourceUids(index)).addUids(staged.getUids(index));
            }
        }
        return placed.build();
    }

    private MailboxResponse sendPage(SelectionPages pages) {
        return mailbox.write(MailboxRequest.newBuilder().setCopy(transfer.setSelection(pages.buildPage())));
    }

    private void waitBeforeRetry(long delayMs) {
        Duration timeout = mailbox.isUndoActive() ? START_TIMEOUT_DURING_UNDO : START_TIMEOUT;
        if (Duration.ofNanos(System.nanoTime() - startNanos).plusMillis(delayMs).compareTo(timeout) > 0) {
            throw ImapException.no("[INUSE] Other large changes of the mailbox are in progress; nothing was copied");
        }
        MailboxAccess.awaitResult(new CompletableFuture<>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS));
    }
}
