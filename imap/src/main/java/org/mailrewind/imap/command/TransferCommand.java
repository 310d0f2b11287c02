package org.mailrewind.imap.command;

import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.TransferMessages;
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
        Selection selection = move ? writeSet.selectNamed() : writeSet.selectForCopy();
        UidSet uids = UidSet.fromProto(selection.getUids());
        TransferMessages.Builder transfer = TransferMessages.newBuilder().setDestination(destination);
        if (!move && uids.size() > MailboxClient.MIN_PAGE_MESSAGE_COUNT) {
            session.getMailbox().readBeforeWrite(() -> addReservation(transfer, session, uids));
        }
        Placed.Builder placed = Placed.newBuilder();
        session.getMailbox()
                .writePages(
                        selection,
                        page -> createRequest(transfer.setSelection(page)),
                        response -> placed.mergeFrom(response.getPlaced()));
        if (move) {
            writeSet.endMoves(selection);
        } else {
            writeSet.recordMoveStep(selection);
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

    /** Makes the first page reserve the quota for copies of all {@code uids}, if the mailbox has a quota. */
    private static void addReservation(TransferMessages.Builder transfer, Session session, UidSet uids) {
        if (session.getMailbox().readAccount().getQuotaBytes() == 0) {
            return;
        }
        transfer.getReservationBuilder()
                .setId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                .setTotalBytes(session.getSelectedFolder().measureMessages(uids));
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
