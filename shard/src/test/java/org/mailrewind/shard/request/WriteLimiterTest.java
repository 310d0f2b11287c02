package org.mailrewind.shard.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.replica.RequestDeadline;

class WriteLimiterTest {
    private static final MailboxId BUSY = new MailboxId(1);
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final WriteLimiter limiter = new WriteLimiter(Runnable::run);
    private final List<CompletableFuture<Integer>> startedWrites = new ArrayList<>();

    @Test
    void writesWaitInOrderForTheirOwnMailbox() {
        submit(BUSY, 1, TIMEOUT);
        CompletableFuture<Integer> exclusive = submit(BUSY, WriteLimiter.PERMIT_COUNT, TIMEOUT);
        for (int index = 0; index < 20; index++) {
            submit(BUSY, 1, TIMEOUT);
        }
        submit(new MailboxId(2), 1, TIMEOUT);
        assertThat(startedWrites).hasSize(2);

        startedWrites.getFirst().completeExceptionally(new IllegalStateException("injected failure"));
        assertThat(startedWrites).hasSize(3);

        startedWrites.getLast().complete(7);
        assertThat(exclusive).isCompletedWithValue(7);
        assertThat(startedWrites).hasSize(3 + WriteLimiter.PERMIT_COUNT);
    }

    @Test
    void expiredWriteNeverStartsAndFreesItsPermits() {
        submit(BUSY, WriteLimiter.PERMIT_COUNT, TIMEOUT);
        CompletableFuture<Integer> expired = submit(BUSY, WriteLimiter.PERMIT_COUNT, TIMEOUT.negated());
        submit(BUSY, 1, TIMEOUT);

        startedWrites.getFirst().complete(0);

        assertThat(expired).isCompletedExceptionally();
        assertThatThrownBy(expired::join).hasCauseInstanceOf(OverloadedException.class);
        assertThat(startedWrites).hasSize(2);
    }

    @Test
    void fullQueueRefuses() {
        for (int index = 0; index < WriteLimiter.PERMIT_COUNT + WriteLimiter.MAX_WAITER_COUNT; index++) {
            submit(BUSY, 1, TIMEOUT);
        }
        assertThatThrownBy(() -> submit(BUSY, 1, TIMEOUT)).isInstanceOf(OverloadedException.class);
    }

    private CompletableFuture<Integer> submit(MailboxId id, int permitCount, Duration timeout) {
        return limiter.submit(id, permitCount, RequestDeadline.after(timeout), () -> {
            startedWrites.add(new CompletableFuture<>());
            return startedWrites.getLast();
        });
    }
}
