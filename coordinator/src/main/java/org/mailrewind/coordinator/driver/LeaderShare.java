package org.mailrewind.coordinator.driver;

/** How many shards a storage node should lead, relative to its peers. */
enum LeaderShare {
    NONE,
    /** About half as many. */
    REDUCED,
    FULL;

    LeaderShare min(LeaderShare other) {
        return compareTo(other) <= 0 ? this : other;
    }
}
