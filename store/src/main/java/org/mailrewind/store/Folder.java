package org.mailrewind.store;

import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** A folder and its maintained counters. An instance from a {@link LiveMailbox} follows that mailbox's changes. */
public final class Folder {
    public static final long MAX_UID = 0xFFFF_FFFEL;

    final long id;
    String name;
    long uidValidity;
    long uidNext = 1;
    /** Each verb that clients can notice adds 1, so the difference of two MODSEQs counts the changes between. */
    long highestModseq = 1;
    /** The position of the last such verb, whose history row links to the one before. */
    long lastChangePosition;

    int messageCount;
    int unseenCount;
    int deletedCount;
    long sizeBytes;
    long firstRecentUid = 1;
    int recentCount;
    /** A cutover has retired UIDs of this folder. */
    boolean hasForwards;
    /** The highest chunk is part of this row: most writes touch it, and most folders have no other. */
    long tailChunkIndex;

    UidChunk tailChunk = new UidChunk();

    Folder(long id, String name, long uidValidity) {
        this.id = id;
        this.name = name;
        this.uidValidity = uidValidity;
    }

    public long getId() {
        return id;
    }

    public String getName() {
        return name;
    }

    public long getUidValidity() {
        return uidValidity;
    }

    public long getUidNext() {
        return uidNext;
    }

    public long getHighestModseq() {
        return highestModseq;
    }

    public int getMessageCount() {
        return messageCount;
    }

    public int getUnseenCount() {
        return unseenCount;
    }

    public int getDeletedCount() {
        return deletedCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getFirstRecentUid() {
        return firstRecentUid;
    }

    public int getRecentCount() {
        return recentCount;
    }

    public boolean hasForwards() {
        return hasForwards;
    }

    static Folder decode(long id, byte[] value) {
        Decoder in = new Decoder(value);
        Folder folder = new Folder(id, in.readString(), in.readVarint());
        folder.uidNext = in.readVarint();
        folder.highestModseq = in.readVarint();
        folder.lastChangePosition = in.readVarint();
        folder.messageCount = in.readInt();
        folder.unseenCount = in.readInt();
        folder.deletedCount = in.readInt();
        folder.sizeBytes = in.readVarint();
        folder.firstRecentUid = in.readVarint();
        folder.recentCount = in.readInt();
        folder.hasForwards = in.readBoolean();
        folder.tailChunkIndex = in.readVarint();
        folder.tailChunk = UidChunk.decode(in);
        return folder;
    }

    byte[] encode() {
        Encoder out = new Encoder(128)
                .putString(name)
                .putVarint(uidValidity)
                .putVarint(uidNext)
                .putVarint(highestModseq)
                .putVarint(lastChangePosition)
                .putVarint(messageCount)
                .putVarint(unseenCount)
                .putVarint(deletedCount)
                .putVarint(sizeBytes)
                .putVarint(firstRecentUid)
                .putVarint(recentCount)
                .putBoolean(hasForwards)
                .putVarint(tailChunkIndex);
        return tailChunk.encode(out).build();
    }
}
