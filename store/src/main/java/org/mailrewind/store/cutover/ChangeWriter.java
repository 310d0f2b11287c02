package org.mailrewind.store.cutover;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.store.Arrival;
import org.mailrewind.store.MessagePlacer;
import org.mailrewind.store.MessageTable;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidRedirect;

/** Writes the message rows of change records to a draft of the mailbox, and adds their effects to the cutover's totals. */
final class ChangeWriter extends MessagePlacer {
    private final StoredMailbox draft;
    private final CutoverSource source;
    private final CutoverDraft cutover;
    private final Arrival arrival;
    private @Nullable ChangeEffect previousEffect;
    private MessageReadAhead readAhead;
    private List<ChangeRecord> pageChanges = List.of();

    ChangeWriter(StoredMailbox draft, CutoverSource source, CutoverDraft cutover) {
        super(draft.reader);
        this.draft = draft;
        this.source = source;
        this.cutover = cutover;
        readAhead = new MessageReadAhead(draft.messages);
        arrival = new Arrival(draft.reader.getPosition(), cutover.timeMs);
    }

    /**
     * @param keepsRows the mailbox ends deleted, so its contents stay as they are
     * @param withdrawnEffect the message's earlier effect, whose UID it keeps if its destination is the same
     */
    ChangeEffect writeChange(
            ChangeRecord change, boolean isHidden, boolean keepsRows, @Nullable ChangeEffect withdrawnEffect) {
        previousEffect = withdrawnEffect;
        StoredMessage before = change.hasBefore() && !keepsRows ? getLiveRow(change) : null;
        StoredMessage after = change.hasAfter() && !keepsRows ? placeMessage(before, change) : null;
        draft.messages.replace(before, after);
        if (before != null && after == null) {
            recordRemoval(before);
        }
        if (before != null
                && after != null
                && MessageTable.hasSameUid(before, after)
                && Flags.areEqual(before.flags(), after.flags())) {
            before = null;
            after = null;
        }
        ChangeEffect effect = new ChangeEffect(
                change.getMessageId(),
                change.getEmailId(),
                isHidden ? ChangeEffect.HIDDEN : change.getKindValue(),
                change.getCompensation(),
                before == null ? 0 : before.folderId(),
                before == null ? 0 : before.uid(),
                after == null ? 0 : after.folderId(),
                after == null ? 0 : after.uid(),
                before != null ? before.sizeBytes() : after != null ? after.sizeBytes() : 0);
        countSourceAndEmail(effect, 1);
        if (after != null) {
            getDelta(after.folderId()).addMessage(after.uid(), after.flags(), after.sizeBytes());
        }
        return effect;
    }

    /** Announces the reported change records of the next page. */
    void beginPage(List<ChangeRecord> changes) {
        pageChanges = changes;
        readAhead = new MessageReadAhead(draft.messages);
        prefetchEmails(changes);
    }

    /** Reads in one batch the emails whose messages {@code changes} create or remove. Their usage is updated from that read. */
    private void prefetchEmails(List<ChangeRecord> changes) {
        List<EmailId> emailIds = new ArrayList<>();
        for (ChangeRecord change : changes) {
            if (change.hasBefore() == change.hasAfter()) {
                continue;
            }
            EmailId id = new EmailId(change.getEmailId());
            StoredEmail derived = source.deriveEmail(id);
            if (derived == null) {
                emailIds.add(id);
            } else {
                // A later release position only delays reclaiming, and the email's next removal replaces it.
                StoredEmail.Usage usage = derived.usage();
                draft.emails.putPrefetchedEmail(
                        id,
                        derived.withUsage(new StoredEmail.Usage(
                                usage.messageCount(),
                                usage.messageIdXor(),
                                draft.reader.getPosition(),
                                usage.discarded())));
            }
        }
        draft.emails.prefetchEmails(emailIds);
    }

    void withdrawEffect(ChangeEffect effect) {
        countSourceAndEmail(effect, -1);
        if (effect.destinationFolderId() != 0) {
            getDelta(effect.destinationFolderId()).withdrawMessage(effect.destinationUid(), effect.sizeBytes());
        }
    }

