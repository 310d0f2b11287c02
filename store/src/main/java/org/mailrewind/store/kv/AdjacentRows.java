package org.mailrewind.store.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads many rows that are likely to be adjacent, such as the emails of one page of a folder. A step of a cursor costs
 * a quarter of a point read of a small row (journal/design/large-mailbox-commands.md).
 */
public final class AdjacentRows {
    /** Fewer rows do not repay a cursor that turns out to be useless. */
    public static final int MIN_SCANNED_KEY_COUNT = 64;

    private static final int INITIAL_STEP_BUDGET = 16;
    private static final int STEP_BUDGET_PER_MATCH = 3;

    private AdjacentRows() {}

    /** Returns the same as {@link RowReader#getAll}. It scans for as long as the keys ascend and are dense. */
    public static List<byte @Nullable []> getAll(RowReader rows, Family family, List<byte[]> keys) {
        int ascendingCount = 1;
        while (ascendingCount < keys.size()
                && Arrays.compareUnsigned(keys.get(ascendingCount - 1), keys.get(ascendingCount)) < 0) {
            ascendingCount++;
        }
        if (ascendingCount < MIN_SCANNED_KEY_COUNT) {
            return rows.getAll(family, keys);
        }
        List<byte @Nullable []> values = scanLeadingValues(rows, family, keys.subList(0, ascendingCount));
        values.addAll(rows.getAll(family, keys.subList(values.size(), keys.size())));
        return values;
    }

    /** Stops at the first key that is absent, or too many rows away. */
    private static List<byte @Nullable []> scanLeadingValues(RowReader rows, Family family, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        byte[] end = Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
        try (Cursor cursor = rows.scan(family, keys.getFirst(), end)) {
            for (int budget = INITIAL_STEP_BUDGET;
                    budget > 0 && values.size() < keys.size() && cursor.next();
                    budget--) {
                int order = Arrays.compareUnsigned(cursor.getKey(), keys.get(values.size()));
                if (order > 0) {
                    break;
                }
                if (order == 0) {
                    values.add(cursor.getValue());
                    budget += STEP_BUDGET_PER_MATCH;
                }
            }
        }
        return values;
    }
}
