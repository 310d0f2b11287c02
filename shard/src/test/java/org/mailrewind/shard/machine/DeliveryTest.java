package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.append;
import static org.mailrewind.shard.machine.Requests.copy;
import static org.mailrewind.shard.machine.Requests.createEmail;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.INBOX;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RecipientDeferrals;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.store.DuplicateRecord;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.kv.Family;

class DeliveryTest extends ShardFixture {

    @Test
    void retriedRequestAppliesOnceEvenAfterARestart() throws IOException {
        MailboxRequest.Builder request = append("INBOX", "a").setRequestId(createId(1, 1));
        MailboxResponse first = shard.write(request);
        shard.restart();

        assertThat(shard.write(request)).isEqualTo(first);
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }

    @Test
    void requestThatTheClientAbandonedNeverApplies() {
        shard.write(append("INBOX", "b").setRequestId(createId(2, 2)));

        assertThat(shard.tryWrite(append("INBOX", "a").setRequestId(createId(1, 1)))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }

    @Test
    void retryOfARefusedRequestIsRefusedAgain() {
        MailboxRequest.Builder request = append("Work", "a").setRequestId(createId(1, 1));
        MailboxResponse refusal = shard.tryWrite(request);
        shard.write(createFolder("Work"));

        assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_NO_SUCH_DESTINATION);
        assertThat(shard.tryWrite(request)).isEqualTo(refusal);
    }

    @Test
    void repeatedDeliveryIsLoggedButNotStored() {
        long emailId = shard.write(deliver("a"), "INBOX").getDelivered().getEmailId();
        MailboxResponse repeat = shard.write(deliver("a"), "Junk");

        assertThat(repeat.getDelivered().getDuplicate()).isTrue();
        assertThat(repeat.getDelivered().getEmailId()).isEqualTo(emailId);
        assertThat(shard.readMailbox(StoredMailbox::getMessageCount)).isEqualTo(1);
        assertThat(shard.listHistory()).hasSize(2);
    }

    @Test
    void repeatOfDiscardedMailIsFiledUnderTheFirstId() {
        long emailId = shard.write(deliver("a")).getDelivered().getEmailId();

        assertThat(shard.write(deliver("a"), "INBOX").getDelivered().getDuplicate())
                .isFalse();
        assertThat(shard.write(deliver("a"), "INBOX").getDelivered().getDuplicate())
                .isTrue();
        assertThat(shard.listMessages("INBOX")).extracting(Message::emailId).containsExactly(new EmailId(emailId));
    }

    @Test
    void supersededVerdictConsumesNeitherTheRequestIdNorTheFingerprint() {
        shard.control(ControlRequest.newBuilder()
                .setActivateFilter(FilterScript.newBuilder().setVersion(3)));
        Command.Builder command = TestShard.prepare(deliver("a").setRequestId(createId(1, 1)), "INBOX");
        assertThat(shard.apply(command)).isEqualTo(Retry.FILTER_SUPERSEDED);

        command.getMailboxBuilder().setFilterVersion(3);
        assertThat(((MailboxResponse) shard.apply(command)).getDelivered().getDuplicate())
                .isFalse();
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }

    @Test
    void verdictCannotSetTheNoticeKeyword() {
        Command.Builder command = TestShard.prepare(deliver("a"), "INBOX");
        command.getMailboxBuilder()
                .getVerdictBuilder()
                .getTargetsBuilder(0)
                .setFlags(Flags.parse(List.of("$undonotice", "$Ok")));
        shard.apply(command);

        assertThat(shard.listMessages("INBOX").getFirst().flags().getKeywordsList())
                .containsExactly("$Ok");
    }

    @Test
    void quotaRefusesEveryWriteThatWouldExceedIt() {
        int sizeBytes = createEmail("a").getData().size();
        shard.control(ControlRequest.newBuilder()
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress(Requests.ADDRESS).setQuotaBytes(2L * sizeBytes)));
        shard.write(append("INBOX", "a"));
        MailboxResponse twoMessages = shard.tryWrite(deliver("b"), "INBOX", "Junk");
        shard.write(deliver("b"), "INBOX");

        assertThat(List.of(
                        twoMessages,
                        shard.tryWrite(deliver("c"), "INBOX"),
                        shard.tryWrite(append("INBOX", "c")),
                        shard.tryWrite(copy(select(INBOX, UidSet.of(1)), "Sent"))))
                .extracting(response -> response.getFailure().getCode())
                .containsOnly(FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertThat(shard.write(deliver("b"), "INBOX").getDelivered().getDuplicate())
                .isTrue();
        shard.write(deliver("discarded"));
        assertThat(shard.readMailbox(StoredMailbox::getUsedBytes)).isEqualTo(2L * sizeBytes);
    }

    @Test
    void fullMailboxAcceptsTheRecipientOfAPossibleRepeat() {
        int sizeBytes = createEmail("a").getData().size();
        ControlRequest.Builder update = ControlRequest.newBuilder();
        update.getUpdateAccountBuilder().setAddress(Requests.ADDRESS).setQuotaBytes(sizeBytes);
        shard.control(update);
        shard.write(deliver("a"), "INBOX");
        for (int index = 0; index < 30; index++) {
            shard.write(createFolder("later" + index));
        }

        checkRecipient("bob@example.net", sizeBytes - 10);
        checkRecipient("bob@example.net", 0);
        MailboxRequest lookup = Requests.start()
                .setCheckRecipient(CheckRecipient.newBuilder().setSizeBytes(1).setSender("bob@example.net"))
                .build();
        assertThatThrownBy(() -> shard.readMailbox(
                        mailbox -> MailboxQueries.answer(mailbox.getShard(), mailbox.getId(), lookup)))
                .as("a check without a transaction")
                .hasMessageContaining("quota");
        assertRecipientRefused("carol@example.net", sizeBytes);
        assertRecipientRefused("bob@example.net", sizeBytes + 5000);

        update.getUpdateAccountBuilder().setQuotaBytes(1);
        shard.control(update);
        checkRecipient("bob@example.net", sizeBytes);
        assertRecipientRefused("carol@example.net", sizeBytes);

        shard.timeMs += DuplicateRecord.DEFAULT_WINDOW_MS - 3_600_000;
        update.getUpdateAccountBuilder().setQuotaBytes(sizeBytes);
        shard.control(update);
        checkRecipient("bob@example.net", sizeBytes);

        shard.timeMs += 3_600_001;
        shard.control(update);
        assertRecipientRefused("bob@example.net", sizeBytes);
    }

