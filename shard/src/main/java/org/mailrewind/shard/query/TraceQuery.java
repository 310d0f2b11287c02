package org.mailrewind.shard.query;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.replay.ChangesJson;
import org.mailrewind.shard.query.HistoryEntries.ChangeList;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/** Describes some deliveries to one mailbox and what became of them, in one pass over the history that follows. */
final class TraceQuery {
    private static final int MAX_EVENT_COUNT = 200;
    private static final int MAX_TOTAL_EVENT_COUNT = 50_000;

    /** These never move or remove a message, so a trace with too many events omits them first. */
    private static final Set<String> MINOR_VERBS = Set.of("Fetch", "SetFlags");

    /** The traces of one email, oldest first, and the messages that it has had. The first trace lists the events. */
    private static final class TracedEmail {
        final List<MessageTrace.Builder> traces = new ArrayList<>();
        /** Each message's folder after the records visited so far, or the empty string if it has none. */
        final Map<MessageId, String> folders = new TreeMap<>();

        final List<HistoryEntry> events = new ArrayList<>();
        long omittedEventCount;
        long lastEventPosition;
    }

    private final StoredMailbox mailbox;
    private final int maxEventCount;
    private final Long2ObjectMap<TracedEmail> emailsById = new Long2ObjectOpenHashMap<>();
    private @Nullable HistoryEntry lastEvent;

    private TraceQuery(StoredMailbox mailbox, int totalDeliveryCount) {
        this.mailbox = mailbox;
        maxEventCount = Math.clamp(MAX_TOTAL_EVENT_COUNT / Math.max(1, totalDeliveryCount), 1, MAX_EVENT_COUNT);
    }

    static ControlResponse run(ShardReader shard, TraceMessages request) {
        ControlResponse.Builder response = ControlResponse.newBuilder();
        request.getDeliveriesList().stream()
                .sorted(Comparator.comparingLong(DeliveryKey::getPosition))
                .collect(Collectors.groupingBy(DeliveryKey::getAddress))
                .forEach((address, keys) -> {
                    StoredMailbox mailbox = shard.findMailbox(MailboxId.of(new Address(address)));
                    if (mailbox != null) {
                        long horizonPosition = mailbox.getHorizon().position();
                        List<DeliveryKey> retained = keys.stream()
                                .filter(key -> key.getPosition() > horizonPosition)
                                .toList();
                        if (!retained.isEmpty()) {
                            new TraceQuery(mailbox, request.getTotalDeliveryCount())
                                    .trace(retained, horizonPosition, response);
                        }
                    }
                });
        return response.build();
    }

    private void trace(List<DeliveryKey> keys, long horizonPosition, ControlResponse.Builder response) {
        keys.forEach(this::startTrace);
        if (emailsById.isEmpty()) {
            return;
        }
        // An email's id is the position of its first delivery, which created its messages.
        long firstEmailId = emailsById.keySet().longStream().min().orElseThrow();
        try (HistoryCursor history = mailbox.getHistory().openOutlines(Math.max(horizonPosition, firstEmailId - 1))) {
            history.forEachRemaining(this::visitRecord);
        }
        for (TracedEmail email : emailsById.values()) {
            List<String> folders = listFolders(email);
            email.traces.getFirst().addAllEvents(email.events).setOmittedEventCount(email.omittedEventCount);
            email.traces.forEach(trace -> response.addTraces(trace.addAllFolders(folders)));
        }
    }

    private void startTrace(DeliveryKey key) {
        HistoryRecord record = mailbox.getHistory().findOutline(key.getPosition());
        if (record == null || !record.getVerb().hasDeliver()) {
            return;
        }
        Deliver deliver = record.getVerb().getDeliver();
        EmailId id = Verbs.getEmailId(record.getPosition(), deliver);
        HeaderBlock header = HeaderBlock.of(mailbox.getEmails().readHeader(id));
        TracedEmail email = emailsById.get(id.value());
        if (email == null) {
            email = new TracedEmail();
            email.lastEventPosition = record.getPosition();
            // The first delivery of a repeated email may be reclaimed.
            email.folders.put(MessageId.of(id.value(), 0), "");
            emailsById.put(id.value(), email);
        }
        email.traces.add(MessageTrace.newBuilder()
                .setKey(key)
                .setEmailId(id.value())
                .setEmailIdSalt(mailbox.getShard().getEmailIdSalt(id.value()))
                .setEnvelope(deliver.getEnvelope())
                .setMessageId(truncateField(header.findMessageId()))
                .setSubject(truncateField(header.findText("Subject")))
                .setFrom(truncateField(header.findText("From")))
                .setVerdict(deliver.getVerdict())
                .setFilterVersion(deliver.getFilterVersion())
                .setDuplicate(deliver.getDuplicate()));
        if (deliver.hasUserFilter() && !deliver.getDuplicate()) {
            email.traces
                    .getLast()
                    .setSiteVerdict(Deliveries.getSiteVerdict(deliver))
                    .setUserFilter(HistoryEntries.describeRun(deliver.getUserFilter()));
        }
    }

