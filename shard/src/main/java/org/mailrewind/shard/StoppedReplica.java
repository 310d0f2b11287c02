package org.mailrewind.shard;

import com.google.protobuf.ByteString;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.query.ControlQueries;
import org.mailrewind.shard.query.FetchPage;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** A shard's state without its Raft group, for a restore. One thread writes it, and then any may read it. */
public final class StoppedReplica implements AutoCloseable {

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
