package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Response;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FindMessages;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.ImportOptions;
import org.mailrewind.client.proto.ImportRequest;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.FlagOperation;

/** The requests behind {@code mailbox import} and {@code mailbox export}. Reading here marks nothing as shown. */
public final class MigrationRoutes {
    private static final int MAX_FLAGS_SIZE_BYTES = 128 << 10;

    private static final int MAX_RECORDED_KEY_COUNT = 10_000;
    private static final int MAX_REQUESTED_UID_COUNT = 256;

    private final Backend backend;

    /** The audit entries that are known to exist. This saves a coordinator write per exported email. */
    private final Set<String> recordedKeys = ConcurrentHashMap.newKeySet();

    public MigrationRoutes(Backend backend) {
        this.backend = backend;
    }

    public void register(Router router) {
        router.addAction("POST", "/mailboxes/{address}/imports", this::startImport);
        router.addAction("POST", "/mailboxes/{address}/folders", this::importFolder, "operation_id");
        router.addAction(
                "POST",
                "/mailboxes/{address}/messages",
                this::importMessage,
                "folder",
                "operation_id",
                "source_id",
                "previous_source_id",
                "confirm_only",
                "flags",
                "flags_size_bytes",
                "internal_date",
                "zone_minutes",
                "uid");
        router.addAction("POST", "/mailboxes/{address}/subscriptions", this::importSubscription, "operation_id");
        router.addAction(
                "POST", "/mailboxes/{address}/matches", this::confirmMatches, "operation_id", "folder", "uids");
        router.addAction("GET", "/mailboxes/{address}/inventory", this::listInventory);
        router.addAction("GET", "/mailboxes/{address}/messages", request -> listMessages(request, "mailbox export"));
        router.addAction("GET", "/mailboxes/{address}/emails", this::readSmallEmails);
        router.addRoute(
                "GET",
                Router.API_PREFIX + "/mailboxes/{address}/emails/{email_id}",
                Router.Access.ADMIN,
                this::readEmail);
    }

    private JsonNode startImport(Request request) throws InterruptedException {
        request.readFields();
        String address = MailboxRoutes.getAddress(backend, request);
        backend.checkUpgradeFinished("import");
        backend.checkPrecondition(request, () -> MailboxRoutes.checkActiveMailbox(backend, address));
        return new OperationRoutes(backend)
                .runOperation(
                        request,
                        Command.newBuilder()
                                .setStartImport(ImportRequest.newBuilder().setAddress(address)));
    }

    private static MailboxRequest.Builder createWrite(Request request, int sequence) {
        return MailboxRequest.newBuilder()
                .setRequestId(Backend.createRequestId(request, sequence))
                .setOperationId(Arguments.findImportId(request));
    }

