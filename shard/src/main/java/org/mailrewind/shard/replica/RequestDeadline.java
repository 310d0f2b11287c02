package org.mailrewind.shard.replica;

import java.time.Duration;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.OverloadedException;

/** The value of {@link System#nanoTime} after which a request's caller no longer waits for the answer. */
public record RequestDeadline(long nanos) {
    /** Counts from now, which is no earlier than the caller's own start. */
    public static RequestDeadline of(MailboxRequest request) {
        return after(ShardClient.getAnswerTimeout(request));
    }

    public static RequestDeadline after(Duration timeout) {
        return new RequestDeadline(System.nanoTime() + timeout.toNanos());
    }

    public Duration getRemainingTime() {
        return Duration.ofNanos(nanos - System.nanoTime());
    }

    /** Call it only before the request has had an effect, which is what {@link OverloadedException} promises. */
    public void checkNotExpired() {
        if (System.nanoTime() - nanos > 0) {
            throw new OverloadedException("the request expired before the node could execute it");
        }
    }
}
