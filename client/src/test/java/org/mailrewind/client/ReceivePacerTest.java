package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;

class ReceivePacerTest {
    private final ReceivePacer pacer = new ReceivePacer();
    private final List<MailboxId> startedMailboxes = new ArrayList<>();
    private final List<CompletableFuture<Void>> turns = new ArrayList<>();

    @Test
    void deliveryOvertakesAFloodToAnotherMailbox() {
        for (int index = 0; index < 1000; index++) {
            requestTurn(new MailboxId(1));
        }
        requestTurn(new MailboxId(2));
        assertThat(turns).hasSize(RequestWindow.WINDOW_BYTES / RequestWindow.MIN_COST_BYTES);

        turns.get(0).complete(null);
        turns.get(1).complete(null);
        turns.get(2).complete(null);
        turns.get(3).complete(null);

        assertThat(startedMailboxes).contains(new MailboxId(2));
    }

    private void requestTurn(MailboxId mailbox) {
        assertThat(pacer.tryRequestDeliveryTurn(this, mailbox, 8000, () -> {
                    startedMailboxes.add(mailbox);
                    turns.add(new CompletableFuture<>());
                    return turns.getLast();
                }))
                .isTrue();
    }
}