    private JsonNode importFolder(Request request) throws InterruptedException {
        Fields fields = request.readFields("name", "uid_validity", "uid_next", "reserved_uid_next", "subscribed");
        String address = MailboxRoutes.getAddress(backend, request);
        String name = FolderNames.validate(fields.getText("name"));
        CreateFolderRequest.Builder folder = CreateFolderRequest.newBuilder()
                .setName(name)
                .setImportUidValidity(getUnsigned(fields, "uid_validity", UidSet.MAX_UID))
                .setImportUidNext(getUnsigned(fields, "uid_next", FolderNames.MAX_IMPORTED_UID))
                .setImportReservedUidNext(getUnsigned(fields, "reserved_uid_next", FolderNames.MAX_IMPORTED_UID));
        backend.checkUpgradeFinished("import");
        try {
            runAuditedImport(
                    request,
                    address,
                    () -> checkMailboxExists(address),
                    () -> backend.callMailbox(address, createWrite(request, 1).setCreateFolder(folder)));
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof RefusedException refusal
                    && refusal.getCode() == FailureCode.FAILURE_CODE_ALREADY_EXISTS)) {
                throw e;
            }
        }
        FolderStatus status = getFolder(address, name);
        boolean subscribes = fields.getBoolean("subscribed", false);
        // An unused folder has only the initial subscription of a new mailbox, which the source overrides.
        boolean unsubscribes = !fields.getBoolean("subscribed", true) && status.getUidNext() == 1;
        if (subscribes || unsubscribes) {
            setSubscribed(request, address, name, subscribes);
        }
        return MailJson.describeFolder(status);
    }

    private JsonNode importSubscription(Request request) throws InterruptedException {
        String name = FolderNames.validate(request.readFields("name").getText("name"));
        String address = MailboxRoutes.getAddress(backend, request);
        backend.checkUpgradeFinished("import");
        runAuditedImport(
                request, address, () -> checkMailboxExists(address), () -> setSubscribed(request, address, name, true));
        return Json.createObject().put("name", name);
    }

    /** Logs that the import relies on stored messages, so that they outlast the cancellation of the import that stored them. */
    private JsonNode confirmMatches(Request request) throws InterruptedException {
        String address = MailboxRoutes.getAddress(backend, request);
        UidSet uids = parseUids(request.getParameter("uids"));
        long operationId = Arguments.findImportId(request);
        if (operationId == 0) {
            throw ApiException.invalid("the query parameter 'operation_id' is required");
        }
        FolderStatus folder = getFolder(address, FolderNames.validate(request.getParameter("folder")));
        backend.checkUpgradeFinished("import");
        long resumeUid = 1;
        while (resumeUid != 0) {
            StoreFlags.Builder confirmation = StoreFlags.newBuilder().setOperation(FlagOperation.FLAG_OPERATION_ADD);
            confirmation
                    .getSelectionBuilder()
                    .setFolderId(folder.getId())
                    .setUids(uids.startingAt(resumeUid).toProto());
            MailboxResponse response = backend.callMailbox(
                    address,
                    MailboxRequest.newBuilder().setOperationId(operationId).setStoreFlags(confirmation));
            resumeUid = Integer.toUnsignedLong(response.getResumeUid());
        }
        // A message that still exists now existed at its confirmation.
        UidSet missingUids = uids;
        for (resumeUid = 1; resumeUid != 0; ) {
            MailboxResponse page = backend.callMailbox(
                    address,
                    MailboxRequest.newBuilder()
                            .setFindMessages(FindMessages.newBuilder()
                                    .setFolderId(folder.getId())
                                    .setUids(uids.startingAt(resumeUid).toProto())));
            missingUids = missingUids.subtract(
                    UidSet.fromProto(page.getFoundMessages().getUids()));
            resumeUid = Integer.toUnsignedLong(page.getResumeUid());
        }
        ObjectNode result = Json.createObject();
        missingUids.stream().forEach(result.putArray("missing_uids")::add);
        return result;
    }

    private MailboxResponse setSubscribed(Request request, String address, String name, boolean subscribed) {
        return backend.callMailbox(
                address,
                createWrite(request, 2)
                        .setSubscribe(
                                SubscribeRequest.newBuilder().setName(name).setSubscribed(subscribed)));
    }

    private JsonNode importMessage(Request request) throws InterruptedException {
        String address = MailboxRoutes.getAddress(backend, request);
        String folder = FolderNames.validate(request.getParameter("folder"));
        int flagsSizeBytes = (int)
                request.getNumber("flags_size_bytes", 0, Math.min(request.body().size(), MAX_FLAGS_SIZE_BYTES));
        ByteString email = request.body().substring(flagsSizeBytes);
        ImportOptions.Builder options = ImportOptions.newBuilder()
                .setEmailDigest(computeEmailDigest(email))
                .setFingerprint(computeFingerprint(folder, request.getParameter("source_id")))
                .setConfirmOnly(request.getNumber("confirm_only", 0, 1) == 1)
                .setUid((int) request.getNumber("uid", 0, FolderNames.MAX_IMPORTED_UID));
        request.findParameter("previous_source_id")
                .ifPresent(sourceId -> options.setPreviousFingerprint(computeFingerprint(folder, sourceId)));
        AppendEmail.Builder append = AppendEmail.newBuilder().setFolder(folder).setImportOptions(options);
        request.findParameter("flags")
                .or(() -> flagsSizeBytes == 0
                        ? Optional.empty()
                        : Optional.of(
                                request.body().substring(0, flagsSizeBytes).toStringUtf8()))
                .ifPresent(flags ->
                        append.setFlags(Flags.parse(List.of(flags.strip().split(" +")))));
        request.findParameter("internal_date")
                .ifPresent(date ->
                        append.setInternalDateMs(Arguments.parseTimeMs("internal_date", date, backend.getTimeMs())));
        request.findParameter("zone_minutes").ifPresent(text -> append.setZoneMinutes(parseZoneMinutes(text)));
        backend.checkUpgradeFinished("import");
        List<Integer> uids = runAuditedImport(
                        request,
                        address,
                        () -> getFolder(address, folder),
                        () -> backend.callMailbox(
                                address,
                                createWrite(request, 3).setAppend(append.setContent(uploadEmail(address, email)))))
                .getPlaced()
                .getUidsList();
        return Json.createObject()
                .put(
                        "uid",
                        uids.stream().findFirst().map(Integer::toUnsignedLong).orElse(null));
    }

    private static ByteString computeEmailDigest(ByteString email) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        email.asReadOnlyByteBufferList().forEach(digest::update);
        return ByteString.copyFrom(digest.digest());
    }

    /**
     * Returns an incomplete upload if the mailbox is missing. The append must still reach the shard, which stores its
     * refusal under the request's id, or answers with the outcome of an earlier attempt.
     */
    private EmailContent uploadEmail(String address, ByteString email) {
        try {
            return backend.uploadEmail(address, email);
        } catch (CompletionException e) {
            if (e.getCause() instanceof RefusedException refusal
                    && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX) {
                return EmailContent.newBuilder()
                        .setUploadId(ThreadLocalRandom.current().nextLong())
                        .setSizeBytes(email.size())
                        .build();
            }
            throw e;
        }
    }

    private static int parseZoneMinutes(String text) {
        int maxMinutes = ZoneOffset.MAX.getTotalSeconds() / 60;
        if (!text.matches("-?[0-9]{1,4}") || Math.abs(Integer.parseInt(text)) > maxMinutes) {
            throw ApiException.invalid("zone_minutes must be an integer from -" + maxMinutes + " to " + maxMinutes);
        }
        return Integer.parseInt(text);
    }

    private static ByteString computeFingerprint(String folder, String sourceId) {
        return ByteString.copyFrom(DigestUtils.sha256(folder + "\n" + sourceId));
    }

    /** Lists a folder for an import, or with {@code uids} those messages and the digests of their emails. */
    private JsonNode listInventory(Request request) throws InterruptedException {
        if (request.findParameter("uids").isEmpty()) {
            return listMessages(request, "mailbox import");
        }
        String address = MailboxRoutes.getAddress(backend, request);
        UidSet uids = parseUids(request.getParameter("uids"));
        FolderStatus folder = getFolder(address, FolderNames.validate(request.getParameter("folder")));
        recordOncePerHour(request, "mailbox import", address);
        ObjectNode result = Json.createObject();
        ArrayNode messages = result.putArray("messages");
        long resumeUid = 1;
        while (resumeUid != 0) {
            MailboxResponse page = fetchEmails(address, folder, uids.startingAt(resumeUid));
            for (MessageInfo message : page.getMessages().getMessagesList()) {
                messages.add(MailJson.describeMessage(message).put("sha256", computeDigest(address, message)));
            }
            resumeUid = Integer.toUnsignedLong(page.getResumeUid());
        }
        return result.putNull("next_page");
    }

    private String computeDigest(String address, MessageInfo message) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        if (message.getContent().size() == message.getSizeBytes()) {
            digest.update(message.getContent().asReadOnlyByteBuffer());
        } else {
            readChunks(
                    address,
                    message.getEmailId(),
                    message.getEmailIdSalt(),
                    chunk -> digest.update(chunk.asReadOnlyByteBuffer()));
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private JsonNode listMessages(Request request, String auditAction) throws InterruptedException {
        String address = MailboxRoutes.getAddress(backend, request);
        FolderStatus folder = getFolder(address, FolderNames.validate(request.getParameter("folder")));
        long uidValidity = Integer.toUnsignedLong(folder.getUidValidity());
        if (request.getNumber("uid_validity", uidValidity, UidSet.MAX_UID) != uidValidity) {
            throw ApiException.notFound("another folder has taken the name '" + folder.getName() + "' in " + address);
        }
        long firstUid = Math.max(1, request.getNumber("page", 1, UidSet.MAX_UID));
        recordOncePerHour(request, auditAction, address);
        MailboxResponse response = backend.callMailbox(
                address,
                MailboxRequest.newBuilder()
                        .setFetchMessages(FetchMessages.newBuilder()
                                .setFolderId(folder.getId())
                                .setUids(UidSet.ALL.startingAt(firstUid).toProto())));
        return Json.createObject(
                        "messages", Json.toArray(response.getMessages().getMessagesList(), MailJson::describeMessage))
                .put(
                        "next_page",
                        response.getResumeUid() == 0 ? null : Integer.toUnsignedString(response.getResumeUid()));
    }

    /** Answers with one shard page, so it leaves out large emails and whatever exceeds the page. */
    private JsonNode readSmallEmails(Request request) throws InterruptedException {
        String address = MailboxRoutes.getAddress(backend, request);
        UidSet uids = parseUids(request.getParameter("uids"));
        FolderStatus folder = getFolder(address, FolderNames.validate(request.getParameter("folder")));
        recordOncePerHour(request, "mailbox export", address);
        List<MessageInfo> complete = fetchEmails(address, folder, uids).getMessages().getMessagesList().stream()
                .filter(message -> message.getContent().size() == message.getSizeBytes())
                .toList();
        return Json.createObject("emails", Json.toArray(complete, MailJson::describeEmail));
    }

    private MailboxResponse fetchEmails(String address, FolderStatus folder, UidSet uids) {
        FetchMessages.Builder fetch = FetchMessages.newBuilder()
                .setFolderId(folder.getId())
                .setUids(uids.toProto())
                .setContent(ContentScope.CONTENT_SCOPE_WHOLE);
        return backend.callMailbox(address, MailboxRequest.newBuilder().setFetchMessages(fetch));
    }

    private static UidSet parseUids(String text) {
        String[] words = text.split(",", -1);
        if (words.length > MAX_REQUESTED_UID_COUNT
                || !Arrays.stream(words)
                        .allMatch(word -> word.matches("[1-9][0-9]{0,9}") && Long.parseLong(word) <= UidSet.MAX_UID)) {
            throw ApiException.invalid("the query parameter 'uids' must be up to " + MAX_REQUESTED_UID_COUNT
                    + " integers from 1 to " + UidSet.MAX_UID + ", separated by commas");
        }
        return UidSet.of(Arrays.stream(words).mapToLong(Long::parseLong).toArray());
    }

    private Response readEmail(Request request) throws InterruptedException {
        String address = MailboxRoutes.getAddress(backend, request);
        String text = request.getPathParameter("email_id");
        long emailId = EmailId.parse(text).value();
        recordOncePerHour(request, "mailbox export", address);
        List<ByteString> chunks = new ArrayList<>();
        readChunks(address, emailId, EmailId.parseSalt(text), chunk -> {
            // The channel copies the response once.
            request.reserveMemory(2L * chunk.size());
            chunks.add(chunk);
        });
        return new Response(200, "message/rfc822", ByteString.copyFrom(chunks));
    }

    private void readChunks(String address, long emailId, int salt, Consumer<ByteString> consumer) {
        ReadEmail.Builder read = ReadEmail.newBuilder()
                .setEmailId(emailId)
                .setEmailIdSalt(salt)
                .setLength(EmailUploader.CHUNK_SIZE_BYTES);
        ByteString chunk;
        do {
            chunk = backend.callMailbox(address, MailboxRequest.newBuilder().setReadEmail(read))
                    .getEmailBytes();
            consumer.accept(chunk);
            read.setOffset(read.getOffset() + chunk.size());
        } while (!chunk.isEmpty());
    }

    private FolderStatus getFolder(String address, String name) {
        return backend
                .callMailbox(
                        address,
                        MailboxRequest.newBuilder()
                                .setListFolders(ListFolders.newBuilder().setName(name)))
                .getFolderList()
                .getFoldersList()
                .stream()
                .findFirst()
                .orElseThrow(() -> ApiException.notFound(address + " has no folder '" + name + "'"));
    }

    private void recordOncePerHour(Request request, String action, String address) throws InterruptedException {
        recordOncePerHour(request, action, address, () -> checkMailboxExists(address));
    }

    private void checkMailboxExists(String address) {
        backend.callMailbox(address, MailboxRequest.newBuilder().setListFolders(ListFolders.getDefaultInstance()));
    }

    /** Sends {@code write} even if {@code precondition} fails, because only the shard remembers the request's refusal. */
    private MailboxResponse runAuditedImport(
            Request request, String address, Runnable precondition, Supplier<MailboxResponse> write)
            throws InterruptedException {
        try {
            recordOncePerHour(request, "mailbox import", address, precondition);
        } catch (CompletionException | ApiException e) {
            if (e instanceof CompletionException && !(e.getCause() instanceof RefusedException)) {
                throw e;
            }
            MailboxResponse response = write.get();
            recordOncePerHour(request, "mailbox import", address, () -> {});
            return response;
        }
        return write.get();
    }

    /** A migration makes a request per folder and email, which would flood the audit log. */
    private void recordOncePerHour(Request request, String action, String address, Runnable precondition)
            throws InterruptedException {
        String key = String.join(
                " ",
                action,
                address,
                request.getActor(),
                Instant.ofEpochMilli(backend.getTimeMs())
                        .truncatedTo(ChronoUnit.HOURS)
                        .toString());
        if (recordedKeys.contains(key)) {
            return;
        }
        // Refuses a missing or deleted mailbox or folder before the audit log lists a change to it.
        precondition.run();
        backend.submit(request, Backend.createAuditCommand(action, address).setIdempotencyKey(key));
        if (recordedKeys.size() >= MAX_RECORDED_KEY_COUNT) {
            recordedKeys.clear();
        }
        recordedKeys.add(key);
    }

    private static int getUnsigned(Fields fields, String name, long maximum) {
        long value = fields.findCount(name).orElse(0L);
        if (value > maximum) {
            throw ApiException.invalid("the field '" + name + "' must not exceed " + maximum);
        }
        return (int) value;
    }
}
