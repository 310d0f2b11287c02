package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FollowUp;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.Diffs;
import org.mailrewind.replay.Notice;
import org.mailrewind.shard.proto.DeliverFollowUp;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.FollowUpTable;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.NoticeRecords;
import org.mailrewind.store.PendingTask;
import org.mailrewind.store.Selected;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredGuard;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidRedirect;
import org.mailrewind.store.notice.NoticeSummary;

/**
 * Tells a user of the messages that a write to their retired UIDs left as they were. A short notice is filed with
 * the verb. A long one would stall the shard, so the verb leaves a pending task and the leader writes it.
 *
 * <p>Every replica renders a short notice, so its bytes are part of the verb's effect and may change only with the
 * feature level.
 */
public final class FollowUps {
    private static final int MAX_IMMEDIATE_RECORD_COUNT = 200;

    /** The flags that a notice does not take over from the one that it replaces. */
    private static final FlagSet UNINHERITED_FLAGS =
            Flags.parse(List.of("\\Seen", "\\Deleted", Flags.UNDO_NOTICE_KEYWORD));

    private FollowUps() {}

    /**
     * Lists the messages that the verb of {@code record} skipped, and those that returned to their homes.
     *
     * @param selection corresponds to the verb's messages by index
     */
    static void reportOverridden(
            ShardWriter shard, MailboxWriter mailbox, HistoryRecord record, List<Selected> selection) {
        Map<MessageId, Long> undosByMessage = new LinkedHashMap<>();
        for (MessageImages images : record.getImagesList()) {
            if (images.getReturned()) {
                MessageId id = new MessageId(images.getMessageId());
                StoredGuard guard =
                        Objects.requireNonNull(mailbox.findMessage(id)).guard();
                undosByMessage.put(id, guard != null ? guard.undo() : mailbox.head.undos.lastUndo());
            }
        }
        for (int index = 0; index < selection.size(); index++) {
            UidRedirect redirect = selection.get(index).redirect();
            if (redirect != null
                    && (record.getVerb().getMessages(index).getSkipped()
                            || undosByMessage.containsKey(redirect.messageId()))) {
                undosByMessage.put(redirect.messageId(), redirect.undo());
            }
        }
        reportKept(shard, mailbox, record.getVerb(), undosByMessage);
    }

    /** Lists each message that was kept in spite of {@code verb}, in the notice of its undo. */
    static void reportKept(ShardWriter shard, MailboxWriter mailbox, Verb verb, Map<MessageId, Long> undosByMessage) {
        undosByMessage.forEach((id, undo) -> {
            Message kept = Objects.requireNonNull(mailbox.getMessage(id));
            mailbox.getFollowUps(undo).addRecord(Diffs.describeSkipped(verb, kept), shard.getTimeMs());
        });
        fileShortNotices(shard, mailbox, new TreeSet<>(undosByMessage.values()));
    }

    /** Lists each message whose retired UID a write has spanned, unless its undo's notice lists it already. */
    static void reportUnforwarded(ShardWriter shard, MailboxWriter mailbox, List<Selected> spanned) {
        Set<Long> undos = new TreeSet<>();
        for (Selected selected : spanned) {
            UidRedirect redirect = Objects.requireNonNull(selected.redirect());
            FollowUpTable followUps = mailbox.getFollowUps(redirect.undo());
            Message message = mailbox.getMessage(redirect.messageId());
            if (message != null && !selected.isNotice() && !followUps.hasRecord(message.id())) {
                followUps.addRecord(Diffs.describeUnforwarded(message, selected.observedFolder()), shard.getTimeMs());
                undos.add(redirect.undo());
            }
        }
        fileShortNotices(shard, mailbox, undos);
    }

    private static void fileShortNotices(ShardWriter shard, MailboxWriter mailbox, Set<Long> undos) {
        for (long undo : undos) {
            long revision = mailbox.getFollowUps(undo).getStatus().revision();
            if (revision <= MAX_IMMEDIATE_RECORD_COUNT) {
                ByteString notice = writeNotice(shard, mailbox, undo);
                fileNotice(
                        shard,
                        mailbox,
                        undo,
                        revision,
                        EmailContent.newBuilder().setData(notice).build());
            }
        }
    }

