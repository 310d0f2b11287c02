package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Restore;
import org.mailrewind.model.proto.RestoredMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.QuotaReservations;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.StoredOperation;

/** Applies one command of a restore. The leader's selection may be outdated, so each message is checked again. */
public final class RestoreCommands {
    private final ShardWriter shard;

    RestoreCommands(ShardWriter shard) {
        this.shard = shard;
    }

    /** Returns the messages of the live {@code family} that can stand for the removed email. Below level 5, all of them can. */
    public static List<Message> listEqualMessages(
            StoredMailbox mailbox, FamilyFinder finder, EmailId emailId, List<StoredMessage> family) {
        return family.stream()
                .filter(member -> !mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                        || finder.haveEqualContent(member.emailId(), emailId))
                .map(mailbox::toMessage)
                .toList();
    }

    /** Returns whether one of {@code equalMessages} makes a restore to {@code destination} a duplicate. */
    public static boolean isPresent(List<Message> equalMessages, String destination, boolean ignoresOtherFolders) {
        return equalMessages.stream()
                .anyMatch(message -> message.folder().equals(destination)
                        ? !message.hasDeletedFlag()
                        : message.isKept() && !ignoresOtherFolders);
    }

    ControlResponse start(RestoreRequest request) {
        long id = request.getOperationId();
        ByteString encoded =
                ShardOperation.newBuilder().setRestore(request).build().toByteString();
        shard.putOperation(id, shard.getOperation(id).startAt(shard.getPosition(), encoded));
        return ControlResponse.getDefaultInstance();
    }

    ControlResponse restore(RestoreMessages command) {
        long id = command.getOperationId();
        StoredOperation operation = shard.getOperation(id);
        MailboxWriter mailbox = shard.findMailboxWriter(new MailboxId(command.getMailboxId()));
        if (!operation.finished()
                && mailbox != null
                && !mailbox.isDeleted()
                && mailbox.getLastCutover() == command.getLastCutover()) {
            VerbLog log = new VerbLog(shard, mailbox, ByteString.EMPTY, id);
            shard.putOperation(id, operation.addRemoved(restoreMessages(log, command)));
        }
        return ControlResponse.getDefaultInstance();
    }

    /** Returns the number of restored messages. */
    private static int restoreMessages(VerbLog log, RestoreMessages command) {
        Restore selected = command.getRestore();
        MailboxWriter mailbox = log.mailbox();
        String destination = selected.getDestination();
        List<EmailId> storedIds = selected.getMessagesList().stream()
                .map(message -> new EmailId(message.getEmailId()))
                .filter(id -> {
                    StoredEmail email = mailbox.getEmails().find(id);
                    return email != null
                            && email.usage().messageCount() <= command.getMessageCountsOrDefault(id.value(), 0);
                })
                .toList();
        FamilyFinder finder = new FamilyFinder(mailbox);
        Map<EmailId, List<StoredMessage>> families = finder.findEmailFamilies(storedIds);
        Restore.Builder restore = Restore.newBuilder().setDestination(destination);
        long sizeBytes = 0;
        Map<Long, Long> operationIdsByPosition = new HashMap<>();
        for (RestoredMessage message : selected.getMessagesList()) {
            EmailId id = new EmailId(message.getEmailId());
            List<StoredMessage> family = families.get(id);
            if (family != null
                    && !isPresent(
                            listEqualMessages(mailbox, finder, id, family),
                            destination,
                            command.getSecondFolderEmailIdsList().contains(id.value())
                                    && family.stream()
                                            .allMatch(member -> isSelectedWith(
                                                    command, member, mailbox, operationIdsByPosition)))) {
                sizeBytes += mailbox.getEmails().get(id).sizeBytes();
                restore.addMessages(message.toBuilder().setEqualMessageId(findGuardedId(family)));
            }
        }
        if (restore.getMessagesCount() > 0) {
            Refusals.checkQuota(
                    mailbox, sizeBytes, new QuotaReservations(log.shard(), mailbox.getId()).getTotalBytes());
            createFolder(log, destination);
            log.apply(Verb.newBuilder().setRestore(restore));
        } else if (selected.getMessagesCount() == 0) {
            createFolder(log, destination);
        }
        return restore.getMessagesCount();
    }

    /** Returns whether the selection of {@code command} has seen {@code message}, or its own restore has added it since. */
    private static boolean isSelectedWith(
            RestoreMessages command,
            StoredMessage message,
            MailboxWriter mailbox,
            Map<Long, Long> operationIdsByPosition) {
        long position = message.id().getPosition();
        return position <= command.getSelectedVersion()
                || command.getOperationId()
                        == operationIdsByPosition.computeIfAbsent(position, _ -> {
                            HistoryRecord record = mailbox.getHistory().find(position);
                            return record == null ? 0 : record.getOperationId();
                        });
    }

    /** Mail programs hide the mail that a later restore puts into an unsubscribed ancestor. */
    private static void createFolder(VerbLog log, String name) {
        FolderCommands folders = new FolderCommands(log);
        if (log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                && log.mailbox().getFolders().find(name) == null) {
            FolderNames.listAncestors(name).forEach(folders::ensureSubscribedFolder);
        }
        folders.ensureSubscribedFolder(name);
    }

    private static long findGuardedId(List<StoredMessage> family) {
        return family.stream()
                .filter(member -> member.guard() != null)
                .mapToLong(member -> member.id().value())
                .findFirst()
                .orElse(0);
    }
}
