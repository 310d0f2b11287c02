package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/** The scalar state of a mailbox's latest stage. Only {@link ReleasedStage} reads the folders and the discarded ids. */
public final class StageHeader {
    /** What a stage has reserved in a folder, which may not exist yet. */
    static final class StagedFolder {
        String name = "";
        /** Above the folder's UIDNEXT, which leaves the UIDs in between to live writes. */
        long firstUid;

        long uidNext;
        long modseq;
        long addedBytes;
        boolean hasRedirects;
    }

    long undo;
    public long stageId;
    /** The undo's discarded stages. A late command of one must not start it again, with most of its rows missing. */
    final LongList discardedIds = new LongArrayList();

    long addedRetainedBytes;
    /** Where folding or deleting continues. Starting over would step across every tombstone so far. */
    byte[] settledKey = Keys.EMPTY_VALUE;

    final Map<Long, StagedFolder> folders = new TreeMap<>();

    public static StageHeader read(Rows rows, MailboxId mailbox) {
        StageHeader header = new StageHeader();
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.STAGE));
        if (value == null) {
            return header;
        }
        Decoder in = new Decoder(value);
        header.undo = in.readVarint();
        header.stageId = in.readVarint();
        for (int remaining = in.readInt(); remaining > 0; remaining--) {
            header.discardedIds.add(in.readVarint());
        }
        header.addedRetainedBytes = in.readSigned();
        header.settledKey = in.readBytes();
        while (in.hasRemaining()) {
            StagedFolder folder = new StagedFolder();
            header.folders.put(in.readVarint(), folder);
            folder.name = in.readString();
            folder.firstUid = in.readVarint();
            folder.uidNext = in.readVarint();
            folder.modseq = in.readVarint();
            folder.addedBytes = in.readSigned();
            folder.hasRedirects = in.readBoolean();
        }
        return header;
    }

    void write(Rows rows, MailboxId mailbox) {
        Encoder out = new Encoder(128).putVarint(undo).putVarint(stageId).putVarint(discardedIds.size());
        discardedIds.forEach(out::putVarint);
        out.putSigned(addedRetainedBytes).putBytes(settledKey);
        folders.forEach((id, folder) -> out.putVarint(id)
                .putString(folder.name)
                .putVarint(folder.firstUid)
                .putVarint(folder.uidNext)
                .putVarint(folder.modseq)
                .putSigned(folder.addedBytes)
                .putBoolean(folder.hasRedirects));
        rows.put(STATE, Keys.of(mailbox, Keys.STAGE), out.build());
    }
}
