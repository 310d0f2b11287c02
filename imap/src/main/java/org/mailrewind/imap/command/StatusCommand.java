package org.mailrewind.imap.command;

import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ObjectIds;
import org.mailrewind.model.Flags;

/** STATUS. Every item but DELETED-STORAGE is a maintained counter, whose cost does not depend on the folder's size. */
record StatusCommand(String name, Set<StatusItem> items) implements Command {
    static StatusCommand parse(CommandReader reader) {
        reader.expect(' ');
        return new StatusCommand(reader.readFolderName(), StatusItem.parseList(reader));
    }

    @Override
    public String execute(Session session) {
        writeStatus(session, session.getMailbox().getFolderStatus(name), items);
        return "Done";
    }

    static void writeStatus(Session session, FolderStatus folder, Set<StatusItem> items) {
        if (items.contains(StatusItem.HIGHESTMODSEQ)) {
            session.enable(Extension.CONDSTORE);
        }
        String values =
                items.stream().map(item -> formatItem(session, folder, item)).collect(Collectors.joining(" "));
        session.getWriter().write("* STATUS ").writeFolderName(folder.getName()).writeLine(" (" + values + ")");
    }

    private static String formatItem(Session session, FolderStatus folder, StatusItem item) {
        String prefix = item.getWireName() + " ";
        return switch (item) {
            case MESSAGES -> prefix + folder.getMessageCount();
            case RECENT -> prefix + folder.getRecentCount();
            case UIDNEXT -> prefix + Integer.toUnsignedString(folder.getUidNext());
            case UIDVALIDITY -> prefix + Integer.toUnsignedString(folder.getUidValidity());
            case UNSEEN -> prefix + folder.getUnseenCount();
            case DELETED -> prefix + folder.getDeletedCount();
            case DELETED_STORAGE -> prefix + QuotaCommands.convertToKibibytes(sumDeletedBytes(session, folder));
            case SIZE -> prefix + folder.getSizeBytes();
            case HIGHESTMODSEQ -> prefix + folder.getHighestModseq();
            case MAILBOXID -> ObjectIds.formatMailboxIdItem(folder);
            case APPENDLIMIT -> prefix + session.getServices().maxAppendBytes();
        };
    }

    private static long sumDeletedBytes(Session session, FolderStatus folder) {
        long sizeBytes = 0;
        long firstUid = folder.getDeletedCount() == 0 ? 0 : 1;
        while (firstUid != 0) {
            FetchMessages.Builder request = FetchMessages.newBuilder()
                    .setFolderId(folder.getId())
                    .setUids(UidSet.ALL.startingAt(firstUid).toProto());
            MailboxResponse page =
                    session.getMailbox().read(MailboxRequest.newBuilder().setFetchMessages(request));
            sizeBytes += page.getMessages().getMessagesList().stream()
                    .filter(message -> Flags.hasAny(message.getFlags(), Flags.DELETED))
                    .mapToLong(MessageInfo::getSizeBytes)
                    .sum();
            firstUid = Integer.toUnsignedLong(page.getResumeUid());
        }
        return sizeBytes;
    }
}
