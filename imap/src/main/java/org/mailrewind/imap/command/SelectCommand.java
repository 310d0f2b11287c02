package org.mailrewind.imap.command;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.OpenFolder;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ObjectIds;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.imap.syntax.SequenceSet;
import org.mailrewind.model.proto.ShownLevel;

/** SELECT and EXAMINE, with the CONDSTORE and QRESYNC parameters (RFC 7162). */
record SelectCommand(
        String name,
        boolean readOnly,
        boolean condstore,
        @Nullable Resync resync) implements Command {
    /** What a QRESYNC client remembers of the folder. */
    record Resync(long uidValidity, long modseq, UidSet knownUids) {}

    static SelectCommand parse(CommandReader reader, boolean readOnly) {
        reader.expect(' ');
        String name = reader.readFolderName();
        boolean condstore = false;
        Resync resync = null;
        if (reader.accept(" (") && !reader.accept(')')) {
            do {
                String parameter = reader.readName();
                switch (parameter) {
                    case "CONDSTORE" -> condstore = true;
                    case "QRESYNC" -> resync = parseResync(reader);
                    default -> throw ImapException.bad("Unknown SELECT parameter " + parameter);
                }
            } while (reader.accept(' '));
            reader.expect(')');
        }
        return new SelectCommand(name, readOnly, condstore, resync);
    }

    /** A QRESYNC client merges these responses into its cache as one state, so later changes wait for a command. */
    @Override
    public boolean reportsChanges() {
        return false;
    }

    @Override
    public String execute(Session session) {
        if (resync != null && !session.isEnabled(Extension.QRESYNC)) {
            throw ImapException.bad("Send ENABLE QRESYNC first");
        }
        closeFolder(session);
        if (condstore) {
            session.enable(Extension.CONDSTORE);
        }
        OpenedFolder opened = session.getMailbox()
                .read(MailboxRequest.newBuilder()
                        .setOpenFolder(OpenFolder.newBuilder().setName(name)))
                .getOpenedFolder();
        SelectedFolder folder = session.selectFolder(opened, readOnly);
        describeFolder(session, folder, opened);
        if (resync != null
                && resync.uidValidity()
                        == Integer.toUnsignedLong(opened.getStatus().getUidValidity())) {
            resynchronize(folder, resync);
        }
        return readOnly ? "[READ-ONLY] Done" : "[READ-WRITE] Done";
    }

    /** Leaves the selected folder, if any. The dispatcher also calls it after every failed SELECT or EXAMINE. */
    static void closeFolder(Session session) {
        if (session.findSelectedFolder() != null) {
            session.unselectFolder();
            session.getWriter().writeLine("* OK [CLOSED] Previous folder closed");
        }
    }

    private static void describeFolder(Session session, SelectedFolder folder, OpenedFolder opened) {
        ResponseWriter writer = session.getWriter();
        FolderStatus status = opened.getStatus();
        folder.writeFlagList();
        folder.writeMessageCounts();
        if (session.isEnabled(Extension.IMAP4REV2)) {
            writer.write("* LIST () \"/\" ").writeFolderName(status.getName()).endLine();
        } else if (opened.getFirstUnseenUid() != 0) {
            long sequenceNumber =
                    folder.getView().getSequenceNumber(Integer.toUnsignedLong(opened.getFirstUnseenUid()));
            writer.writeLine("* OK [UNSEEN " + sequenceNumber + "] First unseen");
        }
        writer.writeLine("* OK [UIDVALIDITY " + Integer.toUnsignedString(status.getUidValidity()) + "] UIDs valid");
        writer.writeLine("* OK [UIDNEXT " + Integer.toUnsignedString(status.getUidNext()) + "] Next UID");
        folder.writeHighestModseq();
        writer.writeLine("* OK [" + ObjectIds.formatMailboxIdItem(status) + "] Folder id");
    }

    private static void resynchronize(SelectedFolder folder, Resync resync) {
        if (resync.modseq() < folder.getReportedModseq()) {
            folder.reportVanishedSince(resync.modseq(), resync.knownUids());
            FetchMessages.Builder request = FetchMessages.newBuilder()
                    .setShow(ShownLevel.SHOWN_LEVEL_METADATA)
                    .setChangedSince(resync.modseq());
            UidSet uids = resync.knownUids()
                    .intersect(UidSet.ofRange(1, folder.getView().getUidNext() - 1));
            folder.fetchPages(request, uids, (messages, _) -> messages.forEach(folder::writeFlags));
        }
        folder.markListed(UidSet.ALL);
    }

    private static Resync parseResync(CommandReader reader) {
        reader.expect(' ');
        reader.expect('(');
        long uidValidity = reader.readNumber(1, UidSet.MAX_UID);
        reader.expect(' ');
        long modseq = reader.readModseq();
        UidSet knownUids = UidSet.ALL;
        boolean hasMore = reader.accept(' ');
        if (hasMore && reader.peek() != '(') {
            knownUids = SequenceSet.parse(reader).resolve(UidSet.MAX_UID);
            hasMore = reader.accept(' ');
        }
        if (hasMore) {
            // The sequence match data only lets a server shorten its VANISHED response.
            reader.readEach(() -> SequenceSet.parse(reader));
        }
        reader.expect(')');
        return new Resync(uidValidity, modseq, knownUids);
    }
}
