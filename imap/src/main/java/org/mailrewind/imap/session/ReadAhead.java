package org.mailrewind.imap.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;

/**
 * Reads the middle pages of a long fetch with several requests in flight. It divides the UIDs into slices that should
 * each fill a page. The requests carry no change cursor, so the caller must read the last page with one.
 *
 * <p>The shard can answer the requests in any order. A page from before a cutover is therefore read again if a page from
 * after it has been passed on, so that the client never sees the old timeline after the new one.
 */
final class ReadAhead {
    /** Bounds the session's memory, and how much of the shard one command can occupy. */
    private static final int MAX_REQUEST_COUNT = 3;

    private record Slice(UidSet uids, UidSet batch, CompletableFuture<MailboxResponse> response) {}

    private final Function<MailboxRequest.Builder, CompletableFuture<MailboxResponse>> caller;
    private final FetchMessages request;
    private final UidSet uids;
    private final UidBitmap existingUids = new UidBitmap();
    private final Deque<Slice> slices = new ArrayDeque<>();
    private int sliceMessageCount;
    private long requestedCount;
    private long nextUid = 1;
    private long lastUndo;

    /**
     * @param knownUids those of {@code uids} that the session knows to exist
     * @param pageMessageCount the size of the page before {@code uids}, at least 1
     */
    ReadAhead(
            Function<MailboxRequest.Builder, CompletableFuture<MailboxResponse>> caller,
            FetchMessages request,
            UidSet uids,
            UidSet knownUids,
            int pageMessageCount) {
        this.caller = caller;
        this.request = request;
        this.uids = uids;
        this.sliceMessageCount = pageMessageCount;
        existingUids.addAll(knownUids);
    }

    /** Passes on the pages in UID order, and returns the UIDs that are left for the caller, which are never none. */
    UidSet readPages(Consumer<List<MessageInfo>> consumer) {
        requestSlices();
        while (!slices.isEmpty()) {
            Slice slice = slices.removeFirst();
            MailboxResponse response = MailboxAccess.awaitResult(slice.response());
            if (response.getMessages().getLastUndo() < lastUndo) {
                slices.addFirst(requestSlice(slice.uids()));
                continue;
            }
            lastUndo = response.getMessages().getLastUndo();
            List<MessageInfo> messages = response.getMessages().getMessagesList();
            UidSet rest = slice.uids().startingAt(MailboxAccess.getResumeUid(response, slice.batch()));
            if (rest.isEmpty()) {
                sliceMessageCount += 1 + sliceMessageCount / 64;
            } else {
                // A remainder costs a round trip that overlaps nothing, so slices aim below the page size.
                sliceMessageCount = Math.max(1, Math.min(sliceMessageCount, messages.size() * 3 / 4));
                slices.addFirst(requestSlice(rest));
            }
            requestSlices();
            consumer.accept(messages);
        }
        return uids.startingAt(nextUid);
    }

    private void requestSlices() {
        while (slices.size() < MAX_REQUEST_COUNT && requestedCount + sliceMessageCount < existingUids.size()) {
            requestedCount += sliceMessageCount;
            long lastUid = existingUids.getUid(requestedCount);
            slices.addLast(requestSlice(uids.between(nextUid, lastUid)));
            nextUid = lastUid + 1;
        }
    }

    private Slice requestSlice(UidSet sliceUids) {
        UidSet batch = MailboxAccess.takeBatch(sliceUids);
        return new Slice(
                sliceUids,
                batch,
                caller.apply(MailboxRequest.newBuilder()
                        .setFetchMessages(request.toBuilder().setUids(batch.toProto()))));
    }
}
