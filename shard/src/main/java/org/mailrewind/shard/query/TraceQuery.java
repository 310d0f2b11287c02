package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.HistoryEntry;
import org.mailrewind.client.proto.MessageTrace;
import org.mailrewind.client.proto.TraceMessages;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HeaderCursor;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** Finds deliveries in the retained history, and what became of them. */
final class TraceQuery {
    /** Limits a page to about 500 traces. */
    private static final int TRACE_COST_ROWS = 400;

    private static final int MAX_EVENT_COUNT = 200;

    /** The traces of one email, and the messages that it has had. */
    private record Traced(List<MessageTrace.Builder> traces, long firstPosition, Set<MessageId> messageIds) {}

    private final TraceMessages request;
    private final MailboxScan scan;
    private final long startPosition;
    private final ControlResponse.Builder response = ControlResponse.newBuilder();

    private TraceQuery(ShardReader shard, TraceMessages request) {
        this.request = request;
        this.scan = new MailboxScan(shard);
        this.startPosition = request.getSinceMs() <= shard.getHorizonMs()
                ? shard.getHorizonPosition()
                : shard.getPositionBefore(request.getSinceMs());
    }

    static ControlResponse run(ShardReader shard, TraceMessages request, ByteString page) {
        TraceQuery query = new TraceQuery(shard, request);
        return query.response
                .setNextPage(query.scan.run(request.getAddress(), page, query::traceMailbox))
                .build();
    }

    private long traceMailbox(StoredAccount account, StoredMailbox mailbox, long offset) {
        long position = Math.max(offset, startPosition);
        List<MessageTrace.Builder> traces = new ArrayList<>();
        Map<Long, Traced> tracedByEmail = new HashMap<>();
        long nextOffset;
        try (HeaderCursor headers = mailbox.getEmails().openHeaders(position)) {
            nextOffset = scan.visitHistory(mailbox, position, record -> {
                if (!matchesRecord(record)) {
                    return;
                }
                EmailId id =
                        Verbs.getEmailId(record.getPosition(), record.getVerb().getDeliver());
                HeaderBlock header = HeaderBlock.of(headers.read(id));
                scan.charge(4);
                String messageId = Objects.requireNonNullElse(header.findMessageId(), "");
                if (request.getMessageId().isEmpty()
                        || stripBrackets(request.getMessageId()).equals(stripBrackets(messageId))) {
                    scan.charge(TRACE_COST_ROWS);
                    traces.add(startTrace(account, record, id, header).setMessageId(messageId));
                    tracedByEmail
                            .computeIfAbsent(
                                    id.value(),
                                    _ -> new Traced(new ArrayList<>(), record.getPosition(), new TreeSet<>()))
                            .traces()
                            .add(traces.getLast());
                }
            });
        }
        if (!traces.isEmpty()) {
            addEvents(mailbox, position, tracedByEmail);
            tracedByEmail.values().forEach(traced -> addFolders(mailbox, traced));
            traces.forEach(response::addTraces);
        }
        return nextOffset;
    }

    private boolean matchesRecord(HistoryRecord record) {
        return record.getVerb().hasDeliver()
                && (request.getUntilMs() == 0 || record.getTimeMs() <= request.getUntilMs())
                && (request.getSender().isEmpty()
                        || request.getSender()
                                .equalsIgnoreCase(record.getVerb()
                                        .getDeliver()
                                        .getEnvelope()
                                        .getSender()));
    }

    private static MessageTrace.Builder startTrace(
            StoredAccount account, HistoryRecord record, EmailId id, HeaderBlock header) {
        Deliver deliver = record.getVerb().getDeliver();
        return MessageTrace.newBuilder()
                .setAddress(account.address())
                .setEmailId(id.value())
                .setTimeMs(record.getTimeMs())
                .setEnvelope(deliver.getEnvelope())
                .setSubject(Objects.requireNonNullElse(header.findText("Subject"), ""))
                .setVerdict(deliver.getVerdict())
                .setFilterVersion(deliver.getFilterVersion())
                .setDuplicate(deliver.getDuplicate());
    }

    private static void addEvents(StoredMailbox mailbox, long position, Map<Long, Traced> tracedByEmail) {
        try (HistoryCursor history = mailbox.getHistory().open(position)) {
            history.forEachRemaining(record -> {
                record.getImagesList()
                        .forEach(images -> addMessageId(tracedByEmail, images.getEmailId(), images.getMessageId()));
                record.getVerb()
                        .getCutover()
                        .getDiff()
                        .getChangesList()
                        .forEach(change -> addMessageId(tracedByEmail, change.getEmailId(), change.getMessageId()));
                addEvent(record, tracedByEmail);
            });
        }
    }

    /** Describing a record costs as much as its messages, so all of its emails share one description. */
    private static void addEvent(HistoryRecord record, Map<Long, Traced> tracedByEmail) {
        HistoryEntry event = null;
        for (long emailId : HistoryEntries.listEmailIds(record)) {
            Traced traced = tracedByEmail.get(emailId);
            if (traced == null
                    || record.getPosition() <= traced.firstPosition()
                    || traced.traces().getFirst().getEventsCount() >= MAX_EVENT_COUNT) {
                continue;
            }
            if (event == null) {
                event = HistoryEntries.toEntry(record).toBuilder()
                        .clearEmailIds()
                        .build();
            }
            traced.traces().getFirst().addEvents(event.toBuilder().addEmailIds(emailId));
        }
    }

    private static void addMessageId(Map<Long, Traced> tracedByEmail, long emailId, long messageId) {
        Traced traced = tracedByEmail.get(emailId);
        if (traced != null) {
            traced.messageIds().add(new MessageId(messageId));
        }
    }

    private static void addFolders(StoredMailbox mailbox, Traced traced) {
        // If only a repeat matched, the scan did not see the first delivery create its message.
        traced.messageIds().add(MessageId.of(traced.traces().getFirst().getEmailId(), 0));
        List<String> folders = traced.messageIds().stream()
                .map(id -> mailbox.isDeleted() ? null : mailbox.getMessage(id))
                .filter(Objects::nonNull)
                .map(Message::folder)
                .distinct()
                .toList();
        traced.traces().forEach(trace -> trace.addAllFolders(folders));
    }

    private static String stripBrackets(String messageId) {
        String text = messageId.strip();
        return text.startsWith("<") && text.endsWith(">") ? text.substring(1, text.length() - 1) : text;
    }
}
