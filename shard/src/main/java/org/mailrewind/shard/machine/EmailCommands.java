package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.ImportOptions;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Append;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.RepeatHeader;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.StageFilters;
import org.mailrewind.shard.proto.DuplicateTest;
import org.mailrewind.shard.proto.EmailSummary;
import org.mailrewind.shard.proto.FolderTest;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.DuplicateRecord;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.Folder;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.QuotaReservations;
import org.mailrewind.store.RecentDeliveryTable;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.Selected;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.legacy.GuardAdoption;

/** The writes that bring an email: uploads, deliveries and appends. */
public final class EmailCommands {
    /** 1.5 GiB, which holds the notice of a cutover with millions of changes. */
    private static final int MAX_UPLOAD_CHUNK_COUNT = 8192;

    private final VerbLog log;
    private final ShardWriter shard;
    private final MailboxWriter mailbox;

    EmailCommands(VerbLog log) {
        this.log = log;
        this.shard = log.shard();
        this.mailbox = log.mailbox();
    }

    static void putUploadChunk(MailboxWriter mailbox, long uploadId, int index, PackedBody chunk) {
        checkChunk(index, chunk);
        mailbox.putUploadChunk(uploadId, index, chunk);
    }

    static void putSharedChunk(ShardWriter shard, long uploadId, int index, PackedBody chunk) {
        checkChunk(index, chunk);
        shard.putSharedChunk(uploadId, index, chunk);
    }

    private static void checkChunk(int index, PackedBody chunk) {
        Refusals.checkLimit(Integer.toUnsignedLong(index) + 1, MAX_UPLOAD_CHUNK_COUNT, "chunks of an upload");
        Refusals.checkLimit(chunk.getSizeBytes(), EmailUploader.CHUNK_SIZE_BYTES, "bytes of a chunk");
    }

    /** Returns a {@link MailboxResponse} or a {@link Retry}. */
    Object deliver(MailboxCommand command) {
        DeliverEmail request = command.getRequest().getDeliver();
        EmailSummary summary = getSummary(command);
        if (command.getFilterVersion()
                        != StageFilters.selectVersion(
                                shard, command.getRequest().getAddress())
                || command.getScriptPosition() != new ScriptTable(mailbox).getCurrentPosition()) {
            return Retry.FILTER_SUPERSEDED;
        }
        if (!haveSameResults(command)) {
            return Retry.MAILBOX_CHANGED;
        }
        DuplicateDetector duplicates = new DuplicateDetector(log, request.getFingerprint(), request.getIdentity());
        if (request.getAnonymous() && duplicates.mustWaitForCompletion()) {
            return Retry.DELIVERY_IN_PROGRESS;
        }
        EmailId first = duplicates.findRepeatedEmail();
        if (first == null && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            checkDeliveryQuota(command.getVerdict(), IncomingEmail.getSizeBytes(request.getContent(), summary));
        }
        EmailId emailId = first == null ? mailbox.getNextEmailId() : first;
        boolean isStored = first != null && mailbox.getEmails().find(emailId) != null;
        if (isStored) {
            mailbox.retainEmail(emailId);
        } else {
            // Also for a repeat of an email that was reclaimed: replay must be able to filter every delivery.
            IncomingEmail.store(mailbox, emailId, request.getContent(), summary, shard.getTimeMs());
        }
        duplicates.recordDelivery(emailId);
        Deliver.Builder deliver = Deliver.newBuilder()
                .setEnvelope(request.getEnvelope())
                .setScanRecord(request.getScanRecord())
                .setSizeBytes(IncomingEmail.getSizeBytes(request.getContent(), summary))
                .setVerdict(limitFolderCreation(command.getVerdict()))
                .setFilterVersion(command.getFilterVersion())
                .setRepeatOf(first == null ? 0 : emailId.value());
        if (first == null && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
            new RecentDeliveryTable(mailbox).putDelivery(deliver);
        }
        if (first != null && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            RepeatHeader header = isStored
                    ? RepeatHeaders.encodeHeader(
                            IncomingEmail.readHeader(request.getContent(), summary, mailbox.getEmails()),
                            mailbox.getEmails().readHeader(emailId))
                    : RepeatHeader.newBuilder()
                            .setSuffixSizeBytes(summary.getHeaderSizeBytes())
                            .build();
            if (header != null) {
                deliver.setRepeatHeader(header);
            }
        }
        if (command.hasUserFilter()) {
            deliver.setUserFilter(new OutboxCommands(log).completeRun(command));
        }
        Deliver recorded =
                log.apply(Verb.newBuilder().setDeliver(deliver)).getVerb().getDeliver();
        boolean duplicate = recorded.getDuplicate();
        if (!duplicate) {
            shard.countDelivery(command.getFilterVersion(), getCountedFolder(recorded));
            new ActivityCounter(log).countDelivery(recorded, emailId, summary.getMessageIdHash());
            if (command.getTrackedIdHashesCount() > 0) {
                trackIds(command, recorded);
            }
            if (command.getOutgoingMailCount() > 0) {
                new OutboxCommands(log).queueMail(emailId, recorded, command.getOutgoingMailList());
            }
        }
        return MailboxResponse.newBuilder()
                .setDelivered(Delivered.newBuilder()
                        .setEmailId(emailId.value())
                        .setEmailIdSalt(shard.getEmailIdSalt(emailId.value()))
                        .setDuplicate(duplicate))
                .build();
    }