    /** A sender decides the length of {@code text}, and one result has up to 10,000 traces. */
    private static String truncateField(@Nullable String text) {
        return text == null ? "" : ChangesJson.truncateSubject(text);
    }

    private void visitRecord(HistoryRecord record) {
        if (record.getVerb().hasDeliver()) {
            addEvent(
                    record,
                    Verbs.getEmailId(record.getPosition(), record.getVerb().getDeliver())
                            .value(),
                    null);
        }
        Map<Long, ChangeList> changesByEmail = new HashMap<>();
        mailbox.getHistory().visitChanges(record, change -> {
            if (emailsById.containsKey(change.getEmailId())) {
                setFolder(change.getEmailId(), change.getMessageId(), change.getAfter());
                changesByEmail
                        .computeIfAbsent(change.getEmailId(), _ -> new ChangeList())
                        .addChange(change);
            }
        });
        changesByEmail.forEach((emailId, changes) -> addEvent(record, emailId, changes));
        mailbox.getHistory().visitSlices(record, slice -> {
            for (MessageImages images : slice.getImagesList()) {
                setFolder(
                        images.getEmailId(),
                        images.getMessageId(),
                        images.getUnchanged() ? images.getBefore() : images.getAfter());
                addEvent(record, images.getEmailId(), null);
            }
        });
        mailbox.getHistory().visitLayoutEvents(record, event -> visitLayoutEvent(record, event));
    }

    /** Renaming a folder and deleting the mailbox affect messages without naming them. */
    private void visitLayoutEvent(HistoryRecord record, LayoutEvent event) {
        for (Long2ObjectMap.Entry<TracedEmail> entry : emailsById.long2ObjectEntrySet()) {
            Map<MessageId, String> folders = entry.getValue().folders;
            if (event.getKind() == LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_RENAMED
                    && folders.containsValue(event.getName())) {
                folders.replaceAll((_, folder) -> folder.equals(event.getName()) ? event.getNewName() : folder);
                addEvent(record, entry.getLongKey(), null);
            } else if (event.getKind() == LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_DELETED
                    && !folders.values().stream().allMatch(String::isEmpty)) {
                addEvent(record, entry.getLongKey(), null);
            }
        }
    }

    private void setFolder(long emailId, long messageId, MessageImage image) {
        TracedEmail email = emailsById.get(emailId);
        if (email != null) {
            email.folders.put(new MessageId(messageId), image.getFolder());
        }
    }

    /** @param changes what a cutover did to this email, or null for any other verb */
    private void addEvent(HistoryRecord record, long emailId, @Nullable ChangeList changes) {
        TracedEmail email = emailsById.get(emailId);
        if (email == null || record.getPosition() <= email.lastEventPosition) {
            return;
        }
        // Describing a record costs as much as its messages, so all of its emails share one description.
        if (lastEvent == null || lastEvent.getPosition() != record.getPosition()) {
            lastEvent = HistoryEntries.toEntry(record, mailbox.getHistory()).toBuilder()
                    .clearEmailIds()
                    .build();
        }
        HistoryEntry.Builder event = lastEvent.toBuilder()
                .addEmailIds(emailId)
                .addEmailIdSalts(mailbox.getShard().getEmailIdSalt(emailId));
        if (changes != null) {
            event.setDescription(
                    changes.describeChanges(record.getVerb().getCutover().getUndo()));
        }
        if (email.events.size() == maxEventCount) {
            email.events.remove(IntStream.range(0, maxEventCount)
                    .filter(index ->
                            MINOR_VERBS.contains(email.events.get(index).getVerb()))
                    .findFirst()
                    .orElse(0));
            email.omittedEventCount++;
        }
        email.events.add(event.build());
        email.lastEventPosition = record.getPosition();
    }

    private List<String> listFolders(TracedEmail email) {
        return email.folders.keySet().stream()
                .map(id -> mailbox.isDeleted() ? null : mailbox.getMessage(id))
                .filter(Objects::nonNull)
                .map(Message::folder)
                .distinct()
                .toList();
    }
}
