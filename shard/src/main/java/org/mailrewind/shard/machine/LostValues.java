package org.mailrewind.shard.machine;

import java.util.List;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.ReplaceLostValue;
import org.mailrewind.shard.proto.SegmentValueReference;
import org.mailrewind.store.LostContent;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.body.IntactRange;
import org.mailrewind.store.kv.ValuePointer;

/** Creates and applies {@link ReplaceLostValue}. */
public final class LostValues {
    private LostValues() {}

    public static SegmentValueReference toReference(int shard, ValuePointer pointer) {
        return SegmentValueReference.newBuilder()
                .setShard(shard)
                .setSegmentNumber(pointer.segmentNumber())
                .setOffset(pointer.offset())
                .setSizeBytes(pointer.sizeBytes())
                .setChecksum(pointer.checksum())
                .build();
    }

    public static ValuePointer toPointer(SegmentValueReference reference) {
        return new ValuePointer(
                reference.getSegmentNumber(), reference.getOffset(), reference.getSizeBytes(), reference.getChecksum());
    }

    public static ReplaceLostValue createCommand(
            int shard, ValuePointer pointer, List<LostContent.Email> emails, List<IntactRange> intactRanges) {
        ReplaceLostValue.Builder command = ReplaceLostValue.newBuilder().setValue(toReference(shard, pointer));
        emails.forEach(email -> command.addEmailsBuilder()
                .setMailboxId(email.mailbox().value())
                .setEmailId(email.id().value()));
        intactRanges.forEach(range ->
                command.addIntactRangesBuilder().setOffset(range.offset()).setContent(range.content()));
        return command.build();
    }

    static boolean applyCommand(ShardWriter shard, ReplaceLostValue command) {
        return shard.replaceLostValue(
                toPointer(command.getValue()),
                command.getEmailsList().stream()
                        .map(email -> new LostContent.Email(
                                new MailboxId(email.getMailboxId()), new EmailId(email.getEmailId())))
                        .toList(),
                command.getIntactRangesList().stream()
                        .map(range -> new IntactRange(range.getOffset(), range.getContent()))
                        .toList());
    }
}