    /** Each message counts, so a discarded email always fits. */
    private void checkDeliveryQuota(Verdict verdict, int sizeBytes) {
        if (mailbox.getQuotaBytes() == 0 || verdict.getTargetsCount() == 0) {
            return;
        }
        long messageCount = verdict.getTargetsList().stream()
                .map(target -> Deliveries.resolveFolder(
                        target, verdict, name -> mailbox.getFolders().find(name) != null))
                .distinct()
                .count();
        Refusals.checkQuota(
                mailbox, messageCount * sizeBytes, new QuotaReservations(shard, mailbox.getId()).getTotalBytes());
    }

    /** Repeats the lookups of the filter's {@code mailboxexists} and {@code duplicate} tests. */
    private boolean haveSameResults(MailboxCommand command) {
        for (FolderTest test : command.getFolderTestsList()) {
            if (test.getExists() != (mailbox.getFolders().find(test.getName()) != null)) {
                return false;
            }
        }
        for (DuplicateTest test : command.getDuplicateTestsList()) {
            long trackedTimeMs = new TrackedIdTable(mailbox).findTimeMs(test.getIdHash());
            if (test.getDuplicate() != DuplicateTests.isDuplicate(trackedTimeMs, test.getWindowStartMs())) {
                return false;
            }
        }
        return true;
    }

    /** At the mailbox's limit only the site filter's ids are stored, so a user's {@code duplicate} test errs towards false. */
    private void trackIds(MailboxCommand command, Deliver recorded) {
        Set<Long> idHashes = new LinkedHashSet<>(command.getTrackedIdHashesList());
        if (recorded.getUserFilter().getIsTrackingDisabled()) {
            command.getUserFilter().getTrackedIdHashesList().forEach(idHashes::remove);
        }
        new TrackedIdTable(mailbox).putIds(idHashes, shard.getPosition(), shard.getTimeMs());
    }

    /** A missing target stands for INBOX. The first feature level counts the delivery under the target nevertheless. */
    private String getCountedFolder(Deliver recorded) {
        return shard.getFeatureLevel() == FeatureLevel.RELEASE_0_1
                ? FilterEvaluator.getFirstFolder(recorded.getVerdict())
                : FilterEvaluator.getFirstFiledFolder(recorded);
    }

    /** The sender is about to get its 250, after which the same bytes may be a new email. */
    MailboxResponse completeDelivery(CompleteDelivery request) {
        MailboxResponse.Builder response = MailboxResponse.newBuilder();
        if (request.getFingerprint().isEmpty()) {
            new DuplicateDetector(log, request.getIdentifiedFingerprint(), request.getIdentity())
                    .recordCompletion(request.getEmailId());
        } else if (!new DuplicateDetector(log, request.getFingerprint(), request.getIdentity())
                .claimAnonymousEmail(request.getEmailId())) {
            response.getDeliveredBuilder()
                    .setEmailId(request.getEmailId())
                    .setEmailIdSalt(shard.getEmailIdSalt(request.getEmailId()))
                    .setDuplicate(true);
        }
        return response.build();
    }

