package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;

class ReceivePacerTest {
    @Test
    void eachEventLoopRunsAFewTurnsAtATime() {
        ReceivePacer pacer = new ReceivePacer();
        List<CompletableFuture<?>> turns = new ArrayList<>();
        Supplier<CompletableFuture<?>> turn = () -> {
            turns.add(new CompletableFuture<>());
            return turns.getLast();
        };
        for (int mailbox = 1; mailbox <= 100; mailbox++) {
            pacer.requestTurn("busy loop", new MailboxId(mailbox), turn);
        }
        assertThat(turns).hasSize(4);

        turns.getFirst().complete(null);
        assertThat(turns).hasSize(5);

        pacer.requestTurn("idle loop", new MailboxId(1), turn);
        assertThat(turns).hasSize(6);
    }
}
