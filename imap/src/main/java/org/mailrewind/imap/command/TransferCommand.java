package org.mailrewind.imap.command;

import java.util.List;
import java.util.StringJoiner;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;

/** COPY and MOVE (RFC 6851), with COPYUID (RFC 4315). */
record TransferCommand(MessageSet messages, String destination, boolean move) implements Command {
    static TransferCommand parseCopy(CommandReader reader, boolean byUid) {
        return parse(reader, byUid, false);
    }

    static TransferCommand parseMove(CommandReader reader, boolean byUid) {
        return parse(reader, byUid, true);
    }

    private static TransferCommand parse(CommandReader reader, boolean byUid, boolean move) {
        MessageSet messages = MessageSet.parse(reader, byUid);
        reader.expect(' ');
        return new TransferCommand(messages, reader.readFolderName(), move);
    }

    /** A client that copies by sequence number may delete the same numbers next, so they must not change. */
    @Override
    public boolean allowsExpunges() {
        return move || messages.byUid();
    }

    @Override
    public String execute(Session session) {
        if (move) {
            session.getSelectedFolder().checkWritable();
        }
        WriteSet writeSet = messages.resolveForWrite(session);
        Selection selection = writeSet.selectForTransfer(move);
        UidSet uids = UidSet.fromProto(selection.getUids());
        Placed placed;
        try {
            placed = needsStage(uids)
                    ? new AtomicCopy(session.getMailbox(), selection, destination).copyMessages()
                    : transferPages(session, selection, uids);
        } catch (RefusedException e) {
            if (e.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_EMAIL && allowsExpunges()) {
                // The same ranges succeed once the view has lost the missing messages.
                session.getMailbox().poll();
                writeSet.endMoves(session.getSelectedFolder().findAbsentUids(uids));
                session.getSelectedFolder().reportChanges(true);
            }
            throw e;
        }
        if (move) {
            writeSet.endMoves(uids);
        } else {
            writeSet.recordCopy(UidSet.of(placed.getSourceUidsList().stream()
                    .mapToLong(Integer::toUnsignedLong)
                    .toArray()));
        }
        if (selection.getRequireAll() && !move && placed.getUidsCount() < uids.size()) {
            session.getWriter()
                    .writeStatus(
                            "*", "NO", "[EXPUNGEISSUED] Some of the messages no longer exist, and were not copied");
        }
        if (placed.getUidsCount() == 0) {
            return "None of the messages exist";
        }
        String copyUid = "[COPYUID " + Integer.toUnsignedString(placed.getUidValidity()) + " "
                + formatInOrder(placed.getSourceUidsList()) + " " + formatInOrder(placed.getUidsList()) + "] ";
        if (!move) {
            return copyUid + "Done";
        }
        // The mapping must precede the EXPUNGE responses.
        session.getWriter().writeLine("* OK " + copyUid + "Moved");
        return "Done";
    }

    private boolean needsStage(UidSet uids) {
        return !move && uids.size() > MailboxClient.MIN_PAGE_MESSAGE_COUNT;
    }

    private Placed transferPages(Session session, Selection selection, UidSet uids) {
        TransferMessages.Builder transfer = TransferMessages.newBuilder().setDestination(destination);
        if (uids.size() > MailboxClient.MIN_PAGE_MESSAGE_COUNT) {
            session.getMailbox().readBeforeWrite(() -> prepareLaterPages(session, uids, selection.getRequireAll()));
        }
        Placed.Builder placed = Placed.newBuilder();
        session.getMailbox().writePages(selection, page -> createRequest(transfer.setSelection(page)), response -> {
            placed.mergeFrom(response.getPlaced());
            transfer.setDestinationId(response.getFolderId());
        });
        return placed.build();
    }

    /** Lets the shard refuse a missing message before anything is written. */
    private void prepareLaterPages(Session session, UidSet uids, boolean requireAll) {
        SelectedFolder folder = session.getSelectedFolder();
        session.getMailbox().poll();
        UidSet absentUids = folder.findAbsentUids(uids);
        if (!absentUids.isEmpty()) {
            folder.measureMessages(absentUids, requireAll);
        }
    }

    private MailboxRequest.Builder createRequest(TransferMessages.Builder transfer) {
        return move
                ? MailboxRequest.newBuilder().setMove(transfer)
                : MailboxRequest.newBuilder().setCopy(transfer);
    }

    /** Keeps the order, which pairs sources with destinations: a forwarded message may have an older UID there. */
    private static String formatInOrder(List<Integer> uids) {
        StringJoiner text = new StringJoiner(",");
        int start = 0;
        for (int end = 1; end <= uids.size(); end++) {
            if (end == uids.size() || uids.get(end) != uids.get(end - 1) + 1) {
                text.add(UidSet.ofRange(
                                Integer.toUnsignedLong(uids.get(start)), Integer.toUnsignedLong(uids.get(end - 1)))
                        .toString());
                start = end;
            }
        }
        return text.toString();
    }
}
