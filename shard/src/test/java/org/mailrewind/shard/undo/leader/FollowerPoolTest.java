package org.mailrewind.shard.undo.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;

class FollowerPoolTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    @Test
    void followersThatTimeOutLeaveTheQueueToTheLeader() {
        AtomicLong nowNanos = new AtomicLong();
        MailboxQueue queue = new MailboxQueue(List.of(new MailboxQueue.Entry(new MailboxId(1), "ann@example.com", 1)));
        FollowerPool pool = new FollowerPool(
                List.of(new NodeAddress("follower", 1), new NodeAddress("follower", 2)),
                queue,
                (_, _) -> {
                    nowNanos.addAndGet(TIMEOUT.toNanos());
                    return CompletableFuture.completedFuture(FollowerResult.getDefaultInstance());
                },
                nowNanos::get,
                (_, _, _) -> {});

        pool.takeTasks().getFirst().get().join();
        pool.takeTasks().getFirst().get().join();

        nowNanos.addAndGet(TIMEOUT.multipliedBy(8).toNanos());
        assertThat(pool.takeTasks()).isEmpty();
        assertThat(queue.hasRunnableEntries()).isTrue();
        nowNanos.addAndGet(TIMEOUT.toNanos());
        assertThat(pool.takeTasks()).hasSize(1);
    }
}
