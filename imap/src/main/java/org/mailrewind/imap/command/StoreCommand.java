package org.mailrewind.imap.command;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.StoredFlags;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.SelectedFolder;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.UidBitmap;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.FlagSyntax;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagOperation;

/**
 * STORE and UID STORE. The FETCH responses go out with the folder's other changes.
 *
 * @param request lacks its selection
 */
record StoreCommand(MessageSet messages, StoreFlags request, boolean silent) implements Command {
    static StoreCommand parse(CommandReader reader, boolean byUid) {
        MessageSet messages = MessageSet.parse(reader, byUid);
        StoreFlags.Builder request = StoreFlags.newBuilder().setOperation(FlagOperation.FLAG_OPERATION_REPLACE);
        reader.expect(' ');
        if (reader.accept("(UNCHANGEDSINCE ")) {
            request.setUnchangedSince(reader.readModseq());
            reader.expect(')');
            reader.expect(' ');
        }
        if (reader.accept('+')) {
            request.setOperation(FlagOperation.FLAG_OPERATION_ADD);
        } else if (reader.accept('-')) {
            request.setOperation(FlagOperation.FLAG_OPERATION_REMOVE);
        }
        if (!reader.accept("FLAGS")) {
            throw reader.createSyntaxError("FLAGS, +FLAGS or -FLAGS");
        }
        boolean silent = reader.accept(".SILENT");
        reader.expect(' ');
        return new StoreCommand(
                messages, request.setFlags(FlagSyntax.readList(reader)).build(), silent);
    }

    @Override
    public boolean allowsExpunges() {
        return messages.byUid();
    }

    @Override
    public String execute(Session session) {
        SelectedFolder folder = session.getSelectedFolder();
        folder.checkWritable();
        WriteSet writeSet = messages.resolveForWrite(session);
        boolean replaces = request.getOperation() == FlagOperation.FLAG_OPERATION_REPLACE;
        boolean listsDeleted = Flags.hasAny(request.getFlags(), Flags.DELETED);
        boolean deletes = listsDeleted && request.getOperation() != FlagOperation.FLAG_OPERATION_REMOVE;
        boolean undeletes = !deletes && (listsDeleted || replaces);
        Selection selection;
        if (deletes) {
            selection = writeSet.selectForDeletion();
        } else if (undeletes) {
            selection = writeSet.selectForUndeletion();
        } else {
            selection = writeSet.selectWithUnlistedRanges();
        }
        UidSet uids = UidSet.fromProto(selection.getUids());
        StoreFlags.Builder store = request.toBuilder()
                .setBodyFetched(folder.hasJustFetchedBody(uids))
                .setKeepNoticeKeyword(replaces);
        if (request.hasUnchangedSince()) {
            session.enable(Extension.CONDSTORE);
        }
        UidBitmap modifiedUids = new UidBitmap();
        long knownModseq = folder.getReportedModseq();
        UidSet confirmedUids = addsOnlySeen() ? folder.confirmSeen(uids) : UidSet.EMPTY;
        Selection remaining = confirmedUids.isEmpty()
                ? selection
                : selection.toBuilder()
                        .setUids(uids.subtract(confirmedUids).toProto())
                        .setResumed(true)
                        .build();
        session.getMailbox()
                .writePages(
                        remaining,
                        page -> MailboxRequest.newBuilder().setStoreFlags(store.setSelection(page)),
                        response -> {
                            modifiedUids.addAll(
                                    UidSet.fromProto(response.getStoredFlags().getModified()));
                            scheduleResponses(session, response.getStoredFlags(), knownModseq);
                        });
        if (!silent && !confirmedUids.isEmpty()) {
            folder.scheduleFlagReports(confirmedUids);
        }
        folder.announceNamedKeywords(request.getFlags());
        if (deletes) {
            folder.getUidsMarkedDeleted().addAll(uids);
        } else if (undeletes) {
            folder.getUidsMarkedDeleted().removeAll(uids);
        }
        if (modifiedUids.isEmpty()) {
            return messages.describeCompletion(session, uids);
        }
        UidSet modified = modifiedUids.toUidSet();
        return "[MODIFIED " + (messages.byUid() ? modified : folder.getView().convertToSequenceNumbers(modified))
                + "] Some of the messages had changed";
    }

    private boolean addsOnlySeen() {
        return request.getOperation() == FlagOperation.FLAG_OPERATION_ADD
                && request.getFlags().equals(Flags.of(Flags.SEEN))
                && !request.hasUnchangedSince();
    }

    private void scheduleResponses(Session session, StoredFlags stored, long knownModseq) {
        SelectedFolder folder = session.getSelectedFolder();
        if (messages.byUid()) {
            folder.announceNewMessages();
        }
        for (MessageInfo message : stored.getMessagesList()) {
            folder.announceKeywords(message.getFlags());
            if (!silent || request.hasUnchangedSince()) {
                folder.scheduleFlagReport(message);
            } else if (message.getPreviousModseq() <= knownModseq && !session.isEnabled(Extension.CONDSTORE)) {
                // Only this command changed the message, and the client does not track its MODSEQ.
                folder.markFlagsKnown(message);
            }
        }
    }
}
