package org.mailrewind.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.FeatureLevel;

/** Executes front-end requests on the shard that owns the mailbox. Thread-safe and non-blocking. */
public interface MailboxClient {
    /** A write of more messages returns a {@code resume_uid}. This bounds the time that it occupies the apply thread. */
    int PAGE_MESSAGE_COUNT = 500;

    /** A write of this many messages takes one page even if each has the most and the longest keywords. */
    int MIN_PAGE_MESSAGE_COUNT = 15;

    /** Bounds a selection's size in the log, and the seeks that it costs the apply thread. */
    int MAX_SELECTION_RANGE_COUNT = 1000;

    /**
     * Sends {@code request} to the shard's leader, retrying for up to 2 seconds. A write applies at most once.
     * A Watch is retried until its own timeout. A CompleteDelivery or a {@code publish_copy} with an unknown outcome is
     * retried for 2 minutes, unless the future is cancelled.
     *
     * <p>The future may complete on an event loop. It fails with {@link RefusedException} or {@link
     * UnavailableException}, so a response never has a {@code failure}.
     */
    CompletableFuture<MailboxResponse> call(MailboxRequest request);

    /** Like {@link #call}, but no retry and no wait for an answer lasts beyond {@code timeout}. */
    default CompletableFuture<MailboxResponse> callWithin(MailboxRequest request, Duration timeout) {
        return call(request);
    }

    /** Returns for how long a caller of this client may wait for something else, if it would like {@code timeout}. */
    default Duration limitTimeout(Duration timeout) {
        return timeout;
    }

    /** Returns the upload to which the concatenation of {@code parts} goes. It may have some of the chunks already. */
    default UploadProgress startUpload(String address, boolean shared, List<ByteBuffer> parts) {
        return UploadProgress.createEmpty();
    }

    /**
     * Like {@link #call}, for a read whose response counts as in flight until {@code responseConsumed} completes. Reads
     * then arrive no faster than the process can pass them on.
     */
    default CompletableFuture<MailboxResponse> callPaced(
            MailboxRequest request, CompletableFuture<?> responseConsumed) {
        return call(request);
    }

    /** Returns the cluster's number of shards. It is known once any call has succeeded, and never changes. */
    default int getShardCount() {
        return 1;
    }

    /** Returns whether an undo is running, or open and recently used, as far as this node knows. */
    default boolean isUndoActive() {
        return false;
    }

    /** Returns the cluster's level as this node knows it. A later call executes at this level or a higher one. */
    default FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }
}