    public static ByteString writeNotice(ShardReader shard, StoredMailbox mailbox, long undo) {
        Address recipient = new Address(
                Objects.requireNonNull(shard.findAccount(mailbox.getId())).address());
        FollowUpTable followUps = mailbox.getFollowUps(undo);
        if (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            // A record can outlive its email, which the user has then deleted and an earlier notice has listed.
            boolean omitsReclaimed = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
            List<ChangeRecord> changes = followUps.listRecords().stream()
                    .filter(change ->
                            !omitsReclaimed || mailbox.getEmails().find(new EmailId(change.getEmailId())) != null)
                    .toList();
            NoticePage records = NoticeRecords.read(mailbox, changes, List.of(), _ -> {});
            NoticeRoot root = NoticeSummary.of(records)
                    .buildRoot(NoticeRoot.newBuilder()
                            .setUndo(undo)
                            .setRecipient(recipient.value())
                            .setMailboxId(mailbox.getId().value())
                            .setTimeMs(shard.getTimeMs())
                            .setFollowUpRevision(followUps.getStatus().revision()));
            return UnsafeByteOperations.unsafeWrap(
                    shard.createNoticeRenderer(root).render(records));
        }
        MailboxDiff diff =
                MailboxDiff.newBuilder().addAllChanges(followUps.listRecords()).build();
        Notice notice = new Notice(
                undo, recipient, shard.getTimeMs(), diff, id -> readReleasedSubject(mailbox.getEmails(), id), true);
        return UnsafeByteOperations.unsafeWrap(notice.toBytes());
    }

    /** Reads a subject as release 0.1.0 does. */
    private static String readReleasedSubject(EmailTable emails, EmailId id) {
        HeaderField subject = emails.find(id) == null
                ? null
                : HeaderBlock.of(emails.readHeader(id)).findFirst("Subject");
        return subject == null ? "" : subject.decodeTextWithoutUtf7();
    }

    /** Returns whether the notice was newer than the one that the mailbox had. */
    static boolean deliver(ShardWriter shard, DeliverFollowUp command) {
        MailboxWriter mailbox = shard.findMailboxWriter(new MailboxId(command.getMailboxId()));
        if (mailbox == null || mailbox.isDeleted()) {
            shard.cancelTask(new PendingTask(new MailboxId(command.getMailboxId()), command.getUndo()));
            return false;
        }
        boolean newer = command.getRevision()
                > mailbox.getFollowUps(command.getUndo()).getStatus().noticeRevision();
        if (newer) {
            fileNotice(shard, mailbox, command.getUndo(), command.getRevision(), command.getNotice());
        }
        return newer;
    }

    private static void fileNotice(
            ShardWriter shard, MailboxWriter mailbox, long undo, long revision, EmailContent notice) {
        FollowUpTable followUps = mailbox.getFollowUps(undo);
        long replacedId = followUps.getStatus().noticeMessageId();
        Message replaced = replacedId == 0 ? null : mailbox.getMessage(new MessageId(replacedId));
        IncomingEmail.storeNotice(mailbox, notice, shard.getTimeMs());
        FollowUp.Builder followUp = FollowUp.newBuilder().setUndo(undo).setReplacedMessageId(replacedId);
        VerbLog log = VerbLog.ofSystem(shard, mailbox);
        long position = log.apply(Verb.newBuilder().setFollowUp(followUp)).getPosition();
        followUps.setNotice(revision, MessageId.of(position, 0).value(), shard.getTimeMs());
        FlagSet userFlags = replaced == null ? Flags.NONE : Flags.remove(replaced.flags(), UNINHERITED_FLAGS);
        if (!Flags.isEmpty(userFlags) && log.isAtLevel3()) {
            StoredMessage message = Objects.requireNonNull(mailbox.findMessage(MessageId.of(position, 0)));
            SetFlags.Builder setFlags = SetFlags.newBuilder()
                    .setOperation(FlagOperation.FLAG_OPERATION_ADD)
                    .setFlags(userFlags);
            log.apply(Verb.newBuilder().setSetFlags(setFlags), List.of(new Selected(message, null, FolderNames.INBOX)));
        }
    }
}