    @Test
    void fullMailboxAcceptsTheRecipientOfARepeatAfterManyVerbs() {
        int sizeBytes = createEmail("a").getData().size();
        ControlRequest.Builder update = ControlRequest.newBuilder();
        update.getUpdateAccountBuilder().setAddress(Requests.ADDRESS).setQuotaBytes(sizeBytes);
        shard.control(update);
        shard.write(deliver("a"), "INBOX");
        for (int index = 0; index < 5001; index++) {
            shard.write(createFolder("later"));
            shard.write(Requests.deleteFolder("later"));
        }

        checkRecipient("bob@example.net", sizeBytes);
    }

    @Test
    void fullMailboxAcceptsTheRecipientOfAScannedRepeatAfterItsHistoryHasExpired() {
        MailboxRequest.Builder request = deliver("a");
        request.getDeliverBuilder().setScanRecord(ByteString.copyFrom(new byte[30_000]));
        shard.write(request, "INBOX");
        shard.control(ControlRequest.newBuilder()
                .setUpdateAccount(UpdateAccount.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setQuotaBytes(createEmail("a").getData().size())));

        expireHistoryAfter(Duration.ofDays(1));

        assertThat(shard.listHistory()).isEmpty();
        checkRecipient("bob@example.net", 41_000);
        assertRecipientRefused("bob@example.net", 100);
        int rowCount = shard.dumpRows(Family.STATE).size();
        expireHistoryAfter(Duration.ofDays(7));
        assertThat(shard.dumpRows(Family.STATE))
                .as("without the duplicate record and the recent delivery")
                .hasSize(rowCount - 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 30})
    void duplicateWindowEndsAtItsConfiguredAge(int windowDays) {
        shard.apply(Command.newBuilder()
                .setDuplicateWindowMs(Duration.ofDays(windowDays).toMillis()));
        shard.write(deliver("a"), "INBOX");

        expireHistoryAfter(Duration.ofDays(windowDays).minusHours(1));
        assertThat(shard.write(deliver("a"), "INBOX").getDelivered().getDuplicate())
                .isTrue();
        expireHistoryAfter(Duration.ofHours(2));
        assertThat(shard.write(deliver("a"), "INBOX").getDelivered().getDuplicate())
                .isFalse();
    }

    private void expireHistoryAfter(Duration delay) {
        shard.timeMs += delay.toMillis();
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(AdvanceHorizon.newBuilder()
                        .setElapsedMs(2 * delay.toMillis())
                        .setWindowMs(1000)));
        for (RetentionSweep sweep = new RetentionSweep(1000); !sweep.isDone(); ) {
            shard.apply(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder()
                            .setWindowMs(1000)
                            .addAllCandidates(shard.read(sweep::findCandidates))));
        }
    }

    private void assertRecipientRefused(String sender, long declaredSizeBytes) {
        assertThatThrownBy(() -> checkRecipient(sender, declaredSizeBytes))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("quota");
    }

    private void checkRecipient(String sender, long declaredSizeBytes) {
        MailboxRequest request = Requests.start()
                .setCheckRecipient(CheckRecipient.newBuilder()
                        .setSizeBytes(Math.max(1, declaredSizeBytes))
                        .setSender(sender)
                        .setDeferralKey(RecipientDeferrals.computeKey(sender, declaredSizeBytes, "alias@example.org")))
                .build();
        shard.readMailbox(mailbox -> MailboxQueries.answer(mailbox.getShard(), mailbox.getId(), request));
    }

    @Test
    void appendNamesItsSourceOnlyIfExactlyOneMessageHasTheMessageId() {
        shard.write(deliver("a"), "Junk");
        shard.write(Requests.fetch(TestShard.JUNK, UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        shard.write(append("INBOX", "a"));
        shard.write(append("Sent", "a"));

        assertThat(shard.listHistory())
                .filteredOn(record -> !record.getVerb().hasFetch())
                .extracting(record -> record.getVerb().getMessagesCount())
                .containsExactly(0, 1, 0);
    }

    @Test
    void importKeepsUidsAndCanResume() {
        MailboxRequest.Builder folder = createFolder("INBOX");
        folder.getCreateFolderBuilder().setImportUidValidity(77);
        shard.write(folder);
        MailboxRequest.Builder request = append("INBOX", "a");
        request.getAppendBuilder()
                .getImportOptionsBuilder()
                .setUid(5000)
                .setFingerprint(ByteString.copyFromUtf8("file"));

        assertThat(shard.write(request).getPlaced().getUidsList()).containsExactly(5000);
        assertThat(shard.write(request).getPlaced().getUidValidity()).isEqualTo(77);
        assertThat(shard.listMessages("INBOX")).hasSize(1);
    }

    private static RequestId createId(long sequence, long completedBelow) {
        return RequestId.newBuilder()
                .setClient(-7)
                .setSequence(sequence)
                .setCompletedBelow(completedBelow)
                .build();
    }
}