    private void countSourceAndEmail(ChangeEffect effect, int sign) {
        boolean hasSource = effect.sourceFolderId() != 0;
        if (hasSource) {
            getDelta(effect.sourceFolderId()).setRemoved(effect.sourceUid(), effect.sizeBytes(), sign > 0);
        }
        if (hasSource != (effect.destinationFolderId() != 0)) {
            cutover.emails.countMessage(effect.emailId(), effect.messageId(), !hasSource, sign);
        }
    }

    private StoredMessage placeMessage(@Nullable StoredMessage before, ChangeRecord change) {
        Message message = Message.fromImage(change.getMessageId(), change.getEmailId(), change.getAfter());
        StoredMessage after = place(before, message, draft.emails);
        return change.getKind() == ChangeKind.CHANGE_KIND_RESTORED
                ? after.withShown(ShownLevel.SHOWN_LEVEL_NONE)
                : after;
    }

    /** A message that leaves its folder loses its MODSEQ and arrival, and the history tells the rest of its row. */
    private StoredMessage getLiveRow(ChangeRecord change) {
        MessageId id = new MessageId(change.getMessageId());
        MessageImage image = change.getBefore();
        long folderId = draft.folders.get(image.getFolder()).id;
        boolean leavesFolder = change.getKind() == ChangeKind.CHANGE_KIND_MOVED || !change.hasAfter();
        DeliveredMessage delivered = leavesFolder && !image.hasGuard() ? source.findDeliveredMessage(id.value()) : null;
        if (delivered != null) {
            return new StoredMessage(
                    folderId,
                    delivered.uid(),
                    id,
                    new EmailId(change.getEmailId()),
                    image.getFlags(),
                    0,
                    delivered.shown(),
                    image.getClientObserved(),
                    0,
                    0,
                    delivered.sizeBytes(),
                    delivered.headerSizeBytes(),
                    delivered.internalDateMs(),
                    0,
                    Arrival.UNKNOWN,
                    null);
        }
        StoredMessage message = readAhead.findMessage(id, countLaterChanges(change));
        if (message == null || message.folderId() != folderId) {
            throw new IllegalStateException("mailbox " + draft.id + " has no message " + id + " in folder " + folderId);
        }
        return message;
    }

    /** Counts the page's changes of later messages in the folder of {@code change}. */
    private int countLaterChanges(ChangeRecord change) {
        int count = 0;
        for (ChangeRecord other : pageChanges) {
            if (other.getMessageId() > change.getMessageId()
                    && other.getBefore().getFolder().equals(change.getBefore().getFolder())) {
                count++;
            }
        }
        return count;
    }

    private FolderDelta getDelta(long folderId) {
        return cutover.folders.getDelta(draft, folderId);
    }

    @Override
    protected long getFolderId(String name) {
        return cutover.folders.resolveDestination(draft, name);
    }

    @Override
    protected long allocateUid(long folderId) {
        return previousEffect != null && previousEffect.hasAllocatedUidIn(folderId)
                ? previousEffect.destinationUid()
                : getDelta(folderId).allocateUid();
    }

    @Override
    protected long getModseq(long folderId) {
        return getDelta(folderId).modseq;
    }

    @Override
    protected Arrival getArrival() {
        return arrival;
    }

    @Override
    protected long getCutoverNumber() {
        return cutover.getNumber();
    }

    @Override
    protected long getGuardUndo(EmailId emailId) {
        return cutover.undo;
    }

    @Override
    protected boolean isForwarded(StoredMessage message) {
        return false;
    }

    @Override
    protected void forwardUid(StoredMessage message, UidRedirect.State state) {
        FolderDelta delta = getDelta(message.folderId());
        delta.hasRedirects = true;
        String name = draft.folders.get(message.folderId()).name;
        draft.messages.putRedirect(
                message.folderId(),
                new UidRedirect(
                        message.uid(),
                        cutover.timeMs,
                        message.id(),
                        cutover.undo,
                        cutover.getNumber(),
                        name,
                        delta.modseq,
                        state,
                        isLegacy()));
    }
}
