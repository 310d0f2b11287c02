package org.mailrewind.shard.query;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/** Describes some deliveries to one mailbox and what became of them, in one pass over the history that follows. */
final class TraceQuery {
    private static final int MAX_EVENT_COUNT = 200;

    /** The traces of one email, oldest first, and the messages that it has had. The first trace lists the events. */
    private static final class TracedEmail {
        final List<MessageTrace.Builder> traces = new ArrayList<>();
        final Set<MessageId> messageIds = new TreeSet<>();
        long lastEventPosition;
    }

    private final StoredMailbox mailbox;
    private final Long2ObjectMap<TracedEmail> emailsById = new Long2ObjectOpenHashMap<>();
    private @Nullable HistoryEntry lastEvent;

    private TraceQuery(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    static ControlResponse run(ShardReader shard, TraceMessages request) {
        ControlResponse.Builder response = ControlResponse.newBuilder();
        request.getDeliveriesList().stream()
                .filter(key -> key.getPosition() > shard.getHorizonPosition())
                .sorted(Comparator.comparingLong(DeliveryKey::getPosition))
                .collect(Collectors.groupingBy(DeliveryKey::getAddress))
                .forEach((address, keys) -> {
                    StoredMailbox mailbox = shard.findMailbox(MailboxId.of(new Address(address)));
                    if (mailbox != null) {
                        new TraceQuery(mailbox).trace(keys, shard.getHorizonPosition(), response);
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
        try (HistoryCursor history = mailbox.getHistory().open(Math.max(horizonPosition, firstEmailId - 1))) {
            history.forEachRemaining(this::visitRecord);
        }
        for (TracedEmail email : emailsById.values()) {
            List<String> folders = listFolders(email);
            email.traces.forEach(trace -> response.addTraces(trace.addAllFolders(folders)));
        }
    }

    private void startTrace(DeliveryKey key) {
        HistoryRecord record = mailbox.getHistory().find(key.getPosition());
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
            email.messageIds.add(MessageId.of(id.value(), 0));
            emailsById.put(id.value(), email);
        }
        email.traces.add(MessageTrace.newBuilder()
                .setKey(key)
                .setEmailId(id.value())
                .setEnvelope(deliver.getEnvelope())
                .setMessageId(Objects.requireNonNullElse(header.findMessageId(), ""))
                .setSubject(Objects.requireNonNullElse(header.findText("Subject"), ""))
                .setVerdict(deliver.getVerdict())
                .setFilterVersion(deliver.getFilterVersion())
                .setDuplicate(deliver.getDuplicate()));
    }

    private void visitRecord(HistoryRecord record) {
        if (record.getVerb().hasDeliver()) {
            addEvent(
                    record,
                    Verbs.getEmailId(record.getPosition(), record.getVerb().getDeliver())
                            .value());
        }
        for (MessageImages images : record.getImagesList()) {
            addMessage(record, images.getEmailId(), images.getMessageId());
        }
        for (ChangeRecord change : record.getVerb().getCutover().getDiff().getChangesList()) {
            addMessage(record, change.getEmailId(), change.getMessageId());
        }
    }

    private void addMessage(HistoryRecord record, long emailId, long messageId) {
        TracedEmail email = emailsById.get(emailId);
        if (email != null) {
            email.messageIds.add(new MessageId(messageId));
            addEvent(record, emailId);
        }
    }

    private void addEvent(HistoryRecord record, long emailId) {
        TracedEmail email = emailsById.get(emailId);
        if (email == null
                || record.getPosition() <= email.lastEventPosition
                || email.traces.getFirst().getEventsCount() >= MAX_EVENT_COUNT) {
            return;
        }
        // Describing a record costs as much as its messages, so all of its emails share one description.
        if (lastEvent == null || lastEvent.getPosition() != record.getPosition()) {
            lastEvent =
                    HistoryEntries.toEntry(record).toBuilder().clearEmailIds().build();
        }
        email.lastEventPosition = record.getPosition();
        email.traces.getFirst().addEvents(lastEvent.toBuilder().addEmailIds(emailId));
    }

    private List<String> listFolders(TracedEmail email) {
        return email.messageIds.stream()
                .map(id -> mailbox.isDeleted() ? null : mailbox.getMessage(id))
                .filter(Objects::nonNull)
                .map(Message::folder)
                .distinct()
                .toList();
    }
}
