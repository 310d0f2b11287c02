package org.mailrewind.imap.command;

import org.mailrewind.client.UidSet;
import org.mailrewind.imap.session.FolderView;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.SequenceSet;

/** The messages that a command names, by sequence number or by UID. */
record MessageSet(SequenceSet set, boolean byUid) {
    /** Reads a space and a sequence set. */
    static MessageSet parse(CommandReader reader, boolean byUid) {
        reader.expect(' ');
        return new MessageSet(SequenceSet.parse(reader), byUid);
    }

    UidSet resolveForRead(Session session) {
        FolderView view = getCheckedView(session);
        if (byUid && set.hasLoneStar()) {
            session.getSelectedFolder().pollNewMessages();
        }
        return view.resolveForRead(set, byUid);
    }

    WriteSet resolveForWrite(Session session) {
        FolderView view = getCheckedView(session);
        // A `*` that follows announced UIDs keeps its value: the client cannot mean mail that it does not know of.
        boolean namesUnannouncedUids = set.hasStar()
                ? !set.starBounds().isEmpty() && set.starBounds().getFirst(0) > view.getLastUid()
                : !set.ranges().startingAt(view.getUidNext()).isEmpty();
        if (byUid && namesUnannouncedUids) {
            // The client may have learned these UIDs on another connection.
            session.getMailbox().readBeforeWrite(session.getSelectedFolder()::pollNewMessages);
        }
        return new WriteSet(session, this);
    }

    String describeCompletion(Session session, UidSet uids) {
        return byUid ? "Done" : describeExpunges(session, uids);
    }

    /** Returns a completion text that tells whether an EXPUNGE among {@code uids} is held back (RFC 5530). */
    static String describeExpunges(Session session, UidSet uids) {
        boolean skipped = session.getSelectedFolder().hasPendingExpunge(uids);
        return skipped ? "[EXPUNGEISSUED] Some of the messages no longer exist" : "Done";
    }

    private FolderView getCheckedView(Session session) {
        FolderView view = session.getSelectedFolder().getView();
        if (!byUid) {
            view.checkSequenceNumbers(set);
        }
        return view;
    }
}
