package org.mailrewind.admin.incident;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Consecutive time buckets. Bucket i starts at {@code boundsMs[i]}, and ends before the next bound. */
public record Timeline(List<Long> boundsMs) {
    private static final List<Long> WIDTHS_MS = List.of(10_000L, 30_000L, 60_000L, 300_000L, 900_000L);

    /** A bucket's width is at most its age divided by this, except for the narrowest. */
    private static final int MIN_AGE_PER_WIDTH = 15;

    /** Recent buckets are narrow, so that a change is found early, and old ones are wide, so that there are few. */
    public static Timeline createUntilNow(long sinceMs, long nowMs) {
        long boundMs = nowMs - nowMs % WIDTHS_MS.getFirst() + WIDTHS_MS.getFirst();
        List<Long> boundsMs = new ArrayList<>(List.of(boundMs));
        while (boundMs > sinceMs) {
            long widthMs = WIDTHS_MS.getFirst();
            for (long candidateMs : WIDTHS_MS) {
                if (boundMs % candidateMs == 0 && candidateMs * MIN_AGE_PER_WIDTH <= nowMs - boundMs) {
                    widthMs = candidateMs;
                }
            }
            boundMs -= widthMs;
            boundsMs.add(boundMs);
        }
        return new Timeline(List.copyOf(boundsMs.reversed()));
    }

    public Timeline shiftToPreviousDay() {
        return new Timeline(boundsMs.stream()
                .map(boundMs -> boundMs - Duration.ofDays(1).toMillis())
                .toList());
    }

    int getBucketCount() {
        return boundsMs.size() - 1;
    }

    long getStartMs(int bucketIndex) {
        return boundsMs.get(bucketIndex);
    }

    /** Returns the width of the bucket that starts at {@code boundMs}. */
    long getWidthMs(long boundMs) {
        int index = boundsMs.indexOf(boundMs);
        return getDurationMs(index, index + 1);
    }

    int countBoundsBefore(long timeMs) {
        int index = Collections.binarySearch(boundsMs, timeMs);
        return index >= 0 ? index : -index - 1;
    }

    long getDurationMs(int startIndex, int endIndex) {
        return boundsMs.get(endIndex) - boundsMs.get(startIndex);
    }
}
