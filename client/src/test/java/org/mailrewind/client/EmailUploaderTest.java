package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.UploadChunk;

class EmailUploaderTest {
    private static final int PREFIX_SIZE_BYTES = 10;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void slowUploadIsRefusedOnlyDuringAnUndo(boolean isUndoActive) {
        AtomicLong nowNanos = new AtomicLong();
        MailboxClient slowClient = _ -> {
            nowNanos.addAndGet(UploadDeadline.TIMEOUT.toNanos() / 2);
            return CompletableFuture.completedFuture(MailboxResponse.getDefaultInstance());
        };

        CompletableFuture<EmailContent> upload = EmailUploader.upload(
                new UploadDeadline(slowClient, () -> isUndoActive, nowNanos::get),
                "a@example.org",
                ByteBuffer.allocate(10 * EmailUploader.CHUNK_SIZE_BYTES));

        if (isUndoActive) {
            assertThat(upload.exceptionNow()).isInstanceOf(UnavailableException.class);
            assertThat(nowNanos.get()).isLessThanOrEqualTo(UploadDeadline.TIMEOUT.toNanos());
        } else {
            assertThat(upload).isCompleted();
        }
    }

    @Test
    void uploadOfAnAcceptedEmailIsNotReused() {
        MailboxClient shard = _ -> CompletableFuture.completedFuture(MailboxResponse.getDefaultInstance());
        List<Long> uploadIds = new ArrayList<>();
        for (int attempt = 0; attempt < 2; attempt++) {
            MailboxClient client = new UploadDeadline(shard, () -> true, () -> 0);
            EmailContent content = EmailUploader.uploadShared(
                            client, "resent@example.org", ByteBuffer.allocate(300_000))
                    .join();
            client.call(MailboxRequest.newBuilder()
                            .setDeliver(DeliverEmail.newBuilder().setContent(content))
                            .build())
                    .join();
            uploadIds.add(content.getUploadId());
        }
        assertThat(uploadIds).doesNotHaveDuplicates();
    }

    @Test
    void retriesDuringAnUndoContinueTheUploadOfTheSameBytes() {
        AtomicLong nowNanos = new AtomicLong();
        List<UploadChunk> chunks = new ArrayList<>();
        MailboxClient slowClient = request -> {
            nowNanos.addAndGet(Duration.ofMillis(500).toNanos());
            chunks.add(request.getUploadChunk());
            return CompletableFuture.completedFuture(MailboxResponse.getDefaultInstance());
        };
        Function<byte[], CompletableFuture<EmailContent>> attemptUpload = email -> EmailUploader.upload(
                new UploadDeadline(slowClient, () -> true, nowNanos::get),
                "retried@example.org",
                ByteBuffer.wrap(email));
        byte[] email = new byte[10 * EmailUploader.CHUNK_SIZE_BYTES];
        byte[] otherEmail = email.clone();
        otherEmail[otherEmail.length - 1]++;
        assertThat(attemptUpload.apply(otherEmail)).isCompletedExceptionally();
        chunks.clear();

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(attemptUpload.apply(email)).isCompletedExceptionally();
        }
        long uploadId = attemptUpload.apply(email).join().getUploadId();

        assertThat(chunks).allMatch(chunk -> chunk.getUploadId() == uploadId);
        assertThat(chunks).map(UploadChunk::getIndex).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @ParameterizedTest
    @CsvSource({"900, ''", "400, PT1.2S"})
    void storingCommandGetsTheRemainingTimeOrIsRefused(long chunkMs, String expectedTimeout) {
        AtomicLong nowNanos = new AtomicLong();
        StringBuilder storeTimeout = new StringBuilder();
        MailboxClient slowClient = new MailboxClient() {
            @Override
            public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
                throw new AssertionError("a call has no deadline");
            }

            @Override
            public CompletableFuture<MailboxResponse> callWithin(MailboxRequest request, Duration timeout) {
                nowNanos.addAndGet(Duration.ofMillis(chunkMs).toNanos());
                storeTimeout.append(request.hasDeliver() ? timeout : "");
                return CompletableFuture.completedFuture(MailboxResponse.getDefaultInstance());
            }
        };
        MailboxClient client = new UploadDeadline(slowClient, () -> true, nowNanos::get);
        EmailContent content = EmailUploader.upload(client, chunkMs + "@example.org", ByteBuffer.allocate(300_000))
                .join();

        CompletableFuture<MailboxResponse> stored = client.call(MailboxRequest.newBuilder()
                .setDeliver(DeliverEmail.newBuilder().setContent(content))
                .build());

        assertThat(storeTimeout).hasToString(expectedTimeout);
        assertThat(stored.isCompletedExceptionally()).isEqualTo(expectedTimeout.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {10, EmailUploader.CHUNK_SIZE_BYTES, EmailUploader.CHUNK_SIZE_BYTES + 1, 3_000_000})
    void transfersASpooledEmailIntact(int sizeBytes, @TempDir Path directory) {
        byte[] email = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(email);
        Map<Integer, ByteString> chunks = new TreeMap<>();
        MailboxClient client = request -> {
            chunks.put(
                    request.getUploadChunk().getIndex(),
                    request.getUploadChunk().getData());
            return CompletableFuture.completedFuture(MailboxResponse.getDefaultInstance());
        };

        EmailContent content;
        try (EmailSpool spool = new EmailSpool(directory, this)) {
            for (int offset = PREFIX_SIZE_BYTES; offset < sizeBytes; offset += 5000) {
                spool.append(ByteBuffer.wrap(email, offset, Math.min(5000, sizeBytes - offset)));
            }
            ByteBuffer prefix = ByteBuffer.wrap(email, 0, PREFIX_SIZE_BYTES);
            content = EmailUploader.upload(client, "a@example.org", prefix, spool.getBytes())
                    .join();
        }

        assertThat(content.hasData()).isEqualTo(sizeBytes <= EmailUploader.CHUNK_SIZE_BYTES);
        assertThat(content.getSizeBytes()).isEqualTo(sizeBytes);
        assertThat(content.getData()
                        .concat(ByteString.copyFrom(chunks.values()))
                        .toByteArray())
                .isEqualTo(email);
        assertThat(directory).isEmptyDirectory();
    }
}
