package org.mailrewind.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.model.ContentDigest;
import org.mailrewind.model.MemoryBudget;

/** Turns an email's bytes into the {@link EmailContent} of a delivery or an append. */
public final class EmailUploader {
    /** The largest inline email, and the size of an upload's chunks. It leaves room in a 256 KiB log entry. */
    public static final int CHUNK_SIZE_BYTES = 192 * 1024;

    private static final int MAX_CHUNKS_IN_FLIGHT = 4;
    private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(30);

    private final MailboxClient client;
    private final String address;
    private final List<ByteBuffer> parts;
    private final boolean shared;
    private final int sizeBytes;
    private volatile boolean hasFailed;

    private EmailUploader(MailboxClient client, String address, List<ByteBuffer> parts, boolean shared) {
        this.shared = shared;
        this.client = client;
        this.address = address;
        this.parts = parts;
        this.sizeBytes = parts.stream().mapToInt(ByteBuffer::remaining).sum();
    }

    /**
     * Returns the concatenation of {@code parts} as inline content if it is small, and otherwise uploads it to the
     * mailbox first. The parts are not consumed, and must stay valid until the future completes. An upload is invisible,
     * so after any failure nothing has been stored.
     */
    public static CompletableFuture<EmailContent> upload(MailboxClient client, String address, ByteBuffer... parts) {
        EmailUploader uploader = new EmailUploader(client, address, List.of(parts), false);
        if (uploader.sizeBytes > CHUNK_SIZE_BYTES) {
            return uploader.uploadContent();
        }
        byte[] data = uploader.copyChunk(0);
        return CompletableFuture.completedFuture(EmailContent.newBuilder()
                .setSizeBytes(uploader.sizeBytes)
                .setData(UnsafeByteOperations.unsafeWrap(data))
                .setDigest(ContentDigest.computeDigest(data))
                .build());
    }

    /**
     * Like {@link #upload}, for a nonempty email that any mailboxes on the shard of {@code address} can then store without
     * a copy of their own. It needs feature level 2.
     */
    public static CompletableFuture<EmailContent> uploadShared(
            MailboxClient client, String address, ByteBuffer... parts) {
        return new EmailUploader(client, address, List.of(parts), true).uploadContent();
    }

    /** Returns one recipient's email: whole header lines, followed by the result of {@link #uploadShared}. */
    public static EmailContent addTraceHeaders(EmailContent sharedContent, ByteString traceHeaders) {
        return sharedContent.toBuilder()
                .setPrefix(traceHeaders)
                .setDigest(ContentDigest.computeDigest(traceHeaders.toByteArray()))
                .setSizeBytes(traceHeaders.size() + sharedContent.getSizeBytes())
                .build();
    }

    private CompletableFuture<EmailContent> uploadContent() {
        UploadProgress progress = client.startUpload(address, shared, parts);
        return MemoryBudget.PROCESS
                .reserve(
                        address,
                        Math.min(sizeBytes, MAX_CHUNKS_IN_FLIGHT * CHUNK_SIZE_BYTES),
                        client.limitTimeout(MEMORY_TIMEOUT))
                .exceptionally(refusal -> {
                    throw new UnavailableException(String.valueOf(refusal.getMessage()), false);
                })
                .thenCompose(memory -> uploadChunks(progress).whenComplete((_, _) -> memory.close()))
                .thenApply(_ -> EmailContent.newBuilder()
                        .setSizeBytes(sizeBytes)
                        .setShared(shared)
                        .setUploadId(progress.uploadId())
                        .build());
    }

    /** The first chunk goes alone, because it is the one that an overloaded cluster refuses. */
    private CompletableFuture<Void> uploadChunks(UploadProgress progress) {
        return CompletableFuture.completedFuture(0)
                .thenCompose(index -> uploadChunk(progress, index))
                .thenCompose(_ -> CompletableFuture.allOf(IntStream.rangeClosed(1, MAX_CHUNKS_IN_FLIGHT)
                        .mapToObj(index -> uploadChunksFrom(progress, index))
                        .toArray(CompletableFuture[]::new)));
    }

    /** Uploads the chunk at {@code index} and every {@link #MAX_CHUNKS_IN_FLIGHT}-th after it, one at a time. */
    private CompletableFuture<Void> uploadChunksFrom(UploadProgress progress, int index) {
        if (hasFailed || index * CHUNK_SIZE_BYTES >= sizeBytes) {
            return CompletableFuture.completedFuture(null);
        }
        return uploadChunk(progress, index)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        hasFailed = true;
                    }
                })
                .thenCompose(_ -> uploadChunksFrom(progress, index + MAX_CHUNKS_IN_FLIGHT));
    }

    private CompletableFuture<?> uploadChunk(UploadProgress progress, int index) {
        if (progress.storedIndexes().contains(index)) {
            return CompletableFuture.completedFuture(null);
        }
        byte[] data = copyChunk(index);
        UploadChunk.Builder chunk = UploadChunk.newBuilder()
                .setUploadId(progress.uploadId())
                .setShared(shared)
                .setIndex(index)
                .setData(UnsafeByteOperations.unsafeWrap(data))
                .setDigest(ContentDigest.computeDigest(data));
        return client.call(MailboxRequest.newBuilder()
                        .setAddress(address)
                        .setUploadChunk(chunk)
                        .build())
                .thenRun(() -> progress.storedIndexes().add(index));
    }

    /** A request can outlive its caller's buffer in a send queue, so it holds its own bytes. */
    private byte[] copyChunk(int index) {
        int skippedBytes = index * CHUNK_SIZE_BYTES;
        ByteBuffer chunk = ByteBuffer.allocate(Math.min(CHUNK_SIZE_BYTES, sizeBytes - skippedBytes));
        for (ByteBuffer part : parts) {
            int offset = Math.min(skippedBytes, part.remaining());
            chunk.put(part.slice(part.position() + offset, Math.min(chunk.remaining(), part.remaining() - offset)));
            skippedBytes -= offset;
        }
        return chunk.array();
    }
}
