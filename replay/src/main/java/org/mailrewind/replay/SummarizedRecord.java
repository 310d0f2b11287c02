package org.mailrewind.replay;

/** A history record whose bytes are read only on demand. */
public interface SummarizedRecord {
    RecordSummary getSummary();

    long getPosition();

    /** Returns the size of a delivery's email. */
    int getSizeBytes();

    /** Returns the number of message images, or zero for a delivery. */
    int getImageCount();

    long getEmailId(int imageIndex);

    /** Returns whether the verb is a deletion, and the message was kept before it. */
    boolean deletesKeptMessage(int imageIndex);

    /** Calls {@link RecordOutline#read} with the record's bytes. */
    void readRecord(RecordOutline outline);
}
