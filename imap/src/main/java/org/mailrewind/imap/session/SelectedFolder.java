package org.mailrewind.imap.session;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ConfirmSeenRequest;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FindMessages;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.FoundMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.client.proto.RetiredUids;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UidRanges;
import org.mailrewind.imap.syntax.FlagSyntax;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.ShownLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The selected folder of a session. Every request of the session carries its change cursor, so a command and the
 * changes that it must report cost one round trip. This class turns those changes into untagged responses.
 */
public final class SelectedFolder {
    private static final Logger LOG = LoggerFactory.getLogger(SelectedFolder.class);

    private static final int MAX_FLAG_ROUNDS = 3;
    private static final int MIN_CONFIRM_SEEN_MESSAGE_COUNT = 4 * MailboxClient.PAGE_MESSAGE_COUNT;

    /** A folder can have 256 keywords per message. Further ones appear in FETCH responses, but not in FLAGS. */
    private static final int MAX_ANNOUNCED_KEYWORD_COUNT = 2048;

    private static final int MAX_BYTES_PER_KEYWORD = 384;

    private final Session session;
    private final ResponseWriter writer;
    private final FolderView view;
    private final PendingChanges pending;
    private final boolean readOnly;
    private final String selectedName;
    private final long lastInheritedUid;
    private final Set<String> keywords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    /** The UIDs on which this session stored \Deleted. EXPUNGE names them, since a cutover may have retired them. */
    private final UidBitmap uidsMarkedDeleted = new UidBitmap();
    /** The client has been told every change up to this MODSEQ. */
    private long reportedModseq;
    /** The last undo that had cut the mailbox over at the latest read of messages, or -1 before the first. */
    private long lastUndo = -1;

    private boolean crossedCutover;

    /** The latest FETCH that returned a body, unless it returned several. */
    private @Nullable BodyFetch lastBodyFetch;

    SelectedFolder(Session session, OpenedFolder folder, boolean readOnly) {
        this.session = session;
        this.writer = session.getWriter();
        this.view = new FolderView(folder);
        this.pending = new PendingChanges(view, folder.getStatus());
        this.readOnly = readOnly;
        this.selectedName = folder.getStatus().getName();
        this.lastInheritedUid = Integer.toUnsignedLong(folder.getStatus().getLastInheritedUid());
        this.reportedModseq = folder.getStatus().getHighestModseq();
        keywords.addAll(folder.getKeywordsList());
    }

    public static long getUid(MessageInfo message) {
        return PendingChanges.getUid(message);
    }

    public FolderView getView() {
        return view;
    }

    public UidBitmap getUidsMarkedDeleted() {
        return uidsMarkedDeleted;
    }

