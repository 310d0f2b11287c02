package org.mailrewind.imap.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    private static final long WAIT_NANOS = Duration.ofMillis(50).toNanos();

    @Test
    void waitForAShardIsNoPartOfTheSlice() {
        long startNanos = System.nanoTime();
        TimeSlice.restart();

        MailboxAccess.awaitResult(new CompletableFuture<Boolean>() {
            @Override
            public Boolean join() {
                completeOnTimeout(true, WAIT_NANOS, TimeUnit.NANOSECONDS);
                return super.join();
            }
        });

        long nowNanos = System.nanoTime();
        assertThat(TimeSlice.getElapsedNanos(nowNanos)).isBetween(0L, nowNanos - startNanos - WAIT_NANOS);
    }
}