    MailboxResponse append(MailboxCommand command) {
        AppendEmail request = command.getRequest().getAppend();
        Folder folder = Refusals.requireDestination(mailbox, request.getFolder());
        Placed.Builder placed = Placed.newBuilder().setUidValidity((int) folder.getUidValidity());
        DuplicateRecord imported =
                findDuplicate(mailbox, request.getImportOptions().getFingerprint());
        boolean isAtLevel5 = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
        StoredMessage existing = imported != null && isAtLevel5 ? findEquivalent(imported.emailId(), command) : null;
        if (!request.getImportOptions().getConfirmOnly()
                && (imported == null
                        || (isAtLevel5 ? existing == null : canImportAgain(imported.emailId()))
                        || hasLostContent(imported.emailId(), request.getImportOptions()))
                && !isPreviouslyImported(request.getImportOptions())) {
            placed.addUids(
                    (int) appendEmail(request, getSummary(command), folder).uid());
        } else if (existing != null && log.operationId() != 0 && mailbox.isImportCancellable(existing.emailId())) {
            // Rule 13: this import relies on an email that an earlier one has stored.
            log.apply(
                    Verb.newBuilder().setSetFlags(SetFlags.newBuilder().setOperation(FlagOperation.FLAG_OPERATION_ADD)),
                    List.of(new Selected(
                            existing, null, mailbox.toMessage(existing).folder())));
        }
        return MailboxResponse.newBuilder().setPlaced(placed).build();
    }

    /** Returns the {@code imported_message_id} for {@code request}, or zero. It can scan the whole mailbox, so it must not run on the apply thread. */
    public static long findImportedMessageId(StoredMailbox mailbox, AppendEmail request) {
        DuplicateRecord imported =
                findDuplicate(mailbox, request.getImportOptions().getFingerprint());
        StoredMessage message = imported == null
                ? null
                : new FamilyFinder(mailbox)
                        .findMessage(imported.emailId(), candidate -> isEquivalent(candidate, request), Long.MAX_VALUE);
        return message == null ? 0 : message.id().value();
    }

    /** The bounded search covers the writes since the leader's own. */
    private @Nullable StoredMessage findEquivalent(EmailId emailId, MailboxCommand command) {
        AppendEmail request = command.getRequest().getAppend();
        StoredMessage found = command.getImportedMessageId() == 0
                ? null
                : mailbox.getMessages().find(new MessageId(command.getImportedMessageId()));
        return found != null && found.emailId().equals(emailId) && isEquivalent(found, request)
                ? found
                : new FamilyFinder(mailbox)
                        .findMessage(
                                emailId, message -> isEquivalent(message, request), FamilyFinder.MAX_SCANNED_ROW_COUNT);
    }

    /** A client's next expunge removes a message with \Deleted, so that cannot replace a new one without the flag. */
    private static boolean isEquivalent(StoredMessage message, AppendEmail request) {
        return request.getImportOptions().getConfirmOnly()
                || Flags.hasAny(request.getFlags(), Flags.DELETED)
                || !Flags.hasAny(message.flags(), Flags.DELETED);
    }

    /** An earlier release's fingerprint does not cover all bytes, so it may belong to another email. */
    private boolean isPreviouslyImported(ImportOptions options) {
        DuplicateRecord imported = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                ? findDuplicate(mailbox, options.getPreviousFingerprint())
                : null;
        return imported != null && !canImportAgain(imported.emailId()) && matchesDigest(imported.emailId(), options);
    }

    /** Returns whether a salvage may have replaced part of the email with a placeholder, and its bytes differ. */
    private boolean hasLostContent(EmailId emailId, ImportOptions options) {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                && !options.getEmailDigest().isEmpty()
                && emailId.value() <= shard.getLastLostEmailId()
                && !matchesDigest(emailId, options);
    }

    private boolean matchesDigest(EmailId emailId, ImportOptions options) {
        StoredEmail email = mailbox.getEmails().get(emailId);
        MessageDigest digest = DigestUtils.getSha256Digest();
        for (int start = 0; start < email.sizeBytes(); start += EmailUploader.CHUNK_SIZE_BYTES) {
            int end = Math.min(email.sizeBytes(), start + EmailUploader.CHUNK_SIZE_BYTES);
            digest.update(mailbox.getEmails()
                    .read(emailId, email, start, end, Verification.SKIPPED)
                    .asReadOnlyByteBuffer());
        }
        return options.getEmailDigest().equals(ByteString.copyFrom(digest.digest()));
    }

