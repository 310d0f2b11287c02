package org.mailrewind.systemtests.property;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts what the random histories contained, to show that they reach every case. Thread-safe. */
final class Statistics {
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

    void count(String event) {
        add(event, 1);
    }

    /** An event that never happened has no entry. */
    void add(String event, long count) {
        if (count > 0) {
            counts.computeIfAbsent(event, _ -> new LongAdder()).add(count);
        }
    }

    Map<String, Long> getCounts() {
        Map<String, Long> sums = new TreeMap<>();
        counts.forEach((event, count) -> sums.put(event, count.sum()));
        return sums;
    }
}
