package org.mailrewind.imap.command;

import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ObjectIds;

/** CREATE, DELETE, RENAME, SUBSCRIBE and UNSUBSCRIBE. The shard validates the names. */
final class FolderCommands {
    private FolderCommands() {}

    static Command parseCreate(CommandReader reader) {
        String name = readArgument(reader);
        return session -> {
            MailboxResponse response = session.getMailbox()
                    .write(MailboxRequest.newBuilder()
                            .setCreateFolder(CreateFolderRequest.newBuilder().setName(name)));
            return "[" + ObjectIds.formatMailboxIdItem(response.getFolder()) + "] Done";
        };
    }

    static Command parseDelete(CommandReader reader) {
        DeleteFolderRequest.Builder request = DeleteFolderRequest.newBuilder().setName(readArgument(reader));
        return session -> {
            MailboxResponse response;
            do {
                response =
                        session.getMailbox().write(MailboxRequest.newBuilder().setDeleteFolder(request));
                request.setFolderId(response.getFolderId());
            } while (response.getResumeUid() != 0);
            return "Done";
        };
    }

    static Command parseRename(CommandReader reader) {
        RenameFolderRequest.Builder request =
                RenameFolderRequest.newBuilder().setSource(readArgument(reader)).setDestination(readArgument(reader));
        return session -> {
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

    private static String readArgument(CommandReader reader) {
        reader.expect(' ');
        return reader.readFolderName();
    }
}
