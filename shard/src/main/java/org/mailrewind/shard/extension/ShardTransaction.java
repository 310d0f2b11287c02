package org.mailrewind.shard.extension;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Point;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.store.ShardReader;

/** What an extension's command can do. It is valid during {@link ShardExtension#apply} only. */
public interface ShardTransaction {
    /** Returns the shard with this command's changes so far. Find a mailbox again after changing it. */
    ShardReader getReader();

    /** Writes a row that {@link ShardReader#findExtensionRow} reads. */
    void putRow(ByteString key, ByteString value);

    void deleteRow(ByteString key);

    /** Activates a filter, unless its version is not higher than the active one. */
    void activateFilter(FilterScript filter);

    /**
     * Returns the position of the last verb before a point.
     *
     * @throws RefusedException with POINT_UNAVAILABLE if it is unknown or precedes the horizon
     */
    long resolvePoint(Point point);

    /**
     * Keeps the retention horizon from moving to any position above {@code from} and below {@code to}, replacing the
     * undo's earlier pin. An open undo pins up to {@link Long#MAX_VALUE}; a committed one up to its last cutover, so
     * that the horizon crosses its span only whole.
     */
    void pinHistory(long undo, long from, long to);

    void unpinHistory(long undo);

    /**
     * Logs a Cutover verb: applies the diff with new UIDs, MODSEQs and forwarding, and files the notice. The caller has
     * checked that the diff matches the mailbox's version.
     *
     * @param notice inline, or an upload from {@link #putUploadChunk}
     * @return the verb's position
     */
    long cutOver(MailboxId mailbox, long undo, MailboxDiff diff, @Nullable CutoverNotice notice);

    /**
     * Writes part of a large diff as invisible rows. A record replaces an earlier one of the same message. Any other
     * {@code stageId} of the mailbox is discarded.
     *
     * @param stageId nonzero, and unique within the mailbox
     * @param part its {@code folders} and {@code hidden_folders} are ignored
     * @param withdrawnMessageIds messages whose staged records no longer apply
     * @param withdrawnEmailIds emails whose staged discard marks no longer apply
     * @return false, with nothing staged, while the rows of an earlier stage are being cleaned up; retry shortly
     */
    boolean stageChanges(
            MailboxId mailbox,
            long undo,
            long stageId,
            MailboxDiff part,
            List<Long> withdrawnMessageIds,
            List<Long> withdrawnEmailIds);

    boolean isStaged(MailboxId mailbox, long messageId);

    /**
     * Like {@link #cutOver}, with the staged records. The time does not depend on their number, except for one row
     * per 1,024 UIDs. History readers see a Cutover with the whole diff.
     *
     * @param rest the folder records and {@code deleted}
     * @return false, with nothing published, if the stage is lost or live writes have used up its reserved UIDs
     */
    boolean publishStage(MailboxId mailbox, long stageId, MailboxDiff rest, @Nullable CutoverNotice notice);

    /** Discards the mailbox's unpublished stage, if it has one. */
    void discardStage(MailboxId mailbox);

    /** Writes or overwrites a chunk of an unpublished upload. Empty {@code data} removes the chunk. */
    void putUploadChunk(MailboxId mailbox, long uploadId, int index, ByteString data);
}
