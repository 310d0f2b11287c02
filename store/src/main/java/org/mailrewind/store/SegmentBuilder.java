package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.segment.SegmentEntry;
import org.mailrewind.store.segment.SegmentPlanner;
import org.mailrewind.store.segment.SegmentReader;
import org.mailrewind.store.segment.SegmentWriter;

/** Brings a replica's replay segments up to date with a view. New verbs, merges and rebuilds take the same path. */
public final class SegmentBuilder {
    /** No segment is built for this oldest fraction of the retention window. */
    private static final int HORIZON_MARGIN_DIVISOR = 8;

    private static final int ACCOUNT_PAGE_SIZE = 1024;

    private final ShardView view;
    private final ViewSegments segments;
    private final DeliveryTester tester;
    private final RecordOutline record = new RecordOutline();

    private SegmentBuilder(ShardView view, ViewSegments segments, DeliveryTester tester) {
        this.view = view;
        this.segments = segments;
        this.tester = tester;
    }

    /**
     * Deletes expired segments and builds at most one. Returns whether another is due.
     *
     * @param minVerbCount the fewest new verbs that get a segment
     * @param maxSizeBytes bounds the replica's segments together
     */
    public static boolean updateSegments(ShardView view, int minVerbCount, long maxSizeBytes) throws IOException {
        ViewSegments segments = view.segments;
        // A node can return to release 0.1.0 until the level rises, and that release would never delete the files.
        if (segments == null || !view.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            return false;
        }
        // A segment near the horizon would expire, and be built again, at each advance.
        long startMs = view.getHorizonMs() == 0
                ? 0
                : view.getHorizonMs() + (view.getTimeMs() - view.getHorizonMs()) / HORIZON_MARGIN_DIVISOR;
        SegmentPlanner.Bounds bounds = new SegmentPlanner.Bounds(
                view.getHorizonPosition(),
                Math.max(
                        Math.max(view.getHorizonPosition(), view.getLastGapEndPosition()),
                        view.getPositionBefore(startMs)),
                view.getPosition(),
                minVerbCount,
                maxSizeBytes);
        SegmentPlanner planner = segments.files.getPlanner();
        planner.deleteExcessSegments(bounds);
        try (DeliveryTester tester = new DeliveryTester(view)) {
            return planner.buildNextSegment(bounds, new SegmentBuilder(view, segments, tester)::writeRange);
        }
    }

    /** Returns the keys in the order of {@link MailboxId}. */
    static long[] sortMailboxIds(Long2LongMap lastPositions) {
        long[] ids = lastPositions.keySet().toLongArray();
        LongArrays.quickSort(ids, Long::compareUnsigned);
        return ids;
    }

    private void writeRange(long after, long last, SegmentWriter writer) {
        Long2LongMap lastPositions = Objects.requireNonNullElseGet(
                segments.files.findLastPositions(after, last), () -> readLastPositions(after, last));
        for (long id : sortMailboxIds(lastPositions)) {
            writeMailbox(new MailboxId(id), after, lastPositions.get(id), writer);
        }
    }

    private Long2LongMap readLastPositions(long after, long last) {
        Long2LongMap lastPositions = new Long2LongOpenHashMap();
        for (List<StoredAccount> page = view.listAccounts(null, ACCOUNT_PAGE_SIZE);
                !page.isEmpty();
                page = view.listAccounts(page.getLast().id(), ACCOUNT_PAGE_SIZE)) {
            for (StoredAccount account : page) {
                MailboxHead head = view.findHead(account.id());
                if (head != null && !head.reclaimed && head.version > after) {
                    lastPositions.put(account.id().value(), Math.min(head.version, last));
                }
            }
        }
        return lastPositions;
    }

    private void writeMailbox(MailboxId id, long after, long last, SegmentWriter writer) {
        try (HistoryRange history = new HistoryRange(view.rows, id, segments.files.getRecentVerbs())) {
            segments.visitRange(id, after, last, new SegmentReader.Visitor() {
                @Override
                public void visitEntry(SegmentEntry entry) {
                    if (!writer.tryAddEntry(entry)) {
                        visitGap(entry.getPosition() - 1, entry.getPosition());
                    }
                }

                @Override
                public void visitGap(long gapAfter, long gapLast) {
                    StoredMailbox mailbox = view.findMailbox(id);
                    history.visitRows(
                            gapAfter,
                            gapLast,
                            (bytes, sizeBytes) -> writeRow(Arrays.copyOf(bytes, sizeBytes), mailbox, history, writer));
                }
            });
        }
        writer.endMailbox(id.value());
    }

    private void writeRow(byte[] row, @Nullable StoredMailbox mailbox, HistoryRange history, SegmentWriter writer) {
        Decoder in = new Decoder(row);
        boolean isStaged = HistoryTable.readPreamble(in) != 0;
        long position = record.read(row, in.getOffset(), row.length).getPosition();
        if (!isStaged && record.getAction() != Verb.ActionCase.DELIVER) {
            writer.addVerb(record, row, emailId -> findEmail(mailbox, emailId));
            return;
        }
        EmailId id = new EmailId(position);
        byte[] header = isStaged || record.readDelivery().isRepeat() ? Keys.EMPTY_VALUE : readIntactHeader(history, id);
        StoredEmail email = SegmentWriter.canStoreHeader(header) ? findEmail(mailbox, position) : null;
        // A salvage can have replaced the email, and then its size differs from the record's.
        if (email == null
                || email.headerSizeBytes() != header.length
                || email.sizeBytes() != record.readDelivery().getSizeBytes()) {
            writer.addRow(position, row);
            return;
        }
        long uid = record.getImageCount() == 1 ? HistoryTable.readFirstUid(new Decoder(row)) : 0;
        writer.addDelivery(record, row, header, email, uid, tester.computeResults(record.readDelivery(), header));
    }

    /** Returns no bytes for a damaged header. A repair may discard an email on a segment's fields without verifying them. */
    private static byte[] readIntactHeader(HistoryRange history, EmailId id) {
        try {
            return ByteRange.of(history.readHeader(id, Verification.REQUIRED)).toByteArray();
        } catch (DamagedContentException _) {
            return Keys.EMPTY_VALUE;
        }
    }

    private static @Nullable StoredEmail findEmail(@Nullable StoredMailbox mailbox, long emailId) {
        return mailbox == null ? null : mailbox.getEmails().find(new EmailId(emailId));
    }
}
