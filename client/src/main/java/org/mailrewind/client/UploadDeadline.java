package org.mailrewind.client;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Sha256;

/**
 * The client for the chunks of one write and for the commands that store them. During an undo, they all share one
 * deadline. A request starts only if it can be expected to end in time, because a refusal is better than an unknown outcome.
 * The retry of a refused email continues its upload, if it reaches the same process.
 */
public final class UploadDeadline implements MailboxClient {
    static final Duration TIMEOUT = ShardClient.MAILBOX_TIMEOUT;

    /** A storing command also filters the email, and so needs more time than a chunk. */
    private static final Duration MIN_REMAINING_TIME = Duration.ofMillis(300);

    private final MailboxClient client;
    private final BooleanSupplier isUndoActive;
    private final LongSupplier nanoClock;
    private final long deadlineNanos;
    private final AtomicLong slowestChunkNanos = new AtomicLong();

    private record Upload(InterruptedUploads.Key key, UploadProgress progress) {}

    private final Map<Long, Upload> uploadsById = new ConcurrentHashMap<>();

    /** An email to several shards has one upload for each. */
    private final IdentityHashMap<ByteBuffer, ByteString> digests = new IdentityHashMap<>();

    /** Starts the time. */
    public UploadDeadline(MailboxClient client, BooleanSupplier isUndoActive) {
        this(client, isUndoActive, System::nanoTime);
    }

    UploadDeadline(MailboxClient client, BooleanSupplier isUndoActive, LongSupplier nanoClock) {
        this.client = client;
        this.isUndoActive = isUndoActive;
        this.nanoClock = nanoClock;
        deadlineNanos = nanoClock.getAsLong() + TIMEOUT.toNanos();
    }

    @Override
    public Duration limitTimeout(Duration timeout) {
        return isUndoActive.getAsBoolean() ? Collections.min(List.of(timeout, getRemainingTime())) : timeout;
    }

    @Override
    public UploadProgress startUpload(String address, boolean shared, List<ByteBuffer> parts) {
        // A further part holds trace headers, which differ in a retry.
        if (!isUndoActive.getAsBoolean()
                || parts.size() > 1
                || parts.getFirst().remaining() <= EmailUploader.CHUNK_SIZE_BYTES) {
            return UploadProgress.createEmpty();
        }
        InterruptedUploads.Key key = new InterruptedUploads.Key(address, shared, computeDigest(parts.getFirst()));
        UploadProgress progress = InterruptedUploads.PROCESS.takeUpload(key, nanoClock.getAsLong());
        uploadsById.put(progress.uploadId(), new Upload(key, progress));
        return progress;
    }

    private synchronized ByteString computeDigest(ByteBuffer email) {
        return digests.computeIfAbsent(email, _ -> {
            MessageDigest digest = Sha256.createDigest();
            digest.update(email.duplicate());
            return ByteString.copyFrom(digest.digest());
        });
    }

    private static long getUploadId(MailboxRequest request) {
        if (request.hasUploadChunk()) {
            return request.getUploadChunk().getUploadId();
        }
        return (request.hasDeliver()
                        ? request.getDeliver().getContent()
                        : request.getAppend().getContent())
                .getUploadId();
    }

    /** Also keeps the uploads that were in time, because the sender repeats the email for all of its recipients. */
    private void keepForRetry() {
        uploadsById.values().removeIf(upload -> {
            InterruptedUploads.PROCESS.addUpload(upload.key(), upload.progress(), nanoClock.getAsLong());
            return true;
        });
    }

    private Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - nanoClock.getAsLong()));
    }

    @Override
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        if (!isUndoActive.getAsBoolean()) {
            return client.call(request);
        }
        long startNanos = nanoClock.getAsLong();
        Duration remaining = getRemainingTime();
        if (remaining.toNanos() <= Math.max(MIN_REMAINING_TIME.toNanos(), slowestChunkNanos.get())) {
            keepForRetry();
            return CompletableFuture.failedFuture(new UnavailableException(
                    "the email cannot be stored within " + TIMEOUT.toMillis() + " ms during an undo", false));
        }
        CompletableFuture<MailboxResponse> call = client.callWithin(request, remaining);
        CompletableFuture<MailboxResponse> result = call.whenComplete((_, failure) -> {
            if (request.hasUploadChunk()) {
                slowestChunkNanos.accumulateAndGet(nanoClock.getAsLong() - startNanos, Math::max);
                if (failure != null) {
                    keepForRetry();
                }
            } else if (failure != null || !request.getDeliver().getContent().getShared()) {
                uploadsById.remove(getUploadId(request));
            }
        });
        // Passes a cancellation on. Otherwise the call has completed already.
        result.whenComplete((_, _) -> call.cancel(false));
        return result;
    }
}