    /** An imported email is stored again once no folder holds it. */
    private boolean canImportAgain(EmailId emailId) {
        StoredEmail email = mailbox.getEmails().find(emailId);
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)
                && (email == null || email.usage().messageCount() == 0);
    }

    private StoredMessage appendEmail(AppendEmail request, EmailSummary summary, Folder folder) {
        if (mailbox.getQuotaBytes() != 0) {
            long reservedBytes = new QuotaReservations(shard, mailbox.getId()).getTotalBytes();
            Refusals.checkQuota(mailbox, IncomingEmail.getSizeBytes(request.getContent(), summary), reservedBytes);
        }
        Refusals.checkLimit(request.getFlags().getKeywordsCount(), Flags.MAX_KEYWORD_COUNT, "keywords of a message");
        // An import copies no message of this mailbox, so only equal bytes give it a family.
        List<Selected> source = log.operationId() == 0 ? findSource(request.getContent(), summary) : List.of();
        // An AdoptGuards verb takes a position, so it must precede the choice of the email's id.
        GuardAdoption.adoptSelection(mailbox, source);
        EmailId emailId = mailbox.getNextEmailId();
        long internalDateMs = request.hasInternalDateMs() ? request.getInternalDateMs() : shard.getTimeMs();
        int zoneMinutes = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3) ? request.getZoneMinutes() : 0;
        IncomingEmail.store(mailbox, emailId, request.getContent(), summary, internalDateMs, zoneMinutes);
        if (!request.getImportOptions().getFingerprint().isEmpty()) {
            mailbox.putDuplicate(
                    request.getImportOptions().getFingerprint(),
                    new DuplicateRecord(shard.getTimeMs(), emailId, false, 0));
        }
        Append.Builder append =
                Append.newBuilder().setFolder(folder.getName()).setFlags(Flags.add(Flags.NONE, request.getFlags()));
        // Only a mailbox that has had a cutover can have guards.
        if (source.isEmpty() && !log.isLegacy() && mailbox.getLastCutover() != 0) {
            StoredMessage equalMessage = new FamilyFinder(mailbox).findGuardedEqual(emailId);
            append.setEqualMessageId(
                    equalMessage == null ? 0 : equalMessage.id().value());
        }
        Verb.Builder verb = Verb.newBuilder().setAppend(append);
        long importedUid = Integer.toUnsignedLong(request.getImportOptions().getUid());
        if (importedUid == 0) {
            log.apply(verb, source);
        } else {
            mailbox.appendWithImportedUid(folder, importedUid, () -> log.apply(verb, source));
        }
        return Objects.requireNonNull(mailbox.findMessage(MessageId.of(emailId.value(), 0)));
    }

    /** A client without COPY moves a message by appending it. */
    private List<Selected> findSource(EmailContent content, EmailSummary summary) {
        long messageIdHash = summary.getMessageIdHash();
        MessageId id = messageIdHash == 0 ? null : mailbox.getEmails().findSoleMessage(messageIdHash);
        StoredMessage source = id == null ? null : mailbox.findMessage(id);
        return source == null
                        || (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                                && !isCopyOf(source, content, summary))
                ? List.of()
                : List.of(new Selected(source, null, mailbox.toMessage(source).folder()));
    }

    /**
     * A client can copy only what it has downloaded, and it may add fields but keeps the trace. The sender's own edition
     * of an email has the same Message-ID, and not its first Received field.
     */
    private boolean isCopyOf(StoredMessage source, EmailContent content, EmailSummary summary) {
        if (source.shown() != ShownLevel.SHOWN_LEVEL_BODY) {
            return false;
        }
        HeaderBlock appended = HeaderBlock.of(IncomingEmail.readHeader(content, summary, mailbox.getEmails()));
        HeaderField received =
                HeaderBlock.of(mailbox.getEmails().readHeader(source.emailId())).findFirst("Received");
        if (received == null) {
            return appended.findFirst("Received") == null;
        }
        String expectedValue = removeWhitespace(received);
        return appended.streamFields("Received")
                .anyMatch(field -> removeWhitespace(field).equals(expectedValue));
    }

    /** A client may fold a field anew. */
    private static String removeWhitespace(HeaderField field) {
        return field.getValue().replaceAll("\\s", "");
    }

    private static @Nullable DuplicateRecord findDuplicate(StoredMailbox mailbox, ByteString fingerprint) {
        return fingerprint.isEmpty() ? null : mailbox.findDuplicate(fingerprint);
    }

    private static EmailSummary getSummary(MailboxCommand command) {
        if (!command.hasEmail()) {
            throw IncomingEmail.createIncompleteRefusal();
        }
        return command.getEmail();
    }

    private Verdict limitFolderCreation(Verdict verdict) {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                ? Deliveries.limitFolderCreation(
                        verdict,
                        mailbox.getFolders().getCount(),
                        name -> mailbox.getFolders().find(name) != null)
                : verdict;
    }
}
