package org.mailrewind.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.TextSignature;
import org.mailrewind.mime.TextSummary;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.store.body.HeaderRow;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.text.TextIndex;

/** Brings a replica's text index up to date with a view. */
public final class TextIndexBuilder {
    private static final Duration MAX_AGE = Duration.ofHours(24);

    /** A file's further emails get no summary. */
    private static final int MAX_SIGNATURE_BYTES = 16 << 20;

    private final TextSummary.Factory factory;
    private final long startPosition;
    private final @Nullable TextSummary[] summaries = new TextSummary[TextIndex.POSITIONS_PER_FILE];
    private long signatureBytes;

    private TextIndexBuilder(TextSummary.Factory factory, long fileIndex) {
        this.factory = factory;
        startPosition = fileIndex * TextIndex.POSITIONS_PER_FILE;
    }

    /**
     * Deletes expired files and builds at most one. Returns whether another is due.
     *
     * @param findFactory returns null if no file is to be built
     */
    public static boolean updateIndex(
            ShardView view, Supplier<TextSummary.@Nullable Factory> findFactory, long maxSizeBytes) throws IOException {
        // A node can return to release 0.3.0 until the level rises, and that release would never delete the files.
        if (view.segments == null || !view.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
            return false;
        }
        TextIndex index = view.segments.files.getTextIndex();
        long expiredPosition = Math.max(
                view.getHorizonPosition(),
                view.getPositionBefore(Math.max(view.getHorizonMs(), view.getTimeMs() - MAX_AGE.toMillis())));
        index.deleteExcessFiles(expiredPosition, maxSizeBytes);
        long fileIndex = index.findMissingFile(view.getLastGapEndPosition(), view.getPosition());
        TextSummary.Factory factory = fileIndex < 0 || maxSizeBytes <= 0 ? null : findFactory.get();
        if (factory == null) {
            return false;
        }
        TextIndexBuilder builder = new TextIndexBuilder(factory, fileIndex);
        long[] mailboxIds = view.findMailboxIdsWrittenAfter(builder.startPosition);
        if (mailboxIds == null) {
            return false;
        }
        for (long id : mailboxIds) {
            builder.addMailbox(view, new MailboxId(id));
        }
        index.addFile(fileIndex, factory.getKeys(), builder.summaries);
        index.deleteExcessFiles(expiredPosition, maxSizeBytes);
        return index.findMissingFile(view.getLastGapEndPosition(), view.getPosition()) >= 0;
    }

    private void addMailbox(ShardView view, MailboxId mailbox) {
        EmailTable emails = new EmailTable(view.rows, mailbox);
        EmailReader reader = emails.createReader();
        try (Cursor headers = view.rows.scan(
                Family.HEADERS,
                Keys.ofPosition(mailbox, startPosition + 1),
                Keys.ofPosition(mailbox, startPosition + summaries.length + 1))) {
            while (signatureBytes < MAX_SIGNATURE_BYTES && headers.next()) {
                Decoder key = new Decoder(headers.getKey(), Long.BYTES);
                EmailId id = new EmailId(key.readOrdered());
                StoredEmail email = emails.find(id);
                if (email != null && !email.isRenderedNotice()) {
                    addEmail(
                            reader,
                            id,
                            ByteBuffer.wrap(
                                    HeaderRow.getHeader(headers.getValue()).toByteArray()),
                            email.sizeBytes());
                }
            }
        }
    }

    private void addEmail(EmailReader reader, EmailId id, ByteBuffer header, int sizeBytes) {
        try (MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(Thread.currentThread())) {
            TextSummary summary =
                    factory.summarizeEmail(reader.openEmail(id, header), sizeBytes, new MemoryMeter(memory));
            summaries[(int) (id.value() - startPosition - 1)] = summary;
            signatureBytes += (long) summary.signature().getColumnCount() * TextSignature.ROW_COUNT / Byte.SIZE;
        } catch (OverloadedException | MemoryMeter.LimitExceededException _) {
            // A replay reads the body of an email without a summary.
        }
    }
}
