package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.MessageList;
import org.mailrewind.mime.FieldSelector;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.Responses;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/**
 * One page of a FetchMessages request. If it has unshown messages, the caller logs a Fetch for them and answers from
 * {@link #reread}: a UID never reappears, so whatever is still there was there when the Fetch applied.
 */
public final class FetchPage {
    private static final int MAX_MESSAGE_COUNT = 4096;
    /** A Fetch verb names no more messages than any other verb. */
    private static final int MAX_UNSHOWN_COUNT = 500;

    private final FetchMessages request;
    private final List<StoredMessage> messages = new ArrayList<>();
    private final UidSet.Builder unshownUids = new UidSet.Builder();
    private int unshownCount;
    private final int maxPageBytes;
    private long pageBytes;
    private long resumeUid;

    private FetchPage(FetchMessages request) {
        this.request = request;
        int requestedBytes = request.getMaxPageBytes();
        maxPageBytes = requestedBytes <= 0
                ? MailboxQueries.MAX_CONTENT_BYTES
                : Math.min(requestedBytes, MailboxQueries.MAX_CONTENT_BYTES);
    }

    /** Selects the page without reading any content. */
    public static FetchPage select(StoredMailbox mailbox, FetchMessages request) {
        Folder folder = Refusals.requireFolder(mailbox.getFolders().find(request.getFolderId()));
        UidSet uids = UidSet.fromProto(request.getUids());
        // Clients often ask for the UIDs after the last, which needs no iterator.
        uids = uids.subtract(UidSet.ALL.startingAt(folder.getUidNext()));
        long changedSince = folder.getSharedModseq(request.getChangedSince());
        UidSet changedUids =
                changedSince > 0 && uids.size() > 1 ? ChangeQuery.findChangedUids(mailbox, folder, changedSince) : null;
        FetchPage page = new FetchPage(request);
        page.resumeUid = MessageScan.run(
                mailbox,
                folder.getId(),
                changedUids == null ? uids : uids.intersect(changedUids),
                message -> message.modseq() <= changedSince || page.add(message));
        return page;
    }

    private boolean add(StoredMessage message) {
        pageBytes += getContentLength(message) + MailboxQueries.estimateInfoBytes(message);
        if (messages.size() == MAX_MESSAGE_COUNT
                || unshownCount == MAX_UNSHOWN_COUNT
                || (pageBytes > maxPageBytes && !messages.isEmpty())) {
            return false;
        }
        if (message.shown().getNumber() < request.getShowValue()) {
            unshownUids.add(message.uid());
            unshownCount++;
        }
        return messages.add(message);
    }

    /** Returns the UIDs whose shown level the response would raise. */
    public UidSet getUnshownUids() {
        return unshownUids.build();
    }

    /** Returns the same page in a later state, without the messages that are gone. */
    public FetchPage reread(StoredMailbox mailbox) {
        UidSet.Builder uids = new UidSet.Builder();
        messages.forEach(message -> uids.add(message.uid()));
        FetchPage page = new FetchPage(request);
        MessageScan.run(mailbox, request.getFolderId(), uids.build(), page.messages::add);
        page.resumeUid = resumeUid;
        return page;
    }

    public MailboxResponse.Builder toResponse(StoredMailbox mailbox) {
        Iterator<ByteString> contents = mailbox.getEmails()
                .readPrefixes(messages, this::getContentLength)
                .iterator();
        FieldSelector selector =
                request.getHeaderFieldNamesCount() == 0 ? null : new FieldSelector(request.getHeaderFieldNamesList());
        MessageList.Builder list = MessageList.newBuilder().setLastUndo(mailbox.getLastCutover());
        for (StoredMessage message : messages) {
            MessageInfo.Builder info = Responses.toInfo(message)
                    .setEmailId(message.emailId().value())
                    .setEmailIdSalt(
                            mailbox.getShard().getEmailIdSalt(message.emailId().value()))
                    .setInternalDateMs(message.internalDateMs())
                    .setZoneMinutes(message.zoneMinutes())
                    .setSizeBytes(message.sizeBytes())
                    .setHeaderSizeBytes(message.headerSizeBytes());
            ByteString content = contents.next();
            if (selector != null && content.size() == message.headerSizeBytes()) {
                HeaderBlock headers = HeaderBlock.of(content.toByteArray());
                info.setHeaderFields(UnsafeByteOperations.unsafeWrap(selector.copyListed(headers)));
            } else {
                info.setContent(content);
            }
            list.addMessages(info);
        }
        return MailboxResponse.newBuilder().setMessages(list).setResumeUid((int) resumeUid);
    }

    private int getContentLength(StoredMessage message) {
        int sizeBytes = switch (request.getContent()) {
            case CONTENT_SCOPE_HEADER -> message.headerSizeBytes();
            case CONTENT_SCOPE_WHOLE -> message.sizeBytes();
            case CONTENT_SCOPE_NONE, UNRECOGNIZED -> 0;
        };
        return Math.min(sizeBytes, maxPageBytes / 2);
    }
}
