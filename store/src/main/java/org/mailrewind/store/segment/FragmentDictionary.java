package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.MessageId;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.FragmentedRecord.Operand;
import org.mailrewind.replay.RecordFragment;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** Numbers the record fragments of one segment, and encodes records with those numbers. One thread uses an instance. */
final class FragmentDictionary {
    /** Bounds the index, and with it the parsed fragments. Beyond it, a verb with a new fragment keeps its row. */
    private static final int MAX_SIZE_BYTES = 64 * 1024;

    /** A longer fragment is unlikely to occur again. */
    private static final int MAX_FRAGMENT_BYTES = 256;

    private static final int ABSENT = -1;

    private final Object2IntMap<RecordFragment> indexesByFragment = new Object2IntOpenHashMap<>();
    private final List<byte[]> fragments = new ArrayList<>();
    private int sizeBytes;

    List<byte[]> listFragments() {
        return fragments;
    }

    /** Appends {@code record}, which belongs to {@code verb}, to {@code out}. Returns false, and leaves {@code out} incomplete, if it does not fit. */
    boolean tryEncodeRecord(FragmentedRecord record, VerbOutline verb, Encoder out) {
        out.putVarint(record.operands().size());
        boolean isComplete = tryEncodeFragment(record.action(), out);
        for (int index = 0; index < record.operands().size() && isComplete; index++) {
            Operand operand = record.operands().get(index);
            out.putSigned(operand.messageId()
                            - MessageId.of(verb.getEmailId(index), 0).value())
                    .putBoolean(operand.namedMessage() != null);
            isComplete = operand.emailId() == verb.getEmailId(index)
                    && (operand.namedMessage() == null || tryEncodeFragment(operand.namedMessage(), out))
                    && tryEncodeFragment(operand.images(), out);
        }
        return isComplete;
    }

    static FragmentedRecord decodeRecord(Decoder in, VerbOutline verb, SegmentIndex segment) {
        int operandCount = in.readInt();
        RecordFragment action = segment.getFragment(in.readInt());
        List<Operand> operands = new ArrayList<>(operandCount);
        for (int index = 0; index < operandCount; index++) {
            long emailId = verb.getEmailId(index);
            operands.add(new Operand(
                    MessageId.of(emailId, 0).value() + in.readSigned(),
                    emailId,
                    in.readBoolean() ? segment.getFragment(in.readInt()) : null,
                    segment.getFragment(in.readInt())));
        }
        return new FragmentedRecord(action, operands);
    }

    private boolean tryEncodeFragment(RecordFragment fragment, Encoder out) {
        int index = indexesByFragment.getOrDefault(fragment, ABSENT);
        if (index == ABSENT) {
            if (sizeBytes >= MAX_SIZE_BYTES || fragment.getBytes().length > MAX_FRAGMENT_BYTES) {
                return false;
            }
            index = fragments.size();
            indexesByFragment.put(fragment, index);
            fragments.add(fragment.getBytes());
            sizeBytes += Integer.BYTES + fragment.getBytes().length;
        }
        out.putVarint(index);
        return true;
    }
}
