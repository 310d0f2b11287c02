package org.mailrewind.shard;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.query.ControlQueries;
import org.mailrewind.shard.query.FetchPage;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** A shard's state without its Raft group, for a restore. One thread writes it, and then any may read it. */
public final class StoppedReplica implements AutoCloseable {
    private static final int OUTBOX_PAGE_SIZE = 256;

    private final ShardReplica replica;
    private final ShardStateMachine stateMachine;

    StoppedReplica(ShardReplica replica) {
        this.replica = replica;
        stateMachine = replica.detachStateMachine();
    }

    public static long readEntryTimeMs(ByteString entry) {
        return LogRecords.parseRecord(Entry.parser(), entry).getTimeMs();
    }

    public ShardStateMachine getStateMachine() {
        return stateMachine;
    }

    /**
     * Ends every queued forward, reply and rejection as if the relay had refused it, since the source of a backup may have sent it
     * later. Replicas with the same arguments get the same rows.
     *
     * @return the index of the last entry that it has applied, or {@code lastIndex}
     */
    public long cancelOutgoingMail(long lastIndex, int idSalt) {
        ShardReader shard = stateMachine.getStoppedState();
        OutboxQueue queue = new OutboxQueue(Duration.ZERO);
        long index = lastIndex;
        for (List<OutboxQueue.Item> items = queue.takeDueItems(shard, Long.MAX_VALUE - 1, OUTBOX_PAGE_SIZE);
                !items.isEmpty();
                items = queue.takeDueItems(shard, Long.MAX_VALUE - 1, OUTBOX_PAGE_SIZE)) {
            Entry.Builder entry = Entry.newBuilder()
                    .setTimeMs(shard.getTimeMs())
                    .setFeatureLevel(shard.getFeatureLevel().getNumber())
                    .setIdSalt(idSalt);
            for (OutboxQueue.Item item : items) {
                entry.addCommandsBuilder()
                        .getMailboxBuilder()
                        .setMailboxId(item.mailbox().value())
                        .getRequestBuilder()
                        .setUpdateOutbox(UpdateOutbox.newBuilder()
                                .setEmailId(item.emailId())
                                .setAction(item.action())
                                .setEvent(OutboxEvent.OUTBOX_EVENT_REFUSED));
            }
            stateMachine.apply(++index, entry.build().toByteString(), null);
            stateMachine.endBatch(index);
        }
        return index;
    }

    /** Answers a read. A fetch marks nothing as shown. */
    public MailboxResponse answer(MailboxRequest request) {
        MailboxId id = MailboxId.of(new Address(request.getAddress()));
        try (ShardView view = replica.openBulkView()) {
            if (!request.hasFetchMessages()) {
                return MailboxQueries.answer(view, id, request);
            }
            StoredMailbox mailbox = Refusals.requireMailbox(view.findMailbox(id), request);
            return FetchPage.select(mailbox, request.getFetchMessages())
                    .toResponse(mailbox)
                    .build();
        }
    }

    public ControlResponse answer(ControlRequest request) {
        try (ShardView view = replica.openBulkView()) {
            return ControlQueries.answer(view, request);
        }
    }

    @Override
    public void close() {
        replica.close();
    }
}
