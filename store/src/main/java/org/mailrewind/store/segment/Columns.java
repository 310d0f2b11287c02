package org.mailrewind.store.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;

/** The columns of a segment. Each maps some verbs' ordinals to a value. The numbering is part of the file format. */
final class Columns {
    /** The {@link VerbOutline} of every verb. */
    static final int OUTLINES = 0;

    /** The history rows of the verbs without a summary, which every replay reads. */
    static final int REQUIRED_ROWS = 1;

    /** The rows of the other deliveries, and of the other verbs whose outline has no fragments. */
    static final int SUMMARIZED_ROWS = 2;

    /** Of the verbs whose outline has fragments. */
    static final int CLIENT_ADDRESSES = 3;

    /** This column and all further ones hold header fields, selected by name. */
    static final int FIRST_FIELDS = 4;

    /** Fields that are large, or that every notice reads. Each has a column of its own; the others share theirs by hash. */
    private static final List<String> SEPARATE_NAMES = List.of(
            "authentication-results",
            "cc",
            "date",
            "from",
            "received",
            "references",
            "subject",
            "to",
            "x-spamd-result");

    /** Signatures and tokens, which do not compress and which filters seldom test. */
    private static final List<String> OMITTED_NAMES = List.of(
            "arc-message-signature",
            "arc-seal",
            "dkim-signature",
            "x-gm-message-state",
            "x-google-dkim-signature",
            "x-message-info",
            "x-microsoft-antispam-message-info");

    private static final int HASH_BITS = 6;
    private static final int FIRST_SHARED_FIELDS = FIRST_FIELDS + SEPARATE_NAMES.size();
    private static final int LETTER_CASE_BIT = 0x20;
    private static final int[] SEPARATE_HASHES = hashNames(SEPARATE_NAMES);
    private static final int[] OMITTED_HASHES = hashNames(OMITTED_NAMES);

    static final int COUNT = FIRST_SHARED_FIELDS + (1 << HASH_BITS);
    static final int NONE = -1;

    private Columns() {}

    /** Returns the column of the fields with a name, in any letter case, or {@link #NONE} if segments omit them. */
    static int findFieldColumn(byte[] bytes, int nameStart, int nameLength) {
        int hash = hashName(bytes, nameStart, nameLength);
        for (int index = 0; index < SEPARATE_HASHES.length; index++) {
            if (SEPARATE_HASHES[index] == hash) {
                return FIRST_FIELDS + index;
            }
        }
        for (int omittedHash : OMITTED_HASHES) {
            if (omittedHash == hash) {
                return NONE;
            }
        }
        return FIRST_SHARED_FIELDS + ((hash * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS));
    }

    private static int[] hashNames(List<String> names) {
        return names.stream()
                .mapToInt(name -> hashName(name.getBytes(US_ASCII), 0, name.length()))
                .toArray();
    }

    private static int hashName(byte[] bytes, int start, int length) {
        int hash = 0;
        for (int index = start; index < start + length; index++) {
            hash = 31 * hash + (bytes[index] | LETTER_CASE_BIT);
        }
        return hash;
    }
}
