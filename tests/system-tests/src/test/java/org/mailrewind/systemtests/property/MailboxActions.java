package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.ACKNOWLEDGED_VERB_SURVIVES;
import static org.mailrewind.systemtests.property.Checker.DELIVERY_HAPPENS_ONCE;
import static org.mailrewind.systemtests.property.Checker.RESPONSE_EQUALS_MODEL;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.systemtests.property.Forwards.Forward;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.reference.Change;
import org.mailrewind.systemtests.reference.EmailBytes;
import org.mailrewind.systemtests.reference.Entry;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.ReferenceMailbox;
import org.mailrewind.systemtests.reference.Verb;

/** The front-ends' requests. Each method sends one to the shard, does the same to the model, and compares them. */
final class MailboxActions {
    /** Emails with equal numbers have the same Message-ID header. */
    record Email(int number, int category) implements EmailBytes {
        int getThread() {
            return number % 3;
        }
    }

    /**
     * The UIDs of a write.
     *
     * @param folderId may be that of a folder that has been removed
     * @param uids single UIDs and those that the session's view gives for ranges and sequence numbers; they may be stale
     * @param unlistedRange a range that the session's view does not hold, or empty
     * @param listed whether the session has listed the folder since every cutover
     * @param copied whether the session reports that it has copied {@code uids}
     */
    record UidSelection(long folderId, Set<Long> uids, UidSet unlistedRange, boolean listed, boolean copied) {
        UidSelection(long folderId, Set<Long> uids, UidSet unlistedRange, boolean listed) {
            this(folderId, uids, unlistedRange, listed, false);
        }

        UidSelection withCopied() {
            return new UidSelection(folderId, uids, unlistedRange, listed, true);
        }
    }

    /** @param forwardingUndo the undo that retired the UID, or zero if the UID is current */
    private record Resolved(Named named, FolderUid uid, long forwardingUndo) {}

    private final MailboxUnderTest mailbox;
    private final ReferenceMailbox model;
    private final Statistics statistics;
    private final Map<Email, Long> deliveredEmailIds = new LinkedHashMap<>();
    private final Map<Long, Email> emailsById = new HashMap<>();
    private final Map<Long, Map<MessageKey, Change>> followUpRecords = new HashMap<>();
    private String client = "192.0.2.1";

    MailboxActions(MailboxUnderTest mailbox, Statistics statistics) {
        this.mailbox = mailbox;
        this.statistics = statistics;
        model = mailbox.model;
    }

    void setClient(String address) {
        client = address;
    }

    List<Email> listDeliveredEmails() {
        return List.copyOf(deliveredEmailIds.keySet());
    }

    Email getEmail(long emailId) {
        return emailsById.get(emailId);
    }

    /** Delivers an email, which is a repeat if it has been delivered before. */
    void deliverEmail(Email email, ActiveFilter active) {
        deliverEmail(email, email.category(), active);
    }

    /** @param category replaces that of {@code email}, as a repeat's trace fields differ from the first delivery's */
    void deliverEmail(Email email, int category, ActiveFilter active) {
        Delivered delivered = mailbox.call(createDelivery(email, category)).getDelivered();
        long firstId = deliveredEmailIds.getOrDefault(email, 0L);
        boolean isDuplicate = firstId != 0 && !model.isDiscarded(firstId);
        mailbox.compareAfter(() -> {
            long emailId = model.deliverEmail(
                    firstId, email, new Filter.Header(category, email.getThread()), active.version(), active.filter());
            DELIVERY_HAPPENS_ONCE.checkEqual(delivered.getEmailId(), emailId, "the email id");
            DELIVERY_HAPPENS_ONCE.checkEqual(delivered.getDuplicate(), isDuplicate, "whether it is a duplicate");
            deliveredEmailIds.put(email, emailId);
            emailsById.put(emailId, email);
        });
        if (!isDuplicate && !active.filter().mayDiscard(category)) {
            LossChecker.checkHasMessage(mailbox.getObservation(), delivered.getEmailId());
        }
        statistics.add("repeats with other headers", firstId != 0 && category != email.category() ? 1 : 0);
        statistics.add(
                "deliveries whose filter reads the mailbox", active.filter().readsMailbox() ? 1 : 0);
        statistics.add("deliveries during a commit", mailbox.awaitsCutover ? 1 : 0);
        statistics.count(firstId == 0 ? "deliveries" : isDuplicate ? "ignored repeats" : "filtered repeats");
    }

