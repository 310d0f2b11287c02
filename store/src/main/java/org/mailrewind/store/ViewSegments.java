package org.mailrewind.store;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.segment.ReplaySegments;
import org.mailrewind.store.segment.SegmentReader;

/** Keeps the segment readers of a view, with their open files, from one mailbox to the next. Thread-safe. */
final class ViewSegments implements AutoCloseable {
    final ReplaySegments files;
    private final Queue<SegmentReader> idleReaders = new ConcurrentLinkedQueue<>();

    ViewSegments(ReplaySegments files) {
        this.files = files;
    }

    /** See {@link SegmentReader#visitRange}. */
    void visitRange(MailboxId mailbox, long after, long last, SegmentReader.Visitor visitor) {
        SegmentReader reader = Objects.requireNonNullElseGet(idleReaders.poll(), files::openReader);
        try {
            reader.visitRange(mailbox.value(), after, last, visitor);
        } finally {
            idleReaders.add(reader);
        }
    }

    /** See {@link SegmentReader#tryVisitRequiredRows}. */
    boolean tryVisitRequiredRows(MailboxId mailbox, long after, long last, Predicate<ByteRange> visitor) {
        SegmentReader reader = Objects.requireNonNullElseGet(idleReaders.poll(), files::openReader);
        try {
            return reader.tryVisitRequiredRows(mailbox.value(), after, last, visitor);
        } finally {
            idleReaders.add(reader);
        }
    }

    @Override
    public void close() {
        idleReaders.forEach(SegmentReader::close);
    }
}
