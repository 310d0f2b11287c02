package org.mailrewind.store.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collection;
import java.util.List;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * Selects fields by name from a packed header, without scanning their text. A packed header has, for each field, a hash
 * byte of its name, its size and its bytes. Immutable.
 */
public final class FieldSet {
    /** A larger header is not packed. It is below the size at which filters truncate a header. */
    static final int MAX_PACKED_HEADER_BYTES = 64 * 1024;

    /** Signatures and tokens, which do not compress and which filters seldom test. Part of the file format. */
    private static final List<String> OMITTED_NAMES = List.of(
            "arc-message-signature",
            "arc-seal",
            "dkim-signature",
            "x-gm-message-state",
            "x-google-dkim-signature",
            "x-message-info",
            "x-microsoft-antispam-message-info");

    private static final int LETTER_CASE_BIT = 0x20;

    private final boolean[] selectedHashes = new boolean[256];
    private final boolean isPacked;

    public FieldSet(Collection<String> lowerCaseNames) {
        lowerCaseNames.forEach(name -> selectedHashes[hashName(name.getBytes(US_ASCII), 0, name.length())] = true);
        isPacked = lowerCaseNames.stream().noneMatch(OMITTED_NAMES::contains);
    }

    /** Returns whether packed headers have all of these fields. */
    boolean isPacked() {
        return isPacked;
    }

    static void packHeader(byte[] header, Encoder out) {
        for (HeaderCursor field = HeaderBlock.of(header).openCursor(); field.advance(); ) {
            if (!isOmitted(field)) {
                int start = field.getStartOffset();
                out.putByte(hashName(header, start, field.getNameLength()))
                        .putVarint(field.getEndOffset() - start)
                        .putRaw(header, start, field.getEndOffset() - start);
            }
        }
    }

    /**
     * Copies the selected fields of {@code packed[start, end)}, and any with the same hash, in their order to the start
     * of {@code target}. Returns their size.
     */
    int copyFields(byte[] packed, int start, int end, byte[] target) {
        int sizeBytes = 0;
        for (Decoder in = new Decoder(packed, start); in.getOffset() < end; ) {
            boolean isSelected = selectedHashes[in.readByte()];
            int fieldBytes = in.readInt();
            if (isSelected) {
                System.arraycopy(packed, in.getOffset(), target, sizeBytes, fieldBytes);
                sizeBytes += fieldBytes;
            }
            in.skip(fieldBytes);
        }
        return sizeBytes;
    }

    private static boolean isOmitted(HeaderCursor field) {
        for (int index = 0; index < OMITTED_NAMES.size(); index++) {
            if (field.hasName(OMITTED_NAMES.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static int hashName(byte[] bytes, int start, int length) {
        int hash = 0;
        for (int index = start; index < start + length; index++) {
            hash = 31 * hash + (bytes[index] | LETTER_CASE_BIT);
        }
        return (hash * 0x9E3779B1) >>> 24;
    }
}
