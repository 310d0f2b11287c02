package org.mailrewind.store.segment;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.RecordSummary;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The properties that many verbs share. A segment stores each distinct shape once. */
record VerbShape(@Nullable RecordSummary summary, @Nullable TestResults testResults) {
    static final VerbShape NONE = new VerbShape(null, null);

    byte[] encode() {
        Encoder out = new Encoder().putBoolean(testResults != null);
        if (testResults != null) {
            out.putVarint(testResults.filterVersion())
                    .putBytes(testResults.bits().toByteArray());
        }
        if (summary != null) {
            out.putVarint(summary.action().getNumber())
                    .putVarint(summary.lastUndo())
                    .putBoolean(summary.isDeletion())
                    .putVarint(summary.filterVersion())
                    .putVarint(summary.folderCount())
                    .putRaw(summary.verdict().toByteArray());
        }
        return out.build();
    }

    static VerbShape decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        TestResults results =
                in.readBoolean() ? new TestResults(in.readVarint(), BitSet.valueOf(in.readBytes())) : null;
        if (!in.hasRemaining()) {
            return new VerbShape(null, results);
        }
        Verb.ActionCase action = Verb.ActionCase.forNumber(in.readInt());
        long lastUndo = in.readVarint();
        boolean isDeletion = in.readBoolean();
        long filterVersion = in.readVarint();
        int folderCount = in.readInt();
        Verdict verdict = Deliveries.internVerdict(in.readMessage(Verdict.parser()));
        return new VerbShape(
                new RecordSummary(action, lastUndo, isDeletion, verdict, filterVersion, folderCount), results);
    }
}
