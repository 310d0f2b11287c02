package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.kv.Rows;

/** Reads one mailbox, deleted or not, in a view or a transaction. One thread uses an instance. */
public sealed class StoredMailbox permits MailboxWriter {
    public final ShardReader reader;
    public final Rows rows;
    public final MailboxId id;
    public final MailboxHead head;
    public final FolderTable folders;
    public final MessageTable messages;
    public final EmailTable emails;
    public final HistoryTable history;

    /** Null until it is read. */
    @Nullable
    Horizon horizon;

    public StoredMailbox(ShardReader reader, Rows baseRows, MailboxId id, MailboxHead head) {
        this.reader = reader;
        this.rows = head.stageState == MailboxHead.STAGE_PUBLISHED ? new OverlayRows(baseRows, true) : baseRows;
        this.id = id;
        this.head = head;
        folders = new FolderTable(rows, id, head, reader.listGaps());
        messages = new MessageTable(rows, id);
        emails = new EmailTable(rows, id, reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5));
        history = new HistoryTable(rows, id, head);
    }

    public ShardReader getShard() {
        return reader;
    }

    public MailboxId getId() {
        return id;
    }

    /** Returns the position of the mailbox's last verb, or zero. */
    public long getVersion() {
        return head.version;
    }

    /** Returns the point after which the history is complete. The sweep may not have deleted every earlier record yet. */
    public Horizon getHorizon() {
        if (horizon == null) {
            horizon = MailboxHorizons.get(reader, id);
        }
        return horizon;
    }

    /** Returns the number of records in the history. */
    public long getVerbCount() {
        return head.verbCount;
    }

    public boolean isDeleted() {
        return head.deleted;
    }

    /** Returns whether a cutover has written staged rows that it has not published. */
    public boolean hasOpenStage() {
        return head.stageState == MailboxHead.STAGE_OPEN;
    }

    /** Returns the {@linkplain AppliedUndos number} of the mailbox's last cutover, or zero. */
    public long getLastCutover() {
        return head.undos.lastCutover();
    }

    /** See {@link AppliedUndos#contains}. */
    public boolean hasAppliedUndo(long undo) {
        return head.undos.contains(undo);
    }

    /** Returns whether a staged cutover has rows that are not yet folded or deleted. */
    public boolean hasOverlay() {
        return !ExpiryPolicy.isSettled(head);
    }

    public FeatureLevel getFeatureLevel() {
        return reader.getFeatureLevel();
    }

    public long getMessageCount() {
        return head.messageCount;
    }

    public long getUsedBytes() {
        return head.usedBytes;
    }

    /** Returns a positive number that rises when the password changes, the address gets a new mailbox or the shard a gap. */
    public long getLoginEpoch() {
        return head.revocationCount + 1 + reader.getLastGapEndPosition();
    }

    /** Returns zero if there is no limit. */
    public long getQuotaBytes() {
        return head.quotaBytes;
    }

    public FolderTable getFolders() {
        return folders;
    }

    public MessageTable getMessages() {
        return messages;
    }

    public EmailTable getEmails() {
        return emails;
    }

    /**
     * Returns whether an import created the email within the retained history. It may be another user's, and a notice that described it
     * would outlast the import's cancellation.
     */
    public boolean isImportCancellable(EmailId id) {
        HistoryRecord append = findRetainedAppend(id);
        return append != null && append.getOperationId() != 0;
    }

    /** Returns whether an import or a client appended the email within the retained history. */
    public boolean hasRetainedAppend(EmailId id) {
        return findRetainedAppend(id) != null;
    }

    private @Nullable HistoryRecord findRetainedAppend(EmailId id) {
        HistoryRecord creation = id.value() > getHorizon().position() ? history.findOutline(id.value()) : null;
        return creation != null && creation.getVerb().hasAppend() ? creation : null;
    }

    public HistoryTable getHistory() {
        return history;
    }

    public FollowUpTable getFollowUps(long undo) {
        return new FollowUpTable(rows, id, undo);
    }

    public @Nullable Message getMessage(MessageId messageId) {
        StoredMessage message = messages.find(messageId);
        return message == null ? null : toMessage(message);
    }

    /** Returns every message of an existing folder, in UID order. */
    public List<Message> listMessages(String folder) {
        List<Message> list = new ArrayList<>();
        forEachMessage(folder, list::add);
        return list;
    }

    /** Like {@link #listMessages}, in constant memory. */
    public void forEachMessage(String folder, Consumer<Message> visitor) {
        messages.visit(folders.get(folder).id, 1, Folder.MAX_UID, message -> {
            visitor.accept(toMessage(message));
            return true;
        });
    }

    /** Visits every message of the emails, in any order. It can take one scan of the mailbox. */
    public void visitMessagesOfEmails(Set<EmailId> emailIds, Consumer<Message> visitor) {
        new EmailMessageSearch(this, emailIds)
                .visitMessages(List.of(), Long.MAX_VALUE, message -> visitor.accept(toMessage(message)));
    }

    /** Returns the ids of the messages whose guard has {@code familyId}, which is not zero, in ascending order. */
    public List<MessageId> listFamilyMessageIds(long familyId) {
        return messages.listFamilyMessageIds(familyId);
    }

    public Message toMessage(StoredMessage message) {
        return message.toMessage(folders);
    }

    public boolean isDiscarded(EmailId emailId) {
        StoredEmail email = emails.find(emailId);
        return email != null
                ? email.usage().discarded()
                : rows.get(STATE, Keys.of(id, Keys.DISCARD_MARK, emailId.value())) != null;
    }

    public @Nullable DuplicateRecord findDuplicate(ByteString fingerprint) {
        byte[] value = rows.get(STATE, getDuplicateKey(fingerprint));
        return value == null ? null : DuplicateRecord.decode(value);
    }

    /** 128 bits of a fingerprint suffice within one mailbox, and random bytes do not compress. */
    byte[] getDuplicateKey(ByteString fingerprint) {
        return Keys.start(id, Keys.DUPLICATE)
                .putRaw(fingerprint
                        .substring(0, Math.min(16, fingerprint.size()))
                        .toByteArray())
                .build();
    }
}
