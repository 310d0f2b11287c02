package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.mailrewind.bench.expected.Certainty;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.ShownLevel;

/**
 * Sends the requests that a front-end would send for the same commands, so every verb passes through the replicated log.
 * It transfers no content that a verb does not need.
 */
final class VerbApiSession implements MailboxSession, DeliverySession {
    private static final String CLIENT_ADDRESS = "192.0.2.1";

    private final MailboxClient client;
    private final String address;
    private final CommandRunner runner;
    private final Map<String, FolderStatus> folders = new HashMap<>();
    private Folder fetchedBodyFolder = Folder.NONE;
    private int fetchedBodyUid;

    /** A session that only delivers needs no {@code address}. */
    VerbApiSession(MailboxClient client, String address, CommandRunner runner) {
        this.client = client;
        this.address = address;
        this.runner = runner;
    }

    @Override
    public long deliver(Email email) throws IOException {
        // Unique within the mailbox, and as long as a front-end's hash.
        ByteBuffer fingerprint = ByteBuffer.allocate(16)
                .putLong((email.recipient().hashCode() * 31L + email.index()) * 0x9E37_79B9_7F4A_7C15L)
                .putLong(email.index());
        DeliverEmail.Builder delivery = DeliverEmail.newBuilder()
                .setEnvelope(Envelope.newBuilder().setSender(email.sender()).setRecipient(email.recipient()))
                .setFingerprint(ByteString.copyFrom(fingerprint.flip()))
                .setContent(EmailContent.newBuilder()
                        .setData(UnsafeByteOperations.unsafeWrap(email.content()))
                        .setSizeBytes(email.content().remaining()));
        return call(
                        CommandType.DELIVERY,
                        newRequest().setAddress(email.recipient()).setDeliver(delivery))
                .getDelivered()
                .getEmailId();
    }

    @Override
    public void poll(Folder folder) {
        // A history consists of verbs, and a poll logs none.
    }

    @Override
    public List<Listed> list(Folder folder, int firstUid, int lastUid) throws IOException {
        UidSet uids = UidSet.ofRange(firstUid, lastUid);
        return fetch(folder, uids, ShownLevel.SHOWN_LEVEL_METADATA, ContentScope.CONTENT_SCOPE_NONE);
    }

    @Override
    public List<Listed> inspect(Folder folder, LongPredicate isKnown) throws IOException {
        if (getStatus(folder).getMessageCount() == 0) {
            return List.of();
        }
        List<Listed> listing = fetch(folder, UidSet.ALL, ShownLevel.SHOWN_LEVEL_NONE, ContentScope.CONTENT_SCOPE_NONE);
        UidSet unknownUids = UidSet.of(listing.stream()
                .filter(message -> !message.notice() && !isKnown.test(message.emailId()))
                .mapToLong(Listed::uid)
                .toArray());
        if (!unknownUids.isEmpty()) {
            listing.removeIf(message -> unknownUids.contains(message.uid()));
            listing.addAll(fetch(folder, unknownUids, ShownLevel.SHOWN_LEVEL_NONE, ContentScope.CONTENT_SCOPE_HEADER));
        }
        return listing;
    }

    @Override
    public boolean showsInspectedMessages() {
        return false;
    }

    @Override
    public BodyResult readBody(Folder folder, int uid, Supplier<ByteBuffer> delivered) throws IOException {
        List<Listed> found =
                fetch(folder, UidSet.of(uid), ShownLevel.SHOWN_LEVEL_BODY, ContentScope.CONTENT_SCOPE_NONE);
        if (found.isEmpty()) {
            return BodyResult.MISSING;
        }
        fetchedBodyFolder = folder;
        fetchedBodyUid = uid;
        return BodyResult.INTACT;
    }

    @Override
    public Certainty markSeen(Folder folder, int uid) throws IOException {
        boolean bodyFetched = folder == fetchedBodyFolder && uid == fetchedBodyUid;
        sendStore(folder, new int[] {uid}, Flag.SEEN, true, bodyFetched);
        return bodyFetched ? Certainty.TRUE : Certainty.FALSE;
    }

