package org.mailrewind.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.filter.StepAllowance;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.replica.FilterScheduler.DeliveryKey;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FilterSchedulerTest {
    private static final MailboxCommand RESULT =
            MailboxCommand.newBuilder().setFilterVersion(7).build();

    private final FilterScheduler scheduler = new FilterScheduler(1);
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger unblockedCount = new AtomicInteger();

    @AfterEach
    void closeScheduler() {
        release.complete(null);
        scheduler.close();
    }

    @Test
    void retryGetsTheResultOfARunThatOutlastedItsRequest() {
        assertThatThrownBy(() -> startBlockedRun(1, "a", 0).join())
                .cause()
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.getFailure().getIsInProgress())
                                .isTrue());
        release.complete(null);

        assertThat(runWithRetries(1, "a")).isEqualTo(RESULT);
        assertThat(runWithRetries(1, "a"))
                .as("the result after the run has ended")
                .isEqualTo(RESULT);
        assertThat(unblockedCount).hasValue(0);
        assertThat(scheduler.findRun(createKey(1, "b"))).isNull();
        scheduler.removeResult(createKey(1, "a"));
        assertThat(scheduler.findRun(createKey(1, "a"))).isNull();
    }

    @Test
    void oneMailboxTakesOneThread() {
        for (int index = 0; index < 10; index++) {
            var _ = startBlockedRun(1, "email" + index, 0);
        }
        assertThat(runWithRetries(2, "a")).isEqualTo(RESULT);
        assertThat(startedCount).hasValueLessThan(2);
        assertThat(scheduler.listWarnings()).isEmpty();
        release.complete(null);
        assertThat(runWithRetries(1, "email9")).isEqualTo(RESULT);
        assertThat(unblockedCount).as("new runs: only that of mailbox 2").hasValue(1);
    }

    @Test
    void veryLongRunsLeaveTheFilterPoolAndAreReported() {
        for (int mailbox = 1; mailbox <= 4; mailbox++) {
            var _ = startBlockedRun(mailbox, "a", 400_000_000);
        }
        assertThat(runWithRetries(5, "a")).isEqualTo(RESULT);

        release.complete(null);
        assertThat(runWithRetries(1, "a")).isEqualTo(RESULT);
        assertThat(scheduler.listWarnings()).anyMatch(warning -> warning.contains("user1@example.org"));
    }

    @Test
    void largeEmailsLeaveTheFilterPoolToSmallOnes() {
        for (int mailbox = 1; mailbox <= 4; mailbox++) {
            MailboxRequest.Builder request = createRequest(mailbox, "a").toBuilder();
            request.getDeliverBuilder().getContentBuilder().setUploadId(1).setSizeBytes(3 << 20);
            var _ = scheduler.startRun(createKey(mailbox, "a"), request.build(), (_, _) -> {
                release.join();
                return RESULT;
            });
        }

        assertThat(runWithRetries(5, "a")).isEqualTo(RESULT);
    }

    @Test
    void busyScriptLosesItsAllowanceOnTheRequestPool() {
        MailboxId mailbox = new MailboxId(1);
        assertThatThrownBy(() -> {
                    while (!Thread.currentThread().isInterrupted()) {
                        StepAllowance steps = scheduler.createUserAllowance(mailbox, 0);
                        steps.accept(90_000);
                        scheduler.recordUserSteps(mailbox, steps);
                    }
                })
                .isInstanceOf(StepAllowance.ExceededException.class);
    }

    @Test
    void oneMailboxDoesNotEvictTheResultsOfOthers() {
        FilterResults results = new FilterResults(1 << 20);
        results.putResult(createKey(2, "a"), RESULT);
        for (int index = 0; index < 5000; index++) {
            results.putResult(createKey(1, "email" + index), RESULT);
        }

        assertThat(results.findResult(createKey(2, "a"))).isEqualTo(RESULT);
        assertThat(results.findResult(createKey(1, "email4999"))).isEqualTo(RESULT);
        assertThat(results.findResult(createKey(1, "email0"))).isNull();
    }

    private CompletableFuture<MailboxCommand> startBlockedRun(int mailbox, String fingerprint, long stepCount) {
        return scheduler.startRun(createKey(mailbox, fingerprint), createRequest(mailbox, fingerprint), (steps, _) -> {
            steps.accept(stepCount);
            startedCount.incrementAndGet();
            release.join();
            return RESULT;
        });
    }

    /** Repeats an attempt, whose own run would not block. */
    private MailboxCommand runWithRetries(int mailbox, String fingerprint) {
        DeliveryKey key = createKey(mailbox, fingerprint);
        while (true) {
            try {
                return Objects.requireNonNullElseGet(
                                scheduler.findRun(key),
                                () -> scheduler.startRun(key, createRequest(mailbox, fingerprint), (_, _) -> {
                                    unblockedCount.incrementAndGet();
                                    return RESULT;
                                }))
                        .join();
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(RefusedException.class);
            }
        }
    }

    /** The stable fingerprint omits fields that a script can test, such as Envelope-to. */
    @Test
    void repeatWithOtherBytesHasAnotherKey() {
        MailboxRequest.Builder request = createRequest(1, "first").toBuilder();
        request.getDeliverBuilder().getIdentityBuilder().setStableFingerprint(ByteString.copyFromUtf8("stable"));
        DeliveryKey firstKey = DeliveryKey.create(new MailboxId(1), request.build(), FeatureLevel.LATEST);
        request.getDeliverBuilder().setFingerprint(ByteString.copyFromUtf8("second"));

        assertThat(DeliveryKey.create(new MailboxId(1), request.build(), FeatureLevel.LATEST))
                .isNotEqualTo(firstKey);
    }

    @Test
    void requestWithoutAFingerprintFindsItsOwnRun() {
        MailboxRequest.Builder request = createRequest(1, "").toBuilder();
        request.getRequestIdBuilder().setClient(1).setSequence(1);
        DeliveryKey key = DeliveryKey.create(new MailboxId(1), request.build(), FeatureLevel.LATEST);

        assertThat(DeliveryKey.create(new MailboxId(1), request.build(), FeatureLevel.LATEST))
                .isEqualTo(key);
        request.getRequestIdBuilder().setSequence(2);
        assertThat(DeliveryKey.create(new MailboxId(1), request.build(), FeatureLevel.LATEST))
                .isNotEqualTo(key);
    }

    private static DeliveryKey createKey(int mailbox, String fingerprint) {
        return DeliveryKey.create(new MailboxId(mailbox), createRequest(mailbox, fingerprint), FeatureLevel.LATEST);
    }

    private static MailboxRequest createRequest(int mailbox, String fingerprint) {
        return MailboxRequest.newBuilder()
                .setAddress("user" + mailbox + "@example.org")
                .setDeliver(DeliverEmail.newBuilder().setFingerprint(ByteString.copyFromUtf8(fingerprint)))
                .build();
    }
}