    /** A new email is refused, unless the filter discards it. */
    void checkFullMailboxRefuses(Email email, ActiveFilter active) {
        if (!active.filter().mayDiscard(email.category())) {
            mailbox.checkRefusal(createDelivery(email, email.category()), FailureCode.FAILURE_CODE_OVER_QUOTA);
        }
    }

    private MailboxRequest.Builder createDelivery(Email email, int category) {
        return Requests.createDelivery(
                        mailbox.address, createContent(new Email(email.number(), category)), email.toString())
                .setClientAddress(client);
    }

    void appendEmail(Email email, String folder, Set<String> flags) {
        var request = Requests.createAppend(new Verb.Append(folder, flags), createContent(email))
                .setClientAddress(client);
        if (!model.hasFolder(folder)) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_NO_SUCH_DESTINATION);
            return;
        }
        List<Named> sources = new ArrayList<>();
        model.getContents().messages().forEach((key, placement) -> {
            Email other = emailsById.get(placement.emailId());
            if (other != null && other.number() == email.number()) {
                sources.add(model.nameMessage(key));
            }
        });
        var verb = new Verb.Append(folder, Placement.normalizeFlags(flags));
        boolean hasSource = sources.size() == 1
                && (model.isBodyShown(sources.getFirst().key())
                        || !mailbox.shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3));
        mailbox.call(request);
        mailbox.compareAfter(
                () -> emailsById.put(model.appendEmail(client, verb, email, hasSource ? sources : List.of()), email));
    }

    void fetchMessages(UidSelection selection, boolean includeBody) {
        TreeMap<Long, MessageKey> present = mailbox.getObservation().listFolder(selection.folderId());
        present.keySet().retainAll(selection.uids());
        String folder =
                mailbox.getObservation().findFolderName(selection.folderId()).orElse(null);
        if (folder == null) {
            return;
        }
        List<MessageInfo> messages = mailbox.call(createRequest(new Verb.Fetch(includeBody), selection))
                .getMessages()
                .getMessagesList();
        mailbox.compareAfter(() -> model.showMessages(client, List.copyOf(present.values()), includeBody));
        RESPONSE_EQUALS_MODEL.checkEqual(
                messages.stream()
                        .map(info -> Observation.toPlacement(info.getEmailId(), folder, info.getFlags()))
                        .toList(),
                present.values().stream().map(model::findMessage).toList(),
                "the fetched messages");
    }

    void storeFlags(UidSelection selection, Verb.FlagOperation operation, Set<String> flags, boolean afterBodyFetch) {
        List<Resolved> messages = resolveUids(selection);
        boolean bodyFetched = afterBodyFetch
                && messages.size() == 1
                && mailbox.shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2);
        var request = createRequest(new Verb.SetFlags(operation, flags, bodyFetched), selection);
        var verb = new Verb.SetFlags(operation, Placement.normalizeFlags(flags), bodyFetched);
        executeOnMessages(request, verb, selection, messages);
    }

    /** Adds {@code flags} to the folder's selected messages that have not changed since the first of them did. */
    void addFlagsIfUnchanged(UidSelection selection, Set<String> flags) {
        Observation observation = mailbox.getObservation();
        Set<Long> uids =
                new TreeSet<>(observation.listFolder(selection.folderId()).keySet());
        uids.retainAll(selection.uids());
        UidSelection present = new UidSelection(selection.folderId(), uids, UidSet.EMPTY, true);
        List<Resolved> messages = resolveUids(present);
        if (messages.isEmpty()) {
            return;
        }
        long modseq = observation.modseqs().get(messages.getFirst().named().key());
        boolean hasModified = messages.removeIf(
                message -> observation.modseqs().get(message.named().key()) > modseq);
        var request = createRequest(new Verb.SetFlags(Verb.FlagOperation.ADD, flags, false), present);
        request.getStoreFlagsBuilder().setUnchangedSince(modseq);
        var verb = new Verb.SetFlags(Verb.FlagOperation.ADD, Placement.normalizeFlags(flags), false);
        executeOnMessages(request, verb, present, messages);
        statistics.add("partly failed conditional writes", hasModified ? 1 : 0);
    }

    void transferMessages(UidSelection selection, String destination, boolean isMove) {
        Verb verb = isMove ? new Verb.Move(destination) : new Verb.Copy(destination);
        var request = createRequest(verb, selection);
        if (!model.hasFolder(destination)) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_NO_SUCH_DESTINATION);
            return;
        }
        Set<MessageKey> existingMessages = model.getContents().messages().keySet();
        if (selection.uids().stream()
                .anyMatch(uid ->
                        mailbox.forwards.refusesTransfer(new FolderUid(selection.folderId(), uid), existingMessages))) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_NO_SUCH_EMAIL);
            statistics.count("refused transfers");
            return;
        }
        executeOnMessages(request, verb, selection, resolveUids(selection));
    }

    /** {@code UID EXPUNGE}, or a plain {@code EXPUNGE} if {@code wholeFolder}. */
    void expungeMessages(UidSelection selection, boolean wholeFolder) {
        long folder = selection.folderId();
        Set<Long> presentUids = mailbox.getObservation().listFolder(folder).keySet();
        List<Resolved> messages = resolveUids(
                wholeFolder ? new UidSelection(folder, presentUids, UidSet.EMPTY, true) : selection,
                mailbox.forwards::isMarkedDeleted);
        messages.removeIf(
                message -> !model.findMessage(message.named().key()).flags().contains(Placement.DELETED));
        var request = createRequest(
                new Verb.Expunge(), wholeFolder ? new UidSelection(folder, Set.of(), UidSet.EMPTY, true) : selection);
        request.getExpungeBuilder().setFirstUid(wholeFolder ? 1 : 0);
        executeOnMessages(request, new Verb.Expunge(), selection, messages);
    }

    void createFolder(String name) {
        var request = createRequest(new Verb.CreateFolder(name));
        if (model.hasFolder(name)) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_ALREADY_EXISTS);
        } else {
            mailbox.call(request);
            mailbox.compareAfter(() -> {
                logMissingAncestors(name);
                model.logClientVerb(client, new Verb.CreateFolder(name), List.of());
            });
        }
    }

    /** Requires that {@code source} exists and {@code destination} does not. */
    void renameFolder(String source, String destination) {
        var request = createRequest(new Verb.RenameFolder(source, destination));
        if (!source.equals("INBOX")) {
            renameWithDescendants(request, source, destination);
            return;
        }
        List<Named> messages = nameAll(source);
        mailbox.call(request);
        mailbox.compareAfter(() -> {
            logMissingAncestors(destination);
            model.logClientVerb(client, new Verb.CreateFolder(destination), List.of());
            if (!messages.isEmpty()) {
                model.logClientVerb(client, new Verb.Move(destination), messages);
            }
        });
        messages.forEach(message -> mailbox.forwards.remove(message.key()));
    }

    private void renameWithDescendants(MailboxRequest.Builder request, String source, String destination) {
        if (destination.startsWith(source + "/")) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_NOT_PERMITTED);
            return;
        }
        Set<String> names = new TreeSet<>(model.getContents().folders());
        List<Verb.RenameFolder> renames = names.stream()
                .filter(name -> (name + "/").startsWith(source + "/"))
                .map(name -> new Verb.RenameFolder(name, destination + name.substring(source.length())))
                .toList();
        if (!renames.stream().allMatch(rename -> names.add(rename.destination()) && names.remove(rename.source()))) {
            mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_ALREADY_EXISTS);
            return;
        }
        mailbox.call(request);
        mailbox.compareAfter(() -> {
            logMissingAncestors(destination);
            renames.forEach(rename -> model.logClientVerb(client, rename, List.of()));
        });
        statistics.add("renamed subfolders", renames.size() - 1L);
    }

    private void logMissingAncestors(String name) {
        for (int end = name.indexOf('/'); end >= 0; end = name.indexOf('/', end + 1)) {
            if (!model.hasFolder(name.substring(0, end))) {
                model.logClientVerb(client, new Verb.CreateFolder(name.substring(0, end)), List.of());
            }
        }
    }

    void deleteFolder(String name) {
        var request = createRequest(new Verb.DeleteFolder(name));
        List<Named> messages = nameAll(name);
        mailbox.call(request);
        mailbox.compareAfter(
                () -> checkFollowUps(model.logClientVerb(client, new Verb.DeleteFolder(name), messages), List.of()));
    }

    void setSubscription(String name, boolean subscribed) {
        var request = MailboxRequest.newBuilder()
                .setClientAddress(client)
                .setSubscribe(SubscribeRequest.newBuilder().setName(name).setSubscribed(subscribed));
        mailbox.call(request);
        mailbox.compareAfter(() -> model.logClientVerb(client, new Verb.Subscribe(name, subscribed), List.of()));
    }

    void checkDeletedMailboxRefusesWrites() {
        var request = createRequest(new Verb.CreateFolder("Work"));
        mailbox.checkRefusal(request, FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
    }

    /** Returns the folder's messages in the order of their UIDs. */
    private List<Named> nameAll(String folder) {
        Observation observation = mailbox.getObservation();
        return observation.listFolder(observation.folders().get(folder).id()).values().stream()
                .map(model::nameMessage)
                .toList();
    }

    private List<Resolved> resolveUids(UidSelection selection) {
        return resolveUids(selection, _ -> true);
    }

    /** Returns each message once, in UID order: by its live UID if that is listed , else by its lowest. */
    private List<Resolved> resolveUids(UidSelection selection, Predicate<FolderUid> isForwarded) {
        long folderId = selection.folderId();
        Map<Long, MessageKey> present = mailbox.getObservation().listFolder(selection.folderId());
        Set<Long> uids = new TreeSet<>(selection.uids());
        List<Long> absentUids = selection.unlistedRange().stream()
                .filter(uid -> !present.containsKey(uid))
                .boxed()
                .toList();
        if (!selection.listed()
                && !absentUids.isEmpty()
                && absentUids.stream().allMatch(uid -> mailbox.forwards.find(folderId, uid) != null)) {
            selection.unlistedRange().stream().forEach(uids::add);
        }
        Set<MessageKey> namedByLiveUid = selection.uids().stream()
                .filter(present::containsKey)
                .map(present::get)
                .collect(Collectors.toSet());
        Map<MessageKey, Resolved> messages = new LinkedHashMap<>();
        for (long uid : uids) {
            Forward forward = mailbox.forwards.find(folderId, uid);
            if (forward != null && namedByLiveUid.contains(forward.message())) {
                continue;
            }
            MessageKey key = forward != null ? forward.message() : present.get(uid);
            if (key != null && (forward == null || isForwarded.test(new FolderUid(folderId, uid)))) {
                var named = model.nameMessage(
                        key,
                        mailbox.getObservation().findFolderName(folderId).orElseGet(() -> forward.folder()),
                        forward != null);
                if (forward != null && !selection.uids().contains(uid)) {
                    statistics.count("forwarded ranges");
                } else if (forward != null && !model.isSeen(key)) {
                    // A client that has never fetched a message can name it only by its sequence number.
                    statistics.count("forwarded sequence numbers");
                }
                messages.putIfAbsent(
                        key, new Resolved(named, new FolderUid(folderId, uid), forward == null ? 0 : forward.undo()));
            }
        }
        return new ArrayList<>(messages.values());
    }

    private void executeOnMessages(
            MailboxRequest.Builder request, Verb verb, UidSelection selection, List<Resolved> messages) {
        // A write that names nothing is answered OK or, if its folder is gone, refused.
        boolean isRefused = mailbox.call(request, messages.isEmpty()).hasFailure();
        mailbox.compareAfter(() -> {
            List<Named> named = messages.stream().map(Resolved::named).toList();
            if (!messages.isEmpty()) {
                List<Resolved> deletions = new ArrayList<>();
                for (Resolved message : verb.addsFlag(Placement.DELETED) ? messages : List.<Resolved>of()) {
                    if (message.forwardingUndo() != 0) {
                        deletions.add(message);
                    } else if (!hasDeletedFlag(message)) {
                        mailbox.forwards.markDeletedLocally(message.named().key());
                    }
                }
                Set<MessageKey> skipped = deletions.stream()
                        .filter(message -> !permitsDeletion(message, selection))
                        .map(message -> message.named().key())
                        .collect(Collectors.toSet());
                Entry entry = model.logClientVerb(client, verb, named, skipped);
                deletions.stream()
                        .filter(message -> !skipped.contains(message.named().key()) && hasDeletedFlag(message))
                        .forEach(message -> mailbox.forwards.markDeletedByForwarding(message.uid()));
                checkFollowUps(entry, messages);
            }
            if (!isRefused && !(verb instanceof Verb.Expunge)) {
                checkUnforwarded(selection, named);
            }
        });
        for (Resolved message : messages) {
            if (message.forwardingUndo() != 0) {
                statistics.count("forwarded UIDs");
            } else if (verb instanceof Verb.Move) {
                mailbox.forwards.remove(message.named().key());
            }
        }
    }

    /** Mirrors the operator's purge of {@code folder} in the model. */
    void logPurge(long operationId, String folder) {
        mailbox.runStep(() -> mailbox.compareAfter(() -> {
            if (!model.isDeleted()
                    && model.hasFolder(folder)
                    && !nameAll(folder).isEmpty()) {
                checkFollowUps(model.logOperatorVerb(operationId, new Verb.Purge(), nameAll(folder)), List.of());
            }
        }));
    }

    private boolean permitsDeletion(Resolved message, UidSelection selection) {
        return (mailbox.forwards.isMarkedDeleted(message.uid()) && hasDeletedFlag(message))
                || model.isCopiedAndHasOtherMessage(
                        message.named().key(),
                        selection.copied()
                                && selection.uids().contains(message.uid().uid()));
    }

    private boolean hasDeletedFlag(Resolved message) {
        return model.findMessage(message.named().key()).flags().contains(Placement.DELETED);
    }

    /** Each skipped or returned message is a compensation, which a follow-up notice lists with its undo's earlier ones. */
    private void checkFollowUps(Entry entry, List<Resolved> messages) {
        Set<Long> undos = new TreeSet<>();
        Set<MessageKey> keys = new TreeSet<>(entry.skipped());
        keys.addAll(model.getReturnedMessages());
        for (MessageKey key : keys) {
            long undo = messages.stream()
                    .filter(message ->
                            message.named().key().equals(key) && message.named().isForwarded())
                    .mapToLong(Resolved::forwardingUndo)
                    .findFirst()
                    .orElseGet(() -> mailbox.readGuardUndo(key));
            Placement previous = mailbox.getObservation().contents().messages().get(key);
            if (!previous.folder().equals(model.findMessage(key).folder())
                    && entry.messages().stream().noneMatch(named -> named.key().equals(key) && named.isForwarded())) {
                mailbox.forwards.remove(key);
            }
            Placement kept = model.findMessage(key);
            Placement requested =
                    entry.verb() instanceof Verb.Move(String destination) && !destination.equals(kept.folder())
                            ? new Placement(kept.emailId(), destination, kept.flags())
                            : null;
            addFollowUpRecord(undo, key, requested);
            undos.add(undo);
        }
        statistics.add("returns after a cutover", model.getReturnedMessages().size());
        undos.forEach(this::checkFollowUp);
    }

    /** The follow-up notice lists once each moved message that the range spans and the write does not name. */
    private void checkUnforwarded(UidSelection selection, List<Named> named) {
        Set<MessageKey> handledKeys = named.stream().map(Named::key).collect(Collectors.toCollection(HashSet::new));
        Set<Long> undos = new TreeSet<>();
        selection.unlistedRange().stream().forEach(uid -> {
            Forward forward = mailbox.forwards.find(selection.folderId(), uid);
            Placement kept = forward == null ? null : model.findMessage(forward.message());
            if (kept == null
                    || !handledKeys.add(forward.message())
                    || kept.flags().contains(Placement.NOTICE)) {
                return;
            }
            String folder = mailbox.getObservation()
                    .findFolderName(selection.folderId())
                    .orElse(forward.folder());
            Placement from = folder.equals(kept.folder()) ? null : new Placement(kept.emailId(), folder, kept.flags());
            var record = new Change(from, kept, "not-forwarded", true);
            if (followUpRecords
                            .computeIfAbsent(forward.undo(), _ -> new HashMap<>())
                            .putIfAbsent(forward.message(), record)
                    == null) {
                undos.add(forward.undo());
                statistics.count("unforwarded UIDs");
            }
        });
        undos.forEach(this::checkFollowUp);
    }

    private void addFollowUpRecord(long undo, MessageKey key, @Nullable Placement requested) {
        followUpRecords
                .computeIfAbsent(undo, _ -> new HashMap<>())
                .put(key, new Change(requested, model.findMessage(key), "delete-overridden", true));
    }

    private void checkFollowUp(long undo) {
        if (followUpRecords
                .get(undo)
                .values()
                .removeIf(change -> mailbox.isEmailExpired(change.to().emailId()))) {
            statistics.count("follow-up notices without a reclaimed email");
        }
        ACKNOWLEDGED_VERB_SURVIVES.checkEqual(
                mailbox.readNotice(model.logFollowUp(undo)),
                NoticeRecords.of(undo, followUpRecords.get(undo).values(), List.of()),
                "the follow-up notice");
        statistics.count("follow-up notices");
    }

    private Selection toProto(UidSelection selection) {
        Observation observation = mailbox.getObservation();
        long modseq = observation
                .findFolderName(selection.folderId())
                .map(name -> observation.folders().get(name).highestModseq())
                .orElse(Long.MAX_VALUE);
        Selection.Builder proto = Selection.newBuilder();
        boolean isAtLevel3 = mailbox.shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
        if (isAtLevel3 && !selection.unlistedRange().isEmpty()) {
            proto.setSpannedUids(selection.unlistedRange().toProto());
        }
        if (isAtLevel3 && selection.copied()) {
            proto.setCopiedUids(toUidSet(selection.uids()).toProto());
        }
        return proto.setFolderId(selection.folderId())
                .setUids(toUidSet(selection.uids()).toProto())
                .setUnlistedRanges(selection.unlistedRange().toProto())
                .setListedModseq(selection.listed() ? modseq : 0)
                .build();
    }

    private MailboxRequest.Builder createRequest(Verb verb, UidSelection selection) {
        return Requests.createRequest(verb, toProto(selection)).setClientAddress(client);
    }

    private MailboxRequest.Builder createRequest(Verb folderVerb) {
        return Requests.createRequest(folderVerb, Selection.getDefaultInstance())
                .setClientAddress(client);
    }

    private static UidSet toUidSet(Set<Long> uids) {
        return UidSet.of(uids.stream().flatMapToLong(LongStream::of).toArray());
    }

    private static EmailContent createContent(Email email) {
        return Requests.createContent(email.number(), new Filter.Header(email.category(), email.getThread()), "Text");
    }
}
