package org.mailrewind.store;

import java.util.BitSet;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The {@link UidIndex} bitmaps of 1,024 consecutive UIDs. They let SELECT and EXPUNGE skip the message rows. */
public record UidChunk(BitSet present, BitSet unseen, BitSet deleted) {
    public static final int UID_COUNT = 1024;

    public UidChunk() {
        this(new BitSet(), new BitSet(), new BitSet());
    }

    public static long getIndex(long uid) {
        return uid / UID_COUNT;
    }

    public static int getBit(long uid) {
        return (int) (uid % UID_COUNT);
    }

    BitSet get(UidIndex index) {
        return switch (index) {
            case PRESENT -> present;
            case UNSEEN -> unseen;
            case DELETED -> deleted;
        };
    }

    public void set(long uid, FlagSet flags) {
        present.set(getBit(uid));
        unseen.set(getBit(uid), !Flags.hasAny(flags, Flags.SEEN));
        deleted.set(getBit(uid), Flags.hasAny(flags, Flags.DELETED));
    }

    public void clear(long uid) {
        present.clear(getBit(uid));
        unseen.clear(getBit(uid));
        deleted.clear(getBit(uid));
    }

    static UidChunk decode(Decoder in) {
        return new UidChunk(
                BitSet.valueOf(in.readBytes()), BitSet.valueOf(in.readBytes()), BitSet.valueOf(in.readBytes()));
    }

    Encoder encode(Encoder out) {
        return out.putBytes(present.toByteArray())
                .putBytes(unseen.toByteArray())
                .putBytes(deleted.toByteArray());
    }
}
