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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.mailrewind.bench.expected.Certainty;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderList;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.SubscribeRequest;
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
    private final RequestIds requestIds;
    private final String address;
    private final CommandRunner runner;
    private final Map<String, FolderStatus> folders = new HashMap<>();
    private Folder fetchedBodyFolder = Folder.NONE;
    private int fetchedBodyUid;

    /** A session that only delivers needs no {@code address}. */
    VerbApiSession(MailboxClient client, RequestIds requestIds, String address, CommandRunner runner) {

        this.client = client;
        this.requestIds = requestIds;
        this.address = address;
        this.runner = runner;
    }

    @Override
    public long[] deliver(Email email) throws IOException {
        long[] emailIds = new long[email.recipients().size()];
        return runner.run(CommandType.DELIVERY, () -> {
            CompletableFuture<?>[] deliveries = IntStream.range(0, emailIds.length)
                    .filter(index -> emailIds[index] == 0)
                    .mapToObj(index -> client.call(
                                    buildDelivery(email, email.recipients().get(index)))
                            .thenAccept(response ->
                                    emailIds[index] = response.getDelivered().getEmailId()))
                    .toArray(CompletableFuture<?>[]::new);
            return awaitResult(
                    CompletableFuture.allOf(deliveries).thenApply(_ -> emailIds),
                    () -> "DELIVER for " + email.recipients());
        });
    }

    private MailboxRequest buildDelivery(Email email, String recipient) {
        // Unique within the mailbox, and as long as a front-end's hash.
        ByteBuffer fingerprint = ByteBuffer.allocate(16)
                .putLong((recipient.hashCode() * 31L + email.key()) * 0x9E37_79B9_7F4A_7C15L)
                .putLong(email.key());
        DeliverEmail.Builder delivery = DeliverEmail.newBuilder()
                .setEnvelope(Envelope.newBuilder().setSender(email.sender()).setRecipient(recipient))
                .setFingerprint(ByteString.copyFrom(fingerprint.flip()))
                .setContent(wrapContent(email.content()));
        return newRequest().setAddress(recipient).setDeliver(delivery).build();
    }

    private static EmailContent.Builder wrapContent(ByteBuffer content) {
        return EmailContent.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(content))
                .setSizeBytes(content.remaining());
    }

    @Override
    public void poll(Folder folder) {
        // A history consists of verbs, and a poll logs none.
    }

    @Override
    public List<Listed> list(Folder folder, int firstUid, int lastUid) throws IOException {
        UidSet uids = UidSet.ofRange(firstUid, lastUid);
        return fetch(getFolderId(folder), uids, ShownLevel.SHOWN_LEVEL_METADATA, ContentScope.CONTENT_SCOPE_NONE);
    }

    @Override
    public List<Listed> inspect(String folderName, LongPredicate isKnown) throws IOException {
        FolderStatus status = getStatus(folderName);
        if (status.getMessageCount() == 0) {
            return List.of();
        }
        List<Listed> listing =
                fetch(status.getId(), UidSet.ALL, ShownLevel.SHOWN_LEVEL_NONE, ContentScope.CONTENT_SCOPE_NONE);
        UidSet unknownUids = UidSet.of(listing.stream()
                .filter(message -> !message.notice() && !isKnown.test(message.emailId()))
                .mapToLong(Listed::uid)
                .toArray());
        if (!unknownUids.isEmpty()) {
            listing.removeIf(message -> unknownUids.contains(message.uid()));
            listing.addAll(
                    fetch(status.getId(), unknownUids, ShownLevel.SHOWN_LEVEL_NONE, ContentScope.CONTENT_SCOPE_HEADER));
        }
        return listing;
    }

    @Override
    public boolean showsInspectedMessages() {
        return false;
    }

    @Override
    public BodyResult readBody(Folder folder, int uid, Supplier<ByteBuffer> delivered) throws IOException {
        List<Listed> found = fetch(
                getFolderId(folder), UidSet.of(uid), ShownLevel.SHOWN_LEVEL_BODY, ContentScope.CONTENT_SCOPE_NONE);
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
    public int move(Folder folder, int uid, String destination) throws IOException {
        return getNewUid(call(CommandType.WRITE, newRequest().setMove(buildTransfer(folder, uid, destination))));
    }

    @Override
    public int copy(Folder folder, int uid, String destination) throws IOException {
        return getNewUid(writeOnce(newRequest().setCopy(buildTransfer(folder, uid, destination))));
    }

    @Override
    public int append(Folder folder, ByteBuffer content) throws IOException {
        AppendEmail.Builder append = AppendEmail.newBuilder()
                .setFolder(folder.getImapName())
                .setFlags(FlagSet.newBuilder().setSystem(Flag.SEEN.getBit()))
                .setContent(wrapContent(content));
        return getNewUid(writeOnce(newRequest().setAppend(append)));
    }

    private TransferMessages.Builder buildTransfer(Folder folder, int uid, String destination) throws IOException {
        return TransferMessages.newBuilder()
                .setSelection(select(folder, new int[] {uid}))
                .setDestination(destination);
    }

    private static int getNewUid(MailboxResponse response) {
        Placed placed = response.getPlaced();
        return placed.getUidsCount() == 0 ? 0 : placed.getUids(0);
    }

    @Override
    public FolderNames listFolders() throws IOException {
        FolderList list = fetchFolders();
        return new FolderNames(Set.copyOf(folders.keySet()), Set.copyOf(list.getSubscriptionsList()));
    }

    @Override
    public void createFolder(String name) throws IOException {
        writeOnce(newRequest().setCreateFolder(CreateFolderRequest.newBuilder().setName(name)));
    }

    @Override
    public void renameFolder(String name, String newName) throws IOException {
        RenameFolderRequest.Builder rename =
                RenameFolderRequest.newBuilder().setSource(name).setDestination(newName);
        writeOnce(newRequest().setRenameFolder(rename));
    }

    @Override
    public void deleteFolder(String name) throws IOException {
        writeOnce(newRequest().setDeleteFolder(DeleteFolderRequest.newBuilder().setName(name)));
    }

    @Override
    public void setSubscribed(String name, boolean subscribed) throws IOException {
        SubscribeRequest.Builder subscribe =
                SubscribeRequest.newBuilder().setName(name).setSubscribed(subscribed);
        call(CommandType.WRITE, newRequest().setSubscribe(subscribe));
    }

    @Override
    public void expunge(Folder folder, int[] uids) throws IOException {
        call(
                CommandType.WRITE,
                newRequest().setExpunge(ExpungeMessages.newBuilder().setSelection(select(folder, uids))));
    }

    private List<Listed> fetch(long folderId, UidSet uids, ShownLevel show, ContentScope content) throws IOException {
        FetchMessages.Builder fetch =
                FetchMessages.newBuilder().setFolderId(folderId).setShow(show).setContent(content);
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
                                : ImapSession.parseKey(message.getContent().toString(ISO_8859_1)),
                        message.getFlags().getKeywordsList().contains(NOTICE_KEYWORD)));
            }
            remaining = response.getResumeUid() == 0 ? UidSet.EMPTY : remaining.startingAt(response.getResumeUid());
        }
        return listing;
    }

    private Selection.Builder select(Folder folder, int[] uids) throws IOException {
        return Selection.newBuilder()
                .setFolderId(getFolderId(folder))
                .setUids(UidSet.of(Arrays.stream(uids).asLongStream().toArray()).toProto());
    }

    private long getFolderId(Folder folder) throws IOException {
        return getStatus(folder.getImapName()).getId();
    }

    /** Returns the folder's status when this session last listed the folders. */
    private FolderStatus getStatus(String folderName) throws IOException {
        if (folders.isEmpty()) {
            fetchFolders();
        }
        FolderStatus status = folders.get(folderName);
        if (status == null) {
            throw new ProtocolException(address + " has no folder " + folderName);
        }
        return status;
    }

    private FolderList fetchFolders() throws IOException {
        FolderList list = call(CommandType.READ, newRequest().setListFolders(ListFolders.getDefaultInstance()))
                .getFolderList();
        folders.clear();
        list.getFoldersList().forEach(status -> folders.put(status.getName(), status));
        return list;
    }

    void activateScript(String source) throws IOException {
        writeOnce(newRequest()
                .setPutScript(PutScript.newBuilder()
                        .setName("rules")
                        .setSource(source)
                        .setActivate(true)));
    }

    private MailboxRequest.Builder newRequest() {
        return MailboxRequest.newBuilder().setAddress(address).setClientAddress(CLIENT_ADDRESS);
    }

    /** Sends a write that is not idempotent. */
    private MailboxResponse writeOnce(MailboxRequest.Builder builder) throws IOException {
        RequestId id = requestIds.allocateId();
        try {
            return call(CommandType.WRITE, builder.setRequestId(id));
        } finally {
            requestIds.releaseId(id);
        }
    }

    private MailboxResponse call(CommandType type, MailboxRequest.Builder builder) throws IOException {
        MailboxRequest request = builder.build();
        return runner.run(
                type, () -> awaitResult(client.call(request), () -> request.getOperationCase() + " for " + address));
    }

    private static <T> T awaitResult(CompletableFuture<T> result, Supplier<String> description) throws IOException {
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnavailableException unavailable) {
                throw new TemporaryRefusalException(unavailable.toString());
            }
            throw new ProtocolException(description.get() + " failed: " + e.getCause());
        }
    }

    @Override
    public void close() {
        // The connections belong to the service.
    }
}