    @Override
    public void storeFlag(Folder folder, int[] uids, Flag flag, boolean add) throws IOException {
        sendStore(folder, uids, flag, add, false);
    }

    private void sendStore(Folder folder, int[] uids, Flag flag, boolean add, boolean bodyFetched) throws IOException {
        StoreFlags.Builder store = StoreFlags.newBuilder()
                .setBodyFetched(bodyFetched)
                .setSelection(select(folder, uids))
                .setOperation(add ? FlagOperation.FLAG_OPERATION_ADD : FlagOperation.FLAG_OPERATION_REMOVE)
                .setFlags(FlagSet.newBuilder().setSystem(flag.getBit()));
        call(CommandType.WRITE, newRequest().setStoreFlags(store));
    }

    @Override
    public int move(Folder folder, int uid, Folder destination) throws IOException {
        TransferMessages.Builder move = TransferMessages.newBuilder()
                .setSelection(select(folder, new int[] {uid}))
                .setDestination(destination.getImapName());
        Placed placed = call(CommandType.WRITE, newRequest().setMove(move)).getPlaced();
        return placed.getUidsCount() == 0 ? 0 : placed.getUids(0);
    }

    @Override
    public void expunge(Folder folder, int[] uids) throws IOException {
        call(
                CommandType.WRITE,
                newRequest().setExpunge(ExpungeMessages.newBuilder().setSelection(select(folder, uids))));
    }

    private List<Listed> fetch(Folder folder, UidSet uids, ShownLevel show, ContentScope content) throws IOException {
        FetchMessages.Builder fetch = FetchMessages.newBuilder()
                .setFolderId(getStatus(folder).getId())
                .setShow(show)
                .setContent(content);
        List<Listed> listing = new ArrayList<>();
        for (UidSet remaining = uids; !remaining.isEmpty(); ) {
            MailboxResponse response =
                    call(CommandType.READ, newRequest().setFetchMessages(fetch.setUids(remaining.toProto())));
            for (MessageInfo message : response.getMessages().getMessagesList()) {
                listing.add(new Listed(
                        message.getUid(),
                        message.getFlags().getSystem(),
                        message.getEmailId(),
                        message.getContent().isEmpty()
                                ? -1
                                : ImapSession.parseIndex(message.getContent().toString(ISO_8859_1)),
                        message.getFlags().getKeywordsList().contains(NOTICE_KEYWORD)));
            }
            remaining = response.getResumeUid() == 0 ? UidSet.EMPTY : remaining.startingAt(response.getResumeUid());
        }
        return listing;
    }

    private Selection.Builder select(Folder folder, int[] uids) throws IOException {
        return Selection.newBuilder()
                .setFolderId(getStatus(folder).getId())
                .setUids(UidSet.of(Arrays.stream(uids).asLongStream().toArray()).toProto());
    }

    /** Returns the folder's status at this session's first request. */
    private FolderStatus getStatus(Folder folder) throws IOException {
        if (folders.isEmpty()) {
            call(CommandType.READ, newRequest().setListFolders(ListFolders.getDefaultInstance()))
                    .getFolderList()
                    .getFoldersList()
                    .forEach(status -> folders.put(status.getName(), status));
        }
        FolderStatus status = folders.get(folder.getImapName());
        if (status == null) {
            throw new ProtocolException(address + " has no folder " + folder.getImapName());
        }
        return status;
    }

    private MailboxRequest.Builder newRequest() {
        return MailboxRequest.newBuilder().setAddress(address).setClientAddress(CLIENT_ADDRESS);
    }

    private MailboxResponse call(CommandType type, MailboxRequest.Builder builder) throws IOException {
        MailboxRequest request = builder.build();
        return runner.run(type, () -> {
            try {
                return client.call(request).join();
            } catch (CompletionException e) {
                if (e.getCause() instanceof UnavailableException unavailable) {
                    throw new TemporaryRefusalException(unavailable.toString());
                }
                throw new ProtocolException(
                        request.getOperationCase() + " for " + request.getAddress() + " failed: " + e.getCause());
            }
        });
    }

    @Override
    public void close() {
        // The connections belong to the service.
    }
}
