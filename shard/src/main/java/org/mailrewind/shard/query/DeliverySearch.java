package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import java.util.Locale;
import java.util.Objects;
import java.util.PriorityQueue;
import org.mailrewind.client.DeliveryKeys;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.FindDeliveries;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.DomainNames;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.HeaderCursor;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** Finds the newest matching deliveries in one page of the retained history. */
final class DeliverySearch {
    private static final int HEADER_COST_ROWS = 4;

    private final FindDeliveries request;
    private final String messageId;
    private final MailboxScan scan;
    private final long sincePosition;
    private final PriorityQueue<DeliveryKey> newest = new PriorityQueue<>(DeliveryKeys.OLDEST_FIRST);

    private DeliverySearch(ShardReader shard, FindDeliveries request) {
        this.request = request;
        this.messageId = stripBrackets(request.getMessageId());
        this.scan = new MailboxScan(shard);
        this.sincePosition =
                request.getSinceMs() <= MailboxHorizons.findOldest(shard).timeMs()
                        ? 0
                        : shard.getPositionBefore(request.getSinceMs());
    }

    static ControlResponse run(ShardReader shard, FindDeliveries request, ByteString page) {
        DeliverySearch search = new DeliverySearch(shard, request);
        ByteString nextPage = search.scan.run(request.getAddress(), page, search::searchMailbox);
        return ControlResponse.newBuilder()
                .addAllDeliveries(search.newest)
                .setNextPage(nextPage)
                .build();
    }

    private long searchMailbox(StoredAccount account, StoredMailbox mailbox, long offset) {
        long position =
                Math.max(offset, Math.max(sincePosition, mailbox.getHorizon().position()));
        if (mailbox.getVersion() <= position
                || (request.getDomainsCount() > 0
                        && !DomainNames.contains(
                                request.getDomainsList(), new Address(account.address()).getDomain()))) {
            return PageToken.MAILBOX_END;
        }
        try (HeaderCursor headers = mailbox.getEmails().openHeaders(position)) {
            return scan.visitHistory(mailbox, position, record -> {
                if (matchesRecord(record) && matchesFields(record, headers)) {
                    newest.add(DeliveryKey.newBuilder()
                            .setAddress(account.address())
                            .setPosition(record.getPosition())
                            .setTimeMs(record.getTimeMs())
                            .build());
                    if (newest.size() > request.getLimit()) {
                        newest.remove();
                    }
                }
            });
        }
    }

    private boolean matchesRecord(HistoryRecord record) {
        // The repeat after a refused forward is an event of its delivery.
        return record.getVerb().hasDeliver()
                && !record.getVerb().getDeliver().getFollowsRefusal()
                && (request.getUntilMs() == 0 || record.getTimeMs() <= request.getUntilMs());
    }

    /** Reads the header only if the envelope does not decide. */
    private boolean matchesFields(HistoryRecord record, HeaderCursor headers) {
        Deliver deliver = record.getVerb().getDeliver();
        boolean matchesEnvelope = request.getSender().isEmpty()
                || matchesSender(deliver.getEnvelope().getSender());
        if (matchesEnvelope
                && request.getMessageId().isEmpty()
                && request.getSubject().isEmpty()) {
            return true;
        }
        scan.charge(HEADER_COST_ROWS);
        HeaderBlock header = HeaderBlock.of(headers.read(Verbs.getEmailId(record.getPosition(), deliver)));
        return (request.getMessageId().isEmpty()
                        || messageId.equals(stripBrackets(Objects.requireNonNullElse(header.findMessageId(), ""))))
                && (request.getSubject().isEmpty()
                        || containsIgnoringCase(
                                Objects.requireNonNullElse(header.findText("Subject"), ""), request.getSubject()))
                && (matchesEnvelope || matchesFrom(header));
    }

    private boolean matchesFrom(HeaderBlock header) {
        return header.parseMailboxes("From").anyMatch(from -> matchesSender(from.localPart() + "@" + from.domain()))
                || (isSenderPartial() && matchesSender(Objects.requireNonNullElse(header.findText("From"), "")));
    }

    private boolean matchesSender(String text) {
        return isSenderPartial()
                ? containsIgnoringCase(text, request.getSender())
                : text.equalsIgnoreCase(request.getSender());
    }

    /** Returns whether the requested sender is part of a name or an address, and not a whole address. */
    private boolean isSenderPartial() {
        int atIndex = request.getSender().indexOf('@');
        return atIndex <= 0 || request.getSender().indexOf('.', atIndex) < 0;
    }

    private static boolean containsIgnoringCase(String text, String part) {
        return text.toLowerCase(Locale.ROOT).contains(part.toLowerCase(Locale.ROOT));
    }

    private static String stripBrackets(String messageId) {
        String text = messageId.strip();
        return text.startsWith("<") && text.endsWith(">") ? text.substring(1, text.length() - 1) : text;
    }
}