    long estimateBytes() {
        return view.estimateBytes()
                + pending.estimateBytes()
                + UidBitmap.estimateBytes(uidsMarkedDeleted)
                + (long) MAX_BYTES_PER_KEYWORD * keywords.size();
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public void checkWritable() {
        if (readOnly) {
            throw ImapException.no("[READ-ONLY] The folder was opened with EXAMINE; use SELECT to change it");
        }
    }

    /**
     * Throws BYE if the folder is deleted and another has the name under which it was selected, as after the undo of a
     * rename. Nothing else would make the client select that one.
     */
    public void checkNotReplaced() {
        if (pending.isFolderDeleted()
                && session.getMailbox().findFolderStatus(selectedName).isPresent()) {
            throw ImapException.bye("The selected folder has been replaced; connect again");
        }
    }

    /** Returns the last UID that was assigned before a cutover created the folder again, or zero. */
    public long getLastInheritedUid() {
        return lastInheritedUid;
    }

    public long getReportedModseq() {
        return reportedModseq;
    }

    /** Returns the MODSEQ up to which changes have been received from the shard. */
    public long getReceivedModseq() {
        return pending.getCursor().getModseq();
    }

    /** Returns the folder's UIDNEXT as far as changes have been received. The view's ends with its last announced message. */
    public long getReceivedUidNext() {
        return Integer.toUnsignedLong(pending.getStatus().getUidNext());
    }

    /** Records that a response may tell the client which of {@code candidates} exist. */
    public void markListed(UidSet candidates) {
        view.markListed(candidates.between(1, getReceivedUidNext() - 1));
        session.getPendingMoves().recordListing(view, candidates);
    }

    /** Returns those of {@code uids} that are not in the folder, as far as its changes have been received. */
    public UidSet findAbsentUids(UidSet uids) {
        return uids.subtract(removeExpunged(view.intersect(uids)));
    }

    /** Returns the UIDs that have left the folder and are still in the view. */
    public UidSet getUnreportedExpunges() {
        return pending.findExpunged(UidSet.ALL);
    }

    /** Records that a FETCH has returned the body of {@code uid}, and whether it had returned no other before. */
    public void recordBodyFetch(long uid, boolean firstOfCommand) {
        lastBodyFetch = firstOfCommand ? new BodyFetch(uid, System.nanoTime()) : null;
    }

    /** Whether {@code uids} is one message, whose body alone this session has just fetched. */
    public boolean hasJustFetchedBody(UidSet uids) {
        return lastBodyFetch != null && lastBodyFetch.matchesWrite(uids, System.nanoTime());
    }

    /** Whether {@code uids} include a message whose EXPUNGE response is held back. */
    public boolean hasPendingExpunge(UidSet uids) {
        return !pending.findExpunged(uids).isEmpty();
    }

    public UidSet removeExpunged(UidSet uids) {
        return uids.subtract(pending.findExpunged(uids));
    }

    /** Whether the message's flags have changed since the client was told them. */
    public boolean hasPendingFlags(MessageInfo message) {
        return pending.findChanged(getUid(message)) != null;
    }

    /** Whether the client may be sent data of this message: it has a sequence number, and still exists. */
    public boolean isVisible(long uid) {
        return view.contains(uid) && !pending.isExpunged(uid);
    }

    /** Returns {@code message} with the flags of a later change, if one was received after it was read. */
    public MessageInfo getLatest(MessageInfo message) {
        MessageInfo changed = pending.findChanged(getUid(message));
        return changed == null || changed.getModseq() <= message.getModseq()
                ? message
                : message.toBuilder()
                        .setFlags(changed.getFlags())
                        .setModseq(changed.getModseq())
                        .build();
    }

    /** Makes the end of the command report the flags of {@code message}, changed or not. */
    public void scheduleFlagReport(MessageInfo message) {
        pending.addChanged(message);
    }

    /** Like {@link #scheduleFlagReport(MessageInfo)}, for messages whose flags have yet to be read. */
    public void scheduleFlagReports(UidSet uids) {
        pending.addChangedUids(removeExpunged(uids));
    }

    /**
     * Adds \Seen to those of {@code uids} that have it already, in one write whose cost does not grow with their number.
     * That is possible if {@code uids} are nearly all of a large folder.
     *
     * @return the UIDs that need no further write
     */
    public UidSet confirmSeen(UidSet uids) {
        if (uids.size() < MIN_CONFIRM_SEEN_MESSAGE_COUNT) {
            return UidSet.EMPTY;
        }
        UidSet unselectedUids = view.intersect(UidSet.ALL.subtract(uids));
        if (unselectedUids.size() > MailboxClient.PAGE_MESSAGE_COUNT) {
            return UidSet.EMPTY;
        }
        ConfirmSeenRequest.Builder request = ConfirmSeenRequest.newBuilder()
                .setFolderId(view.getFolderId())
                .setExcludedUids(unselectedUids
                        .union(UidSet.ALL.startingAt(view.getUidNext()))
                        .toProto());
        MailboxResponse response = session.getMailbox().confirmSeen(request);
        // Only the complete changes show which UIDs a cutover had retired. Those must be forwarded.
        return response.hasUnseenUids() && pending.isComplete()
                ? removeExpunged(view.intersect(uids)).subtract(UidSet.fromProto(response.getUnseenUids()))
                : UidSet.EMPTY;
    }

    /** Records that the client knows the flags of {@code message}, as of its MODSEQ. */
    public void markFlagsKnown(MessageInfo message) {
        pending.removeChanged(message);
    }

    /** Sends FLAGS if {@code flags} has a keyword that the client has not been told exists. */
    public void announceKeywords(FlagSet flags) {
        if (keywords.size() < MAX_ANNOUNCED_KEYWORD_COUNT && keywords.addAll(flags.getKeywordsList())) {
            writeFlagList();
        }
    }

    /** Announces the keywords of a STORE, which clients expect in FLAGS even if no message got them. */
    public void announceNamedKeywords(FlagSet flags) {
        if (keywords.size() < Flags.MAX_KEYWORD_COUNT) {
            announceKeywords(flags);
        }
    }

    public void writeFlagList() {
        writer.writeLine("* FLAGS (" + FlagSyntax.formatAll(keywords) + ")");
        writer.writeLine("* OK [PERMANENTFLAGS (" + (readOnly ? "" : FlagSyntax.formatWritable(keywords)) + ")] Flags");
    }

    public void writeMessageCounts() {
        writer.write("* ").write(view.getMessageCount()).writeLine(" EXISTS");
        writeRecentCount();
    }

    private void writeRecentCount() {
        if (!session.isEnabled(Extension.IMAP4REV2)) {
            writer.write("* ").write(view.getRecentCount()).writeLine(" RECENT");
        }
    }

    public void writeHighestModseq() {
        writer.write("* OK [HIGHESTMODSEQ ").write(reportedModseq).writeLine("] Highest");
    }

    /** Announces every message that was acknowledged before this call. */
    public void pollNewMessages() {
        session.getMailbox().poll();
        announceNewMessages();
    }

    /** Gives sequence numbers to the new messages. EXISTS carries no UID, so it raises no shown level. */
    public void announceNewMessages() {
        UidSet added = pending.isComplete() ? pending.takeAddedUids() : UidSet.EMPTY;
        if (!added.isEmpty()) {
            view.addAll(added);
            claimRecent(added.getFirst(0));
            writeMessageCounts();
        }
    }

    /**
     * Sends the pending changes. Never fails for an unreachable shard: what cannot be reported stays pending.
     *
     * @param expungesAllowed false while the client relies on stable sequence numbers (RFC 9051 section 7.5.1)
     */
    public void reportChanges(boolean expungesAllowed) {
        // The request that raises shown levels brings further changes.
        for (int round = 0; round < MAX_FLAG_ROUNDS && pending.isComplete(); round++) {
            if (!reportFlags()) {
                break;
            }
        }
        if (expungesAllowed && pending.isComplete()) {
            reportExpunges();
        }
        announceNewMessages();
        pending.releaseCache();
        if (pending.isEmpty()) {
            reportedModseq = getReceivedModseq();
        }
    }

    /**
     * Whether the client must be told its HIGHESTMODSEQ: while a change is held back, it must not resume from a MODSEQ
     * that it saw in a FETCH response (RFC 7162 section 3.2).
     */
    public boolean needsHighestModseq() {
        return session.isEnabled(Extension.CONDSTORE) && !pending.isEmpty();
    }

    /** Runs {@code reads}, and again while a cutover falls among the pages that it reads. */
    public void readOneTimeline(Runnable reads) {
        do {
            lastUndo = -1;
            crossedCutover = false;
            reads.run();
        } while (crossedCutover);
    }

    /** Sends VANISHED (EARLIER) for those of {@code uids} that were expunged after {@code modseq}. */
    public void reportVanishedSince(long modseq, UidSet uids) {
        UidSet vanished = UidSet.EMPTY;
        FolderChanges page = FolderChanges.newBuilder()
                .setNextPage(
                        FolderSync.newBuilder().setFolderId(view.getFolderId()).setModseq(modseq))
                .build();
        while (page.hasNextPage()) {
            page = session.getMailbox().readChanges(page.getNextPage());
            vanished = vanished.union(PendingChanges.getVanished(page).intersect(uids));
        }
        // Those that are still in the view get an ordinary VANISHED, which decrements the message count.
        vanished = vanished.subtract(view.intersect(vanished));
        if (!vanished.isEmpty()) {
            writer.writeLine("* VANISHED (EARLIER) " + vanished);
        }
    }

    /** Reads {@code request} in pages. The last is passed on after every change up to its state was received. */
    public void fetchPages(FetchMessages.Builder request, UidSet uids, PageConsumer consumer) {
        request.setFolderId(view.getFolderId());
        boolean readsAhead = request.getChangedSince() == 0
                && (request.getShow() != ShownLevel.SHOWN_LEVEL_BODY
                        || request.getContent() == ContentScope.CONTENT_SCOPE_WHOLE);
        readPages(
                uids,
                batch -> MailboxRequest.newBuilder().setFetchMessages(request.setUids(batch)),
                (response, rest) -> {
                    List<MessageInfo> messages = response.getMessages().getMessagesList();
                    consumer.accept(messages, rest.isEmpty());
                    return readsAhead && !rest.isEmpty() && !messages.isEmpty()
                            ? readAhead(request.build(), rest, messages.size(), consumer)
                            : rest;
                });
    }

    /** Passes on each page of {@code request} after the changes that came with it were received. */
    public void findMessages(FindMessages.Builder request, UidSet uids, Consumer<FoundMessages> consumer) {
        request.setFolderId(view.getFolderId());
        readPages(
                uids,
                batch -> MailboxRequest.newBuilder().setFindMessages(request.setUids(batch)),
                (response, rest) -> {
                    consumer.accept(response.getFoundMessages());
                    return rest;
                });
    }

    /** Retired UIDs, of which the client cannot know that {@code unknownUids} are gone. */
    public record ForwardedUids(UidSet uids, UidSet unknownUids) {}

    /** Returns those of {@code uids} that a cutover has retired, and that are still forwarded. */
    public ForwardedUids findForwardedUids(UidSet uids) {
        UidSet.Builder forwarded = new UidSet.Builder();
        UidSet.Builder unlisted = new UidSet.Builder();
        Selection.Builder selection = Selection.newBuilder().setFolderId(view.getFolderId());
        session.getMailbox()
                .readBeforeWrite(() -> readPages(
                        uids,
                        batch -> MailboxRequest.newBuilder().setListRetiredUids(selection.setUids(batch)),
                        (response, rest) -> {
                            RetiredUids retired = response.getRetiredUids();
                            for (int index = 0; index < retired.getUidsCount(); index++) {
                                long uid = Integer.toUnsignedLong(retired.getUids(index));
                                forwarded.add(uid);
                                if (retired.getModseqsCount() == 0
                                        || !view.wasListedAsAbsent(uid, retired.getModseqs(index))) {
                                    unlisted.add(uid);
                                }
                            }
                            return rest;
                        }));
        return new ForwardedUids(forwarded.build(), view.removeKnownAbsentUids(unlisted.build()));
    }

    /**
     * Returns the total size of the messages that a write to {@code uids} names, forwarded ones included. The shard
     * refuses if it would refuse to copy them for a missing message.
     */
    public long measureMessages(UidSet uids, boolean requireAll) {
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        Selection.Builder selection =
                Selection.newBuilder().setFolderId(view.getFolderId()).setRequireAll(requireAll);
        readPages(
                uids,
                batch -> MailboxRequest.newBuilder().setMeasureMessages(selection.setUids(batch)),
                (response, rest) -> {
                    sizes.accept(response.getSizeBytes());
                    return rest;
                });
        return sizes.getSum();
    }

    /** {@code pageHandler} receives a response and the UIDs after it, and returns those that are still to be read. */
    private void readPages(
            UidSet uids,
            Function<UidRanges, MailboxRequest.Builder> requestFactory,
            BiFunction<MailboxResponse, UidSet, UidSet> pageHandler) {
        UidSet remaining = uids;
        try {
            do {
                UidSet batch = MailboxAccess.takeBatch(remaining);
                MailboxResponse response = session.getMailbox().read(requestFactory.apply(batch.toProto()));
                recordTimeline(response);
                remaining =
                        pageHandler.apply(response, remaining.startingAt(MailboxAccess.getResumeUid(response, batch)));
            } while (!remaining.isEmpty());
        } catch (RefusedException e) {
            if (e.getCode() != FailureCode.FAILURE_CODE_NO_SUCH_FOLDER) {
                throw e;
            }
            // A refusal carries no changes. The poll reports every message as expunged.
            session.getMailbox().poll();
        }
    }

    private void recordTimeline(MailboxResponse response) {
        if (response.hasMessages() || response.getFoundMessages().hasLastUndo()) {
            long undo = Math.max(
                    response.getMessages().getLastUndo(),
                    response.getFoundMessages().getLastUndo());
            crossedCutover |= lastUndo >= 0 && undo != lastUndo;
            lastUndo = undo;
        }
    }

    private UidSet readAhead(FetchMessages request, UidSet uids, int pageMessageCount, PageConsumer consumer) {
        pending.markBehind();
        // A body that is read ahead must not count as shown, because the client may never receive it.
        boolean defersShowing = request.getShow() == ShownLevel.SHOWN_LEVEL_BODY;
        FetchMessages earlyRequest =
                defersShowing ? request.toBuilder().clearShow().build() : request;
        return new ReadAhead(
                        session.getMailbox()::startCall, earlyRequest, uids, view.intersect(uids), pageMessageCount)
                .readPages(messages -> {
                    if (defersShowing) {
                        showPage(request, new PrefetchedPage(messages), consumer);
                    } else {
                        consumer.accept(messages, false);
                    }
                });
    }

    /** Fetches the messages of {@code page} as {@code request} asks, except for their content. */
    private void showPage(FetchMessages request, PrefetchedPage page, PageConsumer consumer) {
        FetchMessages.Builder metadataRequest = request.toBuilder().clearContent();
        readPages(
                page.getUids(),
                batch -> MailboxRequest.newBuilder().setFetchMessages(metadataRequest.setUids(batch)),
                (response, rest) -> {
                    consumer.accept(page.addContent(response.getMessages().getMessagesList()), false);
                    return rest;
                });
    }

    /** Receives the pages of a read. */
    public interface PageConsumer {
        void accept(List<MessageInfo> messages, boolean lastPage);
    }

    /** Sends the flags of a message whose shown level is at least METADATA. */
    public void writeFlags(MessageInfo message) {
        long uid = getUid(message);
        if (!isVisible(uid)) {
            return;
        }
        MessageInfo latest = getLatest(message);
        announceKeywords(latest.getFlags());
        writer.write("* ")
                .write(view.getSequenceNumber(uid))
                .write(" FETCH (UID ")
                .write(uid);
        writer.write(" FLAGS ").write(FlagSyntax.formatList(latest.getFlags(), view.isRecent(uid)));
        if (session.isEnabled(Extension.CONDSTORE)) {
            writer.write(" MODSEQ (").write(latest.getModseq()).write(")");
        }
        writer.writeLine(")");
        markFlagsKnown(latest);
    }

    PendingChanges getPending() {
        return pending;
    }

    /** Marks as \Recent the messages from {@code firstUid} on that no other session has been told about. */
    void claimRecent(long firstUid) {
        long firstRecentUid = Integer.toUnsignedLong(pending.getStatus().getFirstRecentUid());
        // Only a folder that can be deleted needs the claim of an IMAP4rev2 session.
        if ((session.isEnabled(Extension.IMAP4REV2) && FolderNames.isPermanent(selectedName))
                || pending.getStatus().getRecentCount() == 0
                || firstRecentUid >= view.getUidNext()) {
            return;
        }
        if (!readOnly) {
            try {
                firstRecentUid = session.getMailbox().claimRecent(view.getFolderId(), view.getUidNext());
            } catch (RefusedException | UnavailableException e) {
                // In doubt, a message counts as recent (RFC 3501 section 2.3.2).
                LOG.debug("Cannot claim recent messages: {}", e.getMessage());
            }
        }
        // IMAP4rev2 has no \Recent, but the claim also records that a client has been told of repaired mail.
        if (!session.isEnabled(Extension.IMAP4REV2)) {
            view.markRecent(UidSet.ALL.startingAt(Math.max(firstUid, firstRecentUid)));
        }
    }

    /** A message that was never shown is fetched first, so that the history records what the client receives. Returns whether such a fetch succeeded. */
    private boolean reportFlags() {
        pending.getChangedUids().stream().forEach(uid -> {
            MessageInfo message = pending.findChanged(uid);
            if (message != null && message.getShown() != ShownLevel.SHOWN_LEVEL_NONE) {
                writeFlags(message);
            }
        });
        UidSet uids = pending.getChangedUids();
        if (uids.isEmpty()) {
            return false;
        }
        try {
            fetchPages(
                    FetchMessages.newBuilder().setShow(ShownLevel.SHOWN_LEVEL_METADATA),
                    uids,
                    (messages, _) -> messages.forEach(this::writeFlags));
            return true;
        } catch (RefusedException | UnavailableException e) {
            LOG.debug("Flag changes stay pending: {}", e.getMessage());
            return false;
        }
    }

    private void reportExpunges() {
        UidSet expunged = pending.takeExpungedUids();
        if (expunged.isEmpty()) {
            return;
        }
        if (session.isEnabled(Extension.QRESYNC)) {
            writer.writeLine("* VANISHED " + expunged);
        } else {
            // In descending order, no response changes the sequence number in the next.
            for (int i = expunged.getRangeCount() - 1; i >= 0; i--) {
                for (long uid = expunged.getLast(i); uid >= expunged.getFirst(i); uid--) {
                    writer.write("* ").write(view.getSequenceNumber(uid)).writeLine(" EXPUNGE");
                }
            }
        }
        int recentCount = view.getRecentCount();
        view.removeAll(expunged);
        if (view.getRecentCount() != recentCount) {
            writeRecentCount();
        }
    }
}
