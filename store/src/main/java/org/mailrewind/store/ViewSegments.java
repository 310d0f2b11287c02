package org.mailrewind.store;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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

    @Override
    public void close() {
        idleReaders.forEach(SegmentReader::close);
    }
}
