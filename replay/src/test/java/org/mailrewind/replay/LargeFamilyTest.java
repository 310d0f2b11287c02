package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.Guard;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.rules.LiveVerbs;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** Replay guards a family even while it exceeds {@link Guard#MAX_MESSAGE_COUNT}. */
class LargeFamilyTest extends ReplayScenario {
    @ParameterizedTest
    @ValueSource(ints = {Guard.MAX_MESSAGE_COUNT, Guard.MAX_MESSAGE_COUNT + 1})
    void restoresMisfiledEmailAfterJunkIsEmptied(int messageCount) {
        mailbox.deliver("Junk");
        for (int count = 1; count < messageCount; count *= 2) {
            mailbox.log(TestVerbs.copyTo("Junk"), listJunkIds(messageCount - count));
        }
        MessageId[] ids = listJunkIds(messageCount);
        mailbox.log(TestVerbs.addFlags("\\Deleted"), ids);
        mailbox.log(TestVerbs.expunge(), ids);

        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
        assertRecords(mailbox.verify(0));
    }

    @Test
    void replayedFlagWriteTouchesOnlyItsMessage() {
        MessageId id = deliverWithCopies();
        MailboxReplay replay = mailbox.replay(mailbox.createFilterRepair(0, "INBOX"));
        assertThat(replay.takeTouchedIds()).isNull();

        mailbox.log(TestVerbs.addFlags("label"), id);
        mailbox.catchUp(replay);

        assertThat(replay.takeTouchedIds()).containsExactly(id.value());
        assertThat(replay.computeDiff(mailbox)).isEqualTo(mailbox.computeDiff(mailbox.createFilterRepair(0, "INBOX")));
    }

    /** Each visit of the family allocates an array of its messages. */
    @Test
    void cancelledFlagWriteDoesNotVisitItsFamily() {
        int messageCount = 16_384;
        int writeCount = 200;
        mailbox.deliver("Junk");
        for (int count = 1; count < messageCount; count *= 2) {
            mailbox.log(TestVerbs.copyTo("Junk"), listJunkIds(count));
        }
        MessageId[] ids = listJunkIds(writeCount);
        HistoryRecord move = mailbox.log(TestVerbs.moveTo("Sent"), ids[0]);
        Repair repair = new Repair(
                1,
                0,
                Repair.OPEN,
                null,
                Set.of(),
                ClientNetworks.parse(List.of(ClientAddresses.format(move.getClientAddress()))),
                new PositionRange(move.getPosition() - 1, Repair.OPEN),
                Set.of());
        MailboxReplay replay = mailbox.replay(repair);
        for (MessageId id : ids) {
            mailbox.log(TestVerbs.addFlags("label"), id);
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        mailbox.catchUp(replay);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((long) writeCount * messageCount * Integer.BYTES);
        assertThat(replay.computeDiff(mailbox).getChangesCount()).isEqualTo(writeCount);
    }

    /** The family is large enough to be counted in groups. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayedMoveOrDeletionTouchesOnlyItsMessage(boolean deletes) {
        mailbox.deliver("Junk");
        for (int count = 1; count < 64; count *= 2) {
            mailbox.log(TestVerbs.copyTo("Junk"), listJunkIds(count));
        }
        MessageId id = listJunkIds(64)[40];
        MailboxReplay replay = mailbox.replay(mailbox.createFilterRepair(0, "INBOX"));
        assertThat(replay.takeTouchedIds()).isNull();

        mailbox.log(deletes ? TestVerbs.addFlags("\\Deleted") : TestVerbs.moveTo("Sent"), id);
        mailbox.log(deletes ? TestVerbs.expunge() : TestVerbs.moveTo("Archive"), id);
        mailbox.catchUp(replay);

        assertThat(replay.takeTouchedIds()).containsExactly(id.value());
        assertThat(replay.computeDiff(mailbox)).isEqualTo(mailbox.computeDiff(mailbox.createFilterRepair(0, "INBOX")));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void liveWriteLoadsNoGuardedFamilyThatKeepsOtherMessages(boolean moves, boolean isForwarded) {
        MessageId id = deliverWithCopies();
        repairFilter("INBOX");
        Guard guard = mailbox.state.getMessage(id).guard();
        assertThat(guard.familyId()).isPositive();
        Set<String> methodNames = new HashSet<>();
        MailboxState observed = (MailboxState) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MailboxState.class}, (_, method, arguments) -> {
                    methodNames.add(method.getName());
                    return method.invoke(mailbox.state, arguments);
                });

        LiveVerbs.apply(
                observed,
                HistoryRecord.newBuilder()
                        .setPosition(100)
                        .setVerb((moves ? TestVerbs.moveTo("Trash") : TestVerbs.addFlags("label"))
                                .addMessages(mailbox.nameMessage(id).toBuilder().setForwarded(isForwarded))));

        assertThat(methodNames).contains("putMessage").doesNotContain("listFamily");
        assertThat(mailbox.state.getMessage(id).guard()).isEqualTo(guard);
    }

    private MessageId deliverWithCopies() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(TestVerbs.copyTo("Archive"), id);
        mailbox.log(TestVerbs.copyTo("Sent"), id);
        return id;
    }

    private MessageId[] listJunkIds(int maxCount) {
        return mailbox.state.listMessageIds("Junk").stream().limit(maxCount).toArray(MessageId[]::new);
    }
}
