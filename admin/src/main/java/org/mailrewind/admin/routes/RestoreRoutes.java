package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeletedFolder;
import org.mailrewind.client.proto.DeletedMail;
import org.mailrewind.client.proto.DeletedMessage;
import org.mailrewind.client.proto.ListDeletedMail;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.FolderNames;

/** Lists and restores the mail that was removed from one mailbox. */
public record RestoreRoutes(Backend backend) {
    private static final int DEFAULT_LISTED_COUNT = 100;
    private static final int MAX_LISTED_COUNT = 10_000;
    private static final int MEMORY_PER_LISTED_MESSAGE = 4096;

    /** Such a call has no pages, and reads the mailbox's whole history. */
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

    /** An end without a fraction would include its whole second. */
    private static final DateTimeFormatter EXACT_TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    public void register(Router router) {
        router.addQuery("/mailboxes/{address}/deleted", this::listDeletedMail);
        router.addAction("POST", "/mailboxes/{address}/restores", this::restoreMail);
    }

    private JsonNode listDeletedMail(Request request) {
        int limit = (int) request.getNumber("limit", DEFAULT_LISTED_COUNT, MAX_LISTED_COUNT);
        request.reserveResponseMemory((long) limit * MEMORY_PER_LISTED_MESSAGE);
        RestoreRequest.Builder selection = parseSelection(request, request::findParameter);
        DeletedMail listing = fetchListing(selection, limit);
        return describeListing(selection, listing)
                .put("truncated", listing.getMessageCount() > limit)
                .set("messages", Json.toArray(listing.getMessagesList(), RestoreRoutes::describeMessage));
    }

    private JsonNode restoreMail(Request request) throws InterruptedException {
        Fields fields = request.readFields("folder", "since", "until", "into", "dry_run");
        RestoreRequest.Builder restore = parseSelection(request, fields::findText);
        fields.findText("into").map(FolderNames::validate).ifPresent(restore::setDestination);
        if (fields.getBoolean("dry_run", false)) {
            // With these bounds, the restore omits what is removed while its operator reads the dry run.
            long untilMs = restore.hasUntilMs() ? restore.getUntilMs() : backend.getTimeMs();
            return describeListing(restore, fetchListing(restore, 0))
                    .put("dry_run", true)
                    .put("since", restore.getSinceMs() == 0 ? null : Names.formatTime(restore.getSinceMs()))
                    .put("until", EXACT_TIME_FORMAT.format(Instant.ofEpochMilli(untilMs)));
        }
        backend.checkPrecondition(request, () -> MailboxRoutes.checkActiveMailbox(backend, restore.getAddress()));
        return new OperationRoutes(backend)
                .runOperation(request, Command.newBuilder().setRestore(restore));
    }

    private RestoreRequest.Builder parseSelection(Request request, Function<String, Optional<String>> findText) {
        backend.checkUpgradeFinished("restore");
        long nowMs = backend.getTimeMs();
        RestoreRequest.Builder selection = RestoreRequest.newBuilder()
                .setAddress(MailboxRoutes.getAddress(backend, request))
                .setIncludesPurged(!request.token().orElseThrow().isHelpdesk());
        findText.apply("folder").map(FolderNames::validate).ifPresent(selection::setFolder);
        findText.apply("since").ifPresent(text -> selection.setSinceMs(Arguments.parseTimeMs("since", text, nowMs)));
        findText.apply("until")
                .ifPresent(text -> selection.setUntilMs(Arguments.parseInclusiveEndMs("until", text, nowMs)));
        if (selection.hasUntilMs() && selection.getUntilMs() < selection.getSinceMs()) {
            throw ApiException.invalid("until must not precede since");
        }
        return selection;
    }

    private DeletedMail fetchListing(RestoreRequest.Builder selection, int limit) {
        MailboxRoutes.checkActiveMailbox(backend, selection.getAddress());
        return backend.startCall(
                        backend.findShard(selection.getAddress()),
                        ControlRequest.newBuilder()
                                .setListDeletedMail(ListDeletedMail.newBuilder()
                                        .setSelection(selection)
                                        .setLimit(limit)),
                        LISTING_TIMEOUT)
                .join()
                .getDeletedMail();
    }

    private static ObjectNode describeListing(RestoreRequest.Builder selection, DeletedMail listing) {
        return Json.createObject()
                .put("mailbox", selection.getAddress())
                .put("message_count", listing.getMessageCount())
                .put("size_bytes", listing.getSizeBytes())
                .put("existing_count", listing.getExistingCount())
                .put("quota_error", Json.toNullIfEmpty(listing.getQuotaError()))
                .set("folders", Json.toArray(listing.getFoldersList(), RestoreRoutes::describeFolder));
    }

    private static ObjectNode describeFolder(DeletedFolder folder) {
        return describeRemoval(folder.getRemoval())
                .put("name", folder.getName())
                .put("deleted", folder.getIsMissing())
                .put("message_count", folder.getMessageCount())
                .put("size_bytes", folder.getSizeBytes());
    }

    private static ObjectNode describeMessage(DeletedMessage message) {
        return describeRemoval(message.getRemoval())
                .put("email_id", MailJson.formatEmailId(message.getEmailId(), message.getEmailIdSalt()))
                .put("folder", message.getFolder())
                .put("subject", message.getSubject())
                .put("from", message.getFrom())
                .put("size_bytes", message.getSizeBytes());
    }

    private static ObjectNode describeRemoval(Removal removal) {
        return Json.createObject()
                .put("time", Names.formatTime(removal.getTimeMs()))
                .put("verb", removal.getVerb())
                .put("client_address", Json.toNullIfEmpty(removal.getClientAddress()))
                .put(
                        "operation_id",
                        removal.getOperationId() == 0 ? null : Names.formatOperation(removal.getOperationId()));
    }
}
