package org.mailrewind.shard.machine;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CopyStatus;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.shard.machine.Selector.KeywordLimit;
import org.mailrewind.shard.machine.Selector.Page;
import org.mailrewind.store.CopyStage;
import org.mailrewind.store.Folder;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.QuotaReservations;
import org.mailrewind.store.legacy.GuardAdoption;

/** The requests of a COPY with a {@code stage_id}, which copies all its messages or none. */
final class CopyCommands {
    private final VerbLog log;
    private final MailboxWriter mailbox;
    private final long truncationUid;
    private final MessageCommands messages;

    CopyCommands(VerbLog log, long truncationUid) {
        this.log = log;
        this.mailbox = log.mailbox();
        this.truncationUid = truncationUid;
        messages = new MessageCommands(log, truncationUid);
    }

    MailboxResponse copyPage(TransferMessages request) {
        Selection selection = request.getSelection();
        if (selection.getResumed()) {
            CopyStage stage = findStage(request.getStageId());
            return stage == null
                    ? discardStage(request.getStageId())
                    : stagePage(stage, selection, selectPage(selection));
        }
        Folder destination = Refusals.requireDestination(mailbox, request.getDestination());
        Page page = selectPage(selection);
        if (page.resumeUid() == 0) {
            return messages.copy(request, page, destination);
        }
        if (mailbox.hasOpenStage()) {
            return createResponse(CopyStatus.COPY_STATUS_BUSY);
        }
        if (mailbox.hasOverlay()) {
            // The writer still reads through the overlay, so even after its last rows the stage needs another command.
            mailbox.getOverlay().settle();
            return createResponse(CopyStatus.COPY_STATUS_SETTLING);
        }
        CopyStage.open(
                log.shard(),
                mailbox,
                request.getStageId(),
                destination,
                Integer.toUnsignedLong(request.getSkippedUidCount()),
                selection.getRequireAll());
        return stagePage(Objects.requireNonNull(mailbox.findCopyStage()), selection, page);
    }

    MailboxResponse publishStage(long stageId) {
        CopyStage stage = findStage(stageId);
        if (stage == null) {
            return discardStage(stageId);
        }
        checkStage(stage, 0);
        UidSet.Builder withdrawnUids = new UidSet.Builder();
        stage.publish(HistoryRecord.newBuilder().setClientAddress(log.clientAddress()), withdrawnUids::add);
        return MailboxResponse.newBuilder()
                .setPlaced(startPlaced(stage)
                        .setWithdrawnUids(withdrawnUids.build().toProto()))
                .build();
    }

    MailboxResponse discardStage(long stageId) {
        if (mailbox.findCopyStage() != null && mailbox.getOverlay().header.stageId == stageId) {
            mailbox.discardStage();
        }
        return createResponse(CopyStatus.COPY_STATUS_DISCARDED);
    }

    private @Nullable CopyStage findStage(long stageId) {
        CopyStage stage = mailbox.findCopyStage();
        return stage != null && stage.canContinue(stageId) ? stage : null;
    }

    private Page selectPage(Selection selection) {
        Page page = Selector.select(log, selection, truncationUid, KeywordLimit.of(log));
        page.checkComplete();
        return page;
    }

    private MailboxResponse stagePage(CopyStage stage, Selection selection, Page page) {
        checkStage(stage, page.getSizeBytes());
        Refusals.checkFamilySizes(mailbox, page.messages());
        Refusals.checkLimit(
                (long) stage.getStagedCount() + page.messages().size(),
                MessageId.MAX_ORDINAL + 1L,
                "messages of a COPY");
        GuardAdoption.adoptSelection(mailbox, page.messages());
        List<CopyStage.Source> sources = page.messages().stream()
                .map(selected -> new CopyStage.Source(
                        mailbox.refreshMessage(selected.message()), selected.getUid(), log.nameMessage(selected)))
                .toList();
        long[] uids = stage.addSources(sources);
        Placed.Builder placed = startPlaced(stage);
        for (int index = 0; index < uids.length; index++) {
            if (uids[index] != 0) {
                placed.addSourceUids((int) sources.get(index).uid()).addUids((int) uids[index]);
            }
        }
        return messages.finishPage(page, selection.getFolderId())
                .setPlaced(placed)
                .setCopyStatus(CopyStatus.COPY_STATUS_STAGED)
                .build();
    }

    private void checkStage(CopyStage stage, long addedBytes) {
        if (stage.lacksRequiredSource()) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_EMAIL, "a message no longer exists");
        }
        long sizeBytes = stage.getSizeBytes() + addedBytes;
        if (mailbox.getQuotaBytes() != 0 && sizeBytes > 0) {
            Refusals.checkQuota(
                    mailbox, sizeBytes, new QuotaReservations(log.shard(), mailbox.getId()).getTotalBytes());
        }
    }

    private static Placed.Builder startPlaced(CopyStage stage) {
        return Placed.newBuilder().setUidValidity((int) stage.getDestination().getUidValidity());
    }

    private static MailboxResponse createResponse(CopyStatus status) {
        return MailboxResponse.newBuilder().setCopyStatus(status).build();
    }
}
