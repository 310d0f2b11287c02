package org.mailrewind.imap.command;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.MailboxAccess;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;

/**
 * EXPUNGE, UID EXPUNGE and CLOSE.
 *
 * @param messages null for the whole folder
 */
record ExpungeCommand(@Nullable MessageSet messages) implements Command {
    static ExpungeCommand parse(CommandReader reader, boolean byUid) {
        return new ExpungeCommand(byUid ? MessageSet.parse(reader, true) : null);
    }

    static Command parseClose(CommandReader reader) {
        return session -> {
            if (!session.getSelectedFolder().isReadOnly()) {
                expungeFolder(session);
            }
            session.unselectFolder();
            return "Done";
        };
    }

    @Override
    public String execute(Session session) {
        session.getSelectedFolder().checkWritable();
        if (messages == null) {
            expungeFolder(session);
        } else {
            WriteSet writeSet = messages.resolveForWrite(session);
            Selection selection = writeSet.selectForExpunge();
            expungeSelection(session, selection);
            writeSet.endMoves(session.getSelectedFolder().findAbsentUids(UidSet.fromProto(selection.getUids())));
        }
        return "Done";
    }

    /** VANISHED has no MODSEQ, so the completion carries it (RFC 7162 section 3.2.7). */
    @Override
    public boolean reportsHighestModseq(Session session) {
        return session.isEnabled(Extension.QRESYNC);
    }

    private static void expungeFolder(Session session) {
        SelectedFolder folder = session.getSelectedFolder();
        Selection.Builder selection =
                Selection.newBuilder().setFolderId(folder.getView().getFolderId());
        UidSet markedUids = folder.getUidsMarkedDeleted().toUidSet();
        try {
            if (!MailboxAccess.fitsOneRequest(markedUids)) {
                expungeSelection(
                        session, selection.setUids(markedUids.toProto()).build());
                markedUids = UidSet.EMPTY;
            }
            long firstUid = 1;
            while (firstUid != 0) {
                selection.setUids(markedUids.startingAt(firstUid).toProto());
                ExpungeMessages.Builder request =
                        ExpungeMessages.newBuilder().setSelection(selection).setFirstUid((int) firstUid);
                firstUid = Integer.toUnsignedLong(session.getMailbox()
                        .write(MailboxRequest.newBuilder().setExpunge(request))
                        .getResumeUid());
            }
            expungeRetiredUids(session);
        } catch (RefusedException e) {
            if (e.getCode() != FailureCode.FAILURE_CODE_NO_SUCH_FOLDER) {
                throw e;
            }
            // A deleted folder has nothing to expunge, and CLOSE must still leave it.
            session.getMailbox().poll();
        }
        session.getPendingMoves()
                .removeUids(
                        selection.getFolderId(), folder.getUidsMarkedDeleted().toUidSet());
        folder.getUidsMarkedDeleted().clear();
    }

    /** The view can hold a retired UID that another session has marked. */
    private static void expungeRetiredUids(Session session) {
        SelectedFolder folder = session.getSelectedFolder();
        UidSet absentUids = folder.getUnreportedExpunges();
        UidSet uids = absentUids.subtract(folder.getUidsMarkedDeleted().intersect(absentUids));
        if (!uids.isEmpty()) {
            expungeSelection(
                    session,
                    Selection.newBuilder()
                            .setFolderId(folder.getView().getFolderId())
                            .setUids(uids.toProto())
                            .build());
        }
    }

    private static void expungeSelection(Session session, Selection selection) {
        session.getMailbox()
                .writePages(
                        selection,
                        page -> MailboxRequest.newBuilder()
                                .setExpunge(ExpungeMessages.newBuilder().setSelection(page)),
                        _ -> {});
    }
}
