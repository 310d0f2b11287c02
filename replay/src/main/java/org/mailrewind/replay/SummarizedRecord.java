package org.mailrewind.replay;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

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

    /** Returns a delivery's time, or zero if that would take a read. */
    long findTimeMs();

    /** Returns null if only the record's bytes have this. */
    @Nullable
    FragmentedRecord findFragments();

    /** Returns null if only the record's bytes have this. */
    @Nullable
    ByteString findClientAddress();

    /** Calls {@link RecordOutline#read} with the record's bytes. */
    void readRecord(RecordOutline outline);
}
