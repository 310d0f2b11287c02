package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.RepeatHeader;
import org.mailrewind.sieve.SieveScript;

/**
 * Only an email's first delivery stores its bytes. A repeat has its own trace fields and per-attempt fields, which a
 * filter can test, so its {@code Deliver} records how its header block differs.
 */
public final class RepeatHeaders {
    /** Bounds a history record. The fields that differ precede the sender's own, and take under 1 KiB. */
    static final int MAX_PREFIX_BYTES = 16 * 1024;

    /** The fields in which two transactions of one email can differ. */
    private static final Pattern TRANSACTION_FIELD_NAME = Pattern.compile(
            "\"(Return-Path|Delivered-To|Received|Envelope-to|Delivery-date)\"", Pattern.CASE_INSENSITIVE);

    private RepeatHeaders() {}

    /** Returns null if the part of {@code header} that differs from {@code storedHeader} is too large to record. */
    static @Nullable RepeatHeader encodeHeader(byte[] header, byte[] storedHeader) {
        int suffixSize = 0;
        while (suffixSize < Math.min(header.length, storedHeader.length)
                && header[header.length - suffixSize - 1] == storedHeader[storedHeader.length - suffixSize - 1]) {
            suffixSize++;
        }
        return header.length - suffixSize > MAX_PREFIX_BYTES
                ? null
                : RepeatHeader.newBuilder()
                        .setPrefix(ByteString.copyFrom(header, 0, header.length - suffixSize))
                        .setSuffixSizeBytes(suffixSize)
                        .build();
    }

    /** Returns the header block that the filter saw for {@code deliver}, or {@code storedHeader} if none is recorded. */
    public static ByteBuffer decodeHeader(Deliver deliver, ByteBuffer storedHeader) {
        if (!deliver.hasRepeatHeader()) {
            return storedHeader;
        }
        ByteString prefix = deliver.getRepeatHeader().getPrefix();
        // A salvage can replace the stored email with a shorter one.
        int suffixSize = Math.min(deliver.getRepeatHeader().getSuffixSizeBytes(), storedHeader.remaining());
        return ByteBuffer.allocate(prefix.size() + suffixSize)
                .put(prefix.asReadOnlyByteBuffer())
                .put(storedHeader.slice(storedHeader.limit() - suffixSize, suffixSize))
                .flip();
    }

    /** Returns false if no test of {@code script}, compiled from {@code source}, can tell two transactions of one email apart. */
    public static boolean mayTestTransactionFields(SieveScript script, String source) {
        return script.computesHeaderName()
                || TRANSACTION_FIELD_NAME.matcher(source).find();
    }
}
