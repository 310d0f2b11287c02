package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Resource;

/**
 * Downloads emails of one folder. Small ones share a request, and requests run concurrently, so that the writes of their
 * consumers share the file system's commits. One thread uses an instance.
 */
final class EmailDownloader implements AutoCloseable {
    private static final int MIN_BATCH_EMAIL_COUNT = 16;
    private static final int MAX_BATCH_EMAIL_COUNT = 128;
    private static final long MAX_BATCH_BYTES = 512 << 10;
    private static final int MAX_RUNNING_BATCH_COUNT = 32;
    private static final long MAX_RUNNING_BYTES = 32 << 20;

    /** Called on another thread. */
    interface EmailConsumer {
        void accept(byte[] email) throws IOException;
    }

    private record Download(long uid, String emailId, EmailConsumer consumer) {}

    private final AdminClient client;
    private final String address;
    private final String folder;
    private final int emailsPerBatch;
    // A synchronous file write would hold the carrier of a virtual thread.
    private final ExecutorService executor = Executors.newFixedThreadPool(MAX_RUNNING_BATCH_COUNT);
    /** Each result is the size of a batch in bytes. */
    private final CompletionService<Long> completions = new ExecutorCompletionService<>(executor);

    private final List<Download> batch = new ArrayList<>();
    private long batchBytes;
    private int runningBatchCount;
    private long runningBytes;

    EmailDownloader(AdminClient client, String address, String folder, long expectedEmailCount) {
        this.emailsPerBatch =
                Math.clamp(expectedEmailCount / MAX_RUNNING_BATCH_COUNT, MIN_BATCH_EMAIL_COUNT, MAX_BATCH_EMAIL_COUNT);
        this.client = client;
        this.address = address;
        this.folder = folder;
    }

    /** Queues a download. It may wait for earlier ones, and throws their failure. */
    void add(long uid, String emailId, long sizeBytes, EmailConsumer consumer)
            throws IOException, InterruptedException {
        if (batch.size() == emailsPerBatch || batchBytes + sizeBytes > MAX_BATCH_BYTES) {
            startBatch();
        }
        batch.add(new Download(uid, emailId, consumer));
        batchBytes += sizeBytes;
    }

    /** Returns once every consumer has. */
    void finishDownloads() throws IOException, InterruptedException {
        startBatch();
        while (runningBatchCount > 0) {
            awaitAnyBatch();
        }
    }

    private void startBatch() throws IOException, InterruptedException {
        if (batch.isEmpty()) {
            return;
        }
        while (runningBatchCount == MAX_RUNNING_BATCH_COUNT || runningBytes >= MAX_RUNNING_BYTES) {
            awaitAnyBatch();
        }
        List<Download> downloads = List.copyOf(batch);
        long sizeBytes = batchBytes;
        completions.submit(() -> {
            downloadBatch(downloads);
            return sizeBytes;
        });
        runningBatchCount++;
        runningBytes += batchBytes;
        batch.clear();
        batchBytes = 0;
    }

    private void awaitAnyBatch() throws IOException, InterruptedException {
        runningBytes -= AdminClient.awaitResult(completions.take());
        runningBatchCount--;
    }

    private void downloadBatch(List<Download> downloads) throws IOException, InterruptedException {
        Map<String, byte[]> emailsById = new HashMap<>();
        if (downloads.size() > 1) {
            String uids = downloads.stream()
                    .map(download -> Long.toString(download.uid()))
                    .collect(Collectors.joining(","));
            Resource resource = Resource.of("mailboxes", address, "emails")
                    .with("folder", folder)
                    .with("uids", uids);
            for (JsonNode email : client.get(resource).path("emails")) {
                emailsById.put(
                        email.path("email_id").asText(), email.path("content").binaryValue());
            }
        }
        for (Download download : downloads) {
            // A message that has left the folder since it was listed is still readable by its email id.
            byte[] email = emailsById.get(download.emailId());
            download.consumer()
                    .accept(
                            email != null
                                    ? email
                                    : client.download(Resource.of("mailboxes", address, "emails", download.emailId())));
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }
}
