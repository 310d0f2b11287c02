package org.mailrewind.shard.extension;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Point;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.MailboxDiff;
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
     * @throws org.mailrewind.client.RefusedException with POINT_UNAVAILABLE if it is unknown or precedes the horizon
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
     * @param notice inline, or from {@link ShardContext#uploadEmail}
     * @return the verb's position
     */
    long cutOver(MailboxId mailbox, long undo, MailboxDiff diff, @Nullable EmailContent notice);
}
