package org.mailrewind.shard.machine;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.store.cutover.CutoverSource;
import org.mailrewind.store.cutover.EncodedPart;
import org.mailrewind.store.cutover.PartApplier;
import org.mailrewind.store.cutover.PartBuilder;

/** A diff for a mailbox whose changed messages no live write touches. */
record FixedDiff(MailboxDiff layoutDiff, NavigableMap<Long, ChangeRecord> changes) implements CutoverSource {
    FixedDiff(MailboxDiff diff) {
        this(diff.toBuilder().clearChanges().build(), new TreeMap<>());
        diff.getChangesList().forEach(change -> changes.put(change.getMessageId(), change));
    }

    /** Applies parts until the test mailbox is cut over. A staged cutover is not folded. */
    void cutOver(TestShard shard, long undo, int maxDirectChangeCount) {
        PartBuilder builder = new PartBuilder(maxDirectChangeCount, undo);
        while (!shard.readMailbox(mailbox -> mailbox.hasAppliedUndo(undo))) {
            applyNextPart(shard, undo, builder);
        }
    }

    PartApplier.Result applyNextPart(TestShard shard, long undo, PartBuilder builder) {
        EncodedPart part = buildNextPart(shard, undo, builder);
        return shard.transact(transaction -> transaction.applyPart(TestShard.MAILBOX, undo, part.data()));
    }

    EncodedPart buildNextPart(TestShard shard, long undo, PartBuilder builder) {
        NoticeRoot header = NoticeRoot.newBuilder()
                .setUndo(undo)
                .setRecipient(Requests.ADDRESS)
                .setTimeMs(shard.timeMs)
                .build();
        return shard.readMailbox(mailbox -> Objects.requireNonNullElseGet(
                builder.findSettlement(mailbox), () -> builder.buildPart(mailbox, this, header)));
    }

    @Override
    public long[] listChangedIds() {
        return changes.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    @Override
    public long[] takeTouchedIds() {
        return new long[0];
    }

    @Override
    public MailboxDiff computeChanges(long[] messageIds) {
        return MailboxDiff.newBuilder()
                .addAllChanges(Arrays.stream(messageIds).mapToObj(changes::get).toList())
                .build();
    }

    @Override
    public MailboxDiff computeLayoutDiff() {
        return layoutDiff;
    }

    @Override
    public DeliveredMessage findDeliveredMessage(long messageId) {
        return null;
    }

    @Override
    public EmailDescription describeEmail(EmailId emailId) {
        return EmailDescription.newBuilder().setSubject("Subject of " + emailId).build();
    }
}
