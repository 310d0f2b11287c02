package org.mailrewind.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UploadChunk;

/** Turns an email's bytes into the {@link EmailContent} of a delivery or an append. */
public final class EmailUploader {
    /** The largest inline email, and the size of an upload's chunks. It leaves room in a 256 KiB log entry. */
    public static final int CHUNK_SIZE_BYTES = 192 * 1024;

    private static final int MAX_CHUNKS_IN_FLIGHT = 4;
    private static final SecureRandom UPLOAD_IDS = new SecureRandom();

    private final MailboxClient client;
    private final String address;
    private final ByteString email;
    private final long uploadId = UPLOAD_IDS.nextLong();

    private EmailUploader(MailboxClient client, String address, ByteString email) {
        this.client = client;
        this.address = address;
        this.email = email;
    }

    /**
     * Returns the concatenation of {@code parts} as inline content if it is small, and otherwise uploads it to the
     * mailbox first. The parts are not consumed, and must stay valid until the future completes. An upload is invisible,
     * so after any failure nothing has been stored.
     */
    public static CompletableFuture<EmailContent> upload(MailboxClient client, String address, ByteBuffer... parts) {
        ByteString email =
                Arrays.stream(parts).map(UnsafeByteOperations::unsafeWrap).reduce(ByteString.EMPTY, ByteString::concat);
        EmailContent.Builder content = EmailContent.newBuilder().setSizeBytes(email.size());
        if (email.size() <= CHUNK_SIZE_BYTES) {
            return CompletableFuture.completedFuture(
                    content.setData(copyOf(email)).build());
        }
        EmailUploader uploader = new EmailUploader(client, address, email);
        return CompletableFuture.allOf(IntStream.range(0, MAX_CHUNKS_IN_FLIGHT)
                        .mapToObj(uploader::uploadChunksFrom)
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> content.setUploadId(uploader.uploadId).build());
    }

    /** Uploads the chunk at {@code index} and every {@link #MAX_CHUNKS_IN_FLIGHT}-th after it, one at a time. */
    private CompletableFuture<Void> uploadChunksFrom(int index) {
        int offset = index * CHUNK_SIZE_BYTES;
        if (offset >= email.size()) {
            return CompletableFuture.completedFuture(null);
        }
        UploadChunk.Builder chunk = UploadChunk.newBuilder()
                .setUploadId(uploadId)
                .setIndex(index)
                .setData(copyOf(email.substring(offset, Math.min(email.size(), offset + CHUNK_SIZE_BYTES))));
        return client.call(MailboxRequest.newBuilder()
                        .setAddress(address)
                        .setUploadChunk(chunk)
                        .build())
                .thenCompose(_ -> uploadChunksFrom(index + MAX_CHUNKS_IN_FLIGHT));
    }

    /** A request can outlive its caller's buffer in a send queue, so it holds its own bytes. */
    private static ByteString copyOf(ByteString bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }
}
