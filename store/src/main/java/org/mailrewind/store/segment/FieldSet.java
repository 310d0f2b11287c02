package org.mailrewind.store.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Collection;

/** The columns that hold the header fields with certain names. Immutable. */
public final class FieldSet {
    final int[] columns;

    /** Whether segments have all of these fields. */
    final boolean isStored;

    public FieldSet(Collection<String> names) {
        columns = names.stream()
                .mapToInt(name -> Columns.findFieldColumn(name.getBytes(US_ASCII), 0, name.length()))
                .distinct()
                .toArray();
        isStored = Arrays.stream(columns).noneMatch(column -> column == Columns.NONE);
    }
}
