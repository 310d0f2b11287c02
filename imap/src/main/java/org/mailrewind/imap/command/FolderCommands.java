package org.mailrewind.imap.command;

import java.text.Normalizer;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ObjectIds;
import org.mailrewind.model.FolderNames;

/** CREATE, DELETE, RENAME, SUBSCRIBE and UNSUBSCRIBE. The shard validates the names. */
final class FolderCommands {
    private FolderCommands() {}

    static Command parseCreate(CommandReader reader) {
        String name = readArgument(reader);
        return session -> {
            checkNormalized(session, name);
            MailboxResponse response = session.getMailbox()
                    .write(MailboxRequest.newBuilder()
                            .setCreateFolder(CreateFolderRequest.newBuilder().setName(name)));
            return "[" + ObjectIds.formatMailboxIdItem(response.getFolder()) + "] Done";
        };
    }

    static Command parseDelete(CommandReader reader) {
        String name = readArgument(reader);
        return session -> {
            DeleteFolderRequest.Builder request = DeleteFolderRequest.newBuilder()
                    .setName(name)
                    .setSparesRepairedMail(!session.removeRefusedDeletion(name));
            try {
                MailboxResponse response;
                do {
                    response = session.getMailbox()
                            .write(MailboxRequest.newBuilder().setDeleteFolder(request));
                    request.setFolderId(response.getFolderId()).clearSparesRepairedMail();
                } while (response.getResumeUid() != 0);
            } catch (RefusedException e) {
                if (e.getCode() == FailureCode.FAILURE_CODE_NOT_PERMITTED) {
                    session.addRefusedDeletion(name);
                }
                throw e;
            }
            return "Done";
        };
    }

    static Command parseRename(CommandReader reader) {
        RenameFolderRequest.Builder request =
                RenameFolderRequest.newBuilder().setSource(readArgument(reader)).setDestination(readArgument(reader));
        return session -> {
            checkNormalized(session, request.getDestination());
            do {
                MailboxResponse response =
                        session.getMailbox().write(MailboxRequest.newBuilder().setRenameFolder(request));
                request.setResumeUid(response.getResumeUid()).setDestinationId(response.getFolderId());
            } while (request.getResumeUid() != 0);
            return "Done";
        };
    }

    static Command parseSubscribe(CommandReader reader, boolean subscribed) {
        SubscribeRequest.Builder request =
                SubscribeRequest.newBuilder().setName(readArgument(reader)).setSubscribed(subscribed);
        return session -> {
            session.getMailbox().write(MailboxRequest.newBuilder().setSubscribe(request));
            return "Done";
        };
    }

    /** RFC 9051 5.1 requires NFC of a new UTF-8 name. A parent that exists keeps its spelling. */
    private static void checkNormalized(Session session, String name) {
        if (!session.usesUtf8Names() || Normalizer.isNormalized(name, Normalizer.Form.NFC)) {
            return;
        }
        boolean isOnlyParentDenormalized = FolderNames.listAncestors(name).stream()
                .filter(ancestor -> Normalizer.isNormalized(name.substring(ancestor.length()), Normalizer.Form.NFC))
                .findFirst()
                .flatMap(session.getMailbox()::findFolderStatus)
                .isPresent();
        if (!isOnlyParentDenormalized) {
            throw ImapException.no("[CANNOT] A new folder name must be in Unicode normalization form C");
        }
    }

    private static String readArgument(CommandReader reader) {
        reader.expect(' ');
        return reader.readFolderName();
    }
}
