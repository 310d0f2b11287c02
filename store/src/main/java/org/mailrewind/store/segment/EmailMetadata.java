package org.mailrewind.store.segment;

/** The fields of an email's row that a segment repeats. */
public interface EmailMetadata {
    /** Creates the row of a delivered email that has a header row and no chunks. */
    @FunctionalInterface
    interface InlineFactory<T> {
        T create(int sizeBytes, int headerSizeBytes, long timeMs, long messageIdHash, boolean hasAttachmentRow);
    }

    int sizeBytes();

    int headerSizeBytes();

    long messageIdHash();

    boolean hasAttachmentRow();

    /** Returns whether an {@link InlineFactory} with {@code timeMs} gives this email, except its usage. */
    boolean isInlineDeliveryAt(long timeMs);
}
