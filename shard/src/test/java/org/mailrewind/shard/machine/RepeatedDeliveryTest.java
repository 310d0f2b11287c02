package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.TrackedIdTable;

class RepeatedDeliveryTest extends ShardFixture {
    @Test
    void onlyOneOfTwoOpenAnonymousTransactionsClaimsTheEmail() {
        MailboxRequest.Builder request = createAnonymousRequest();
        long emailId = deliver(request).getEmailId();
        shard.timeMs += Duration.ofMinutes(1).toMillis();
        assertThat(deliver(request).getEmailId()).isEqualTo(emailId);

        assertThat(complete(request, emailId).getDuplicate()).isFalse();
        assertThat(complete(request, emailId).getDuplicate()).isTrue();
        assertThat(deliver(request).getDuplicate()).isFalse();
        assertThat(complete(request, emailId).getDuplicate()).isTrue();
    }

    @Test
    void verbRecordsNoIdThatTheMailboxsLimitOmits() {
        // Each element counts as a row of 32 bytes.
        shard.execute(transaction -> new TrackedIdTable(
                        Objects.requireNonNull(transaction.getReader().findMailbox(TestShard.MAILBOX)))
                .putIds(
                        new AbstractCollection<>() {
                            @Override
                            public Iterator<Long> iterator() {
                                return Collections.emptyIterator();
                            }

                            @Override
                            public int size() {
                                return (int) (FilterUsage.MAX_BYTES / 32);
                            }
                        },
                        Long.MAX_VALUE,
                        shard.timeMs));
        Command.Builder command = TestShard.prepare(Requests.deliver("a"), "INBOX");
        command.getMailboxBuilder()
                .addTrackedIdHashes(7)
                .getUserFilterBuilder()
                .setReadsMailbox(true)
                .addTrackedIdHashes(7);
        shard.apply(command);

        UserFilterRun run = shard.listHistory().getLast().getVerb().getDeliver().getUserFilter();
        assertThat(run.getTrackedIdHashesList()).isEmpty();
        assertThat(run.getIsTrackingDisabled()).isTrue();
    }

    @Test
    void anonymousRetryNeedsNoAdvanceOfTheClock() {
        deliver(createAnonymousRequest());
        assertThat(deliver(createAnonymousRequest()).getDuplicate()).isTrue();
    }

    @Test
    void repeatsDoNotRenewTheWindow() {
        List<Integer> storedDays = new ArrayList<>();
        for (int day = 0; day < 15; day++) {
            if (!deliver(createRequest()).getDuplicate()) {
                storedDays.add(day);
            }
            shard.timeMs += Duration.ofDays(1).toMillis();
        }
        assertThat(storedDays).containsExactly(0, 7, 14);
    }

    @Test
    void completedTransactionSuppressesRepeatsForOneHour() {
        List<Integer> storedMinutes = new ArrayList<>();
        for (int minute = 0; minute <= 120; minute += 20) {
            Delivered delivered = deliver(createRequest("+a"));
            complete(createRequest("+a"), delivered.getEmailId());
            if (!delivered.getDuplicate()) {
                storedMinutes.add(minute);
            }
            shard.timeMs += Duration.ofMinutes(20).toMillis();
        }
        assertThat(storedMinutes).containsExactly(0, 60, 120);
    }

    @Test
    void retryMayNameSomeTagsAndAnotherTagIsANewEmail() {
        deliver(createRequest("+a", "+b"));
        assertThat(deliver(createRequest("+b")).getDuplicate()).isTrue();
        assertThat(deliver(createRequest("+c")).getDuplicate()).isFalse();
        assertThat(deliver(createRequest()).getDuplicate()).isFalse();
        assertThat(deliver(createRequest("+d")).getDuplicate()).isFalse();
        assertThat(deliver(createRequest("+a")).getDuplicate()).isTrue();
    }

    @Test
    void retryWithOtherPerAttemptFieldsIsARepeat() {
        assertThat(deliver(createAttempt("first")).getDuplicate()).isFalse();
        assertThat(deliver(createAttempt("second")).getDuplicate()).isTrue();
    }

    @Test
    void recordsOfTheFirstLevelMatchEveryTagUntilTheyExpire() throws IOException {
        startShardAt(FeatureLevel.RELEASE_0_1);
        long anonymousId = deliver(createAnonymousRequest()).getEmailId();
        assertThat(shard.apply(TestShard.prepare(createAnonymousRequest(), "INBOX")))
                .isEqualTo(Retry.DELIVERY_IN_PROGRESS);
        deliver(createAttempt("first"));

        shard.featureLevel = FeatureLevel.RELEASE_0_2;
        assertThat(deliver(createAttempt("first")).getDuplicate()).isTrue();
        assertThat(complete(createAnonymousRequest(), anonymousId).getDuplicate())
                .isFalse();
        assertThat(deliver(createAnonymousRequest()).getDuplicate()).isFalse();
        shard.timeMs += Duration.ofDays(7).toMillis();
        assertThat(deliver(createAttempt("first")).getDuplicate()).isFalse();
    }

    @Test
    void verdictThatReadAMissingFolderDoesNotApplyOnceItExists() {
        Command.Builder command = TestShard.prepare(createRequest(), "Archive");
        command.getMailboxBuilder().addFolderTestsBuilder().setName("Work").setExists(false);
        shard.write(Requests.createFolder("Work"));

        assertThat(shard.apply(command)).isEqualTo(Retry.MAILBOX_CHANGED);
        assertThat(shard.listMessages("Archive")).isEmpty();
    }

    private Delivered deliver(MailboxRequest.Builder request) {
        return shard.write(request, "INBOX").getDelivered();
    }

    private Delivered complete(MailboxRequest.Builder request, long emailId) {
        DeliverEmail deliver = request.getDeliver();
        CompleteDelivery.Builder completion =
                CompleteDelivery.newBuilder().setEmailId(emailId).setIdentity(deliver.getIdentity());
        if (deliver.getAnonymous()) {
            completion.setFingerprint(deliver.getFingerprint());
        } else {
            completion.setIdentifiedFingerprint(deliver.getFingerprint());
        }
        return shard.write(Requests.start().setCompleteDelivery(completion)).getDelivered();
    }

    private static MailboxRequest.Builder createRequest(String... tags) {
        MailboxRequest.Builder request = Requests.deliver("a");
        request.getDeliverBuilder().getIdentityBuilder().addAllTags(List.of(tags));
        return request;
    }

    private static MailboxRequest.Builder createAnonymousRequest() {
        MailboxRequest.Builder request = createRequest();
        request.getDeliverBuilder().setAnonymous(true);
        return request;
    }

    private static MailboxRequest.Builder createAttempt(String exactFingerprint) {
        MailboxRequest.Builder request = createRequest("+tag");
        request.getDeliverBuilder()
                .setFingerprint(ByteString.copyFromUtf8(exactFingerprint))
                .getIdentityBuilder()
                .setStableFingerprint(ByteString.copyFromUtf8("stable"));
        return request;
    }
}
