package org.mailrewind.shard.restore;

import java.util.Objects;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Exposes the size of a {@link RemovalHistory} to the tests of other packages. */
public final class RemovalHistories {
    private RemovalHistories() {}

    public static int countEntries(ShardView view, RestoreRequest request) {
        Address address = new Address(request.getAddress());
        StoredMailbox mailbox = Objects.requireNonNull(view.findMailbox(MailboxId.of(address)));
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(RemovalHistories.class)) {
            return new RemovalHistory(
                            mailbox,
                            new AppliedRepairs(view, address, mailbox),
                            new EmailWindow(mailbox, 0, 0, 1000),
                            request,
                            Long.MAX_VALUE,
                            new MemoryMeter(memory))
                    .messages.size();
        }
    }
}
