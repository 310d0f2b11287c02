package org.mailrewind.smtp;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RecipientDeferrals;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxRequest.OperationCase;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.FeatureLevel;

/**
 * Records requests. Every address at example.com without a tag is a mailbox, as is c++@example.com; sales@example.org
 * is an alias of bob@example.com.
 */
final class FakeMailboxClient implements MailboxClient {
    private record Interception(Predicate<MailboxRequest> applies, CompletableFuture<MailboxResponse> response) {}

    private final List<MailboxRequest> requests = new CopyOnWriteArrayList<>();
    private final List<Interception> interceptions = new CopyOnWriteArrayList<>();
    private final Map<Long, SortedMap<Integer, ByteString>> uploads = new ConcurrentHashMap<>();
    private final RecipientDeferrals deferrals = new RecipientDeferrals();

    volatile int shardCount = 1;
    volatile boolean isUndoActive;
    volatile FeatureLevel featureLevel = FeatureLevel.LATEST;

    /** Answers the matching requests with the returned future, which the test completes. */
    CompletableFuture<MailboxResponse> intercept(OperationCase operation, String localPart) {
        CompletableFuture<MailboxResponse> response = new CompletableFuture<>();
        interceptions.add(new Interception(
                request -> request.getOperationCase() == operation
                        && request.getAddress().startsWith(localPart + "@"),
                response));
        return response;
    }

    List<MailboxRequest> listRequests(OperationCase operation) {
        return requests.stream()
                .filter(request -> request.getOperationCase() == operation)
                .toList();
    }

    List<String> listDeliveredEmails() {
        return listRequests(OperationCase.DELIVER).stream()
                .map(request -> readContent(request.getDeliver().getContent()).toStringUtf8())
                .toList();
    }

    private ByteString readContent(EmailContent content) {
        return content.hasData()
                ? content.getData()
                : content.getPrefix()
                        .concat(ByteString.copyFrom(
                                uploads.get(content.getUploadId()).values()));
    }

    void awaitRequestCount(OperationCase operation, int count) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (listRequests(operation).size() < count && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(5);
        }
        assertThat(listRequests(operation)).hasSize(count);
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public boolean isUndoActive() {
        return isUndoActive;
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    @Override
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        requests.add(request);
        for (Interception interception : interceptions) {
            if (interception.applies().test(request)) {
                return interception.response().copy();
            }
        }
        MailboxResponse.Builder response = MailboxResponse.newBuilder();
        switch (request.getOperationCase()) {
            case CHECK_RECIPIENT -> {
                try {
                    deferrals.applyCheck(request.getCheckRecipient());
                } catch (RefusedException e) {
                    return CompletableFuture.failedFuture(e);
                }
                String mailbox = request.getAddress().replace("sales@example.org", "bob@example.com");
                if (!mailbox.matches("([^+]+|c\\+\\+)@example\\.com")) {
                    return CompletableFuture.failedFuture(
                            new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "no such mailbox"));
                }
                response.getAccountBuilder().setAddress(mailbox);
            }
            case UPLOAD_CHUNK ->
                uploads.computeIfAbsent(request.getUploadChunk().getUploadId(), _ -> new ConcurrentSkipListMap<>())
                        .put(
                                request.getUploadChunk().getIndex(),
                                request.getUploadChunk().getData());
            case DELIVER -> response.getDeliveredBuilder().setEmailId(requests.size());
            default -> {}
        }
        return completedFuture(response.build());
    }
}
