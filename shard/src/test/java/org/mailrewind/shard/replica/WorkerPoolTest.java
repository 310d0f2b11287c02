package org.mailrewind.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.FailureCode;

class WorkerPoolTest {
    @Test
    void ownersTakeTurnsAndExpiredTasksDoNotRun() {
        List<String> executed = new ArrayList<>();
        RequestDeadline distant = new RequestDeadline(System.nanoTime() + TimeUnit.HOURS.toNanos(1));
        CompletableFuture<Void> released = new CompletableFuture<>();
        CompletableFuture<Boolean> expired;
        try (WorkerPool pool = new WorkerPool("test", 1, 100)) {
            pool.execute(released::join);
            for (String owner : List.of("heavy", "heavy", "heavy", "light")) {
                pool.submit(owner, distant, () -> executed.add(owner));
            }
            expired = pool.submit("late", new RequestDeadline(System.nanoTime() - 1), () -> executed.add("late"));
            released.complete(null);
        }

        assertThat(executed).containsExactly("heavy", "light", "heavy", "heavy");
        assertThat(Failures.classify(expired.exceptionNow()).getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVERLOADED);
    }
}
