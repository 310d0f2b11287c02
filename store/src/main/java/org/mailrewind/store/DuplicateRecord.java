package org.mailrewind.store;

import java.time.Duration;
import org.mailrewind.model.EmailId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The row that makes a repeated delivery or import recognizable.
 *
 * @param timeMs when the email was stored
 * @param tagSpecific whether the row stands for one recipient tag; a row of format 1 stands for all of them
 * @param completionTimeMs when a transaction first completed with the email, or zero; only tag-specific rows have it
 */
public record DuplicateRecord(long timeMs, EmailId emailId, boolean tagSpecific, long completionTimeMs) {
    /** Senders retry for up to five days (RFC 5321 4.5.4.1). */
    public static final long DEFAULT_WINDOW_MS = Duration.ofDays(7).toMillis();

    static DuplicateRecord decode(byte[] value) {
        Decoder in = new Decoder(value);
        long timeMs = in.readVarint();
        EmailId emailId = new EmailId(in.readVarint());
        boolean tagSpecific = in.hasRemaining();
        return new DuplicateRecord(timeMs, emailId, tagSpecific, tagSpecific ? in.readVarint() : 0);
    }

    byte[] encode() {
        Encoder out = new Encoder().putVarint(timeMs).putVarint(emailId.value());
        return (tagSpecific ? out.putVarint(completionTimeMs) : out).build();
    }
}
