package org.mailrewind.raft.disk;

/** How little free space a node has, in ascending order. Each level refuses what the previous ones do. */
public enum DiskPressure {
    NONE,
    /** Below the reserve. Ordinary proposals are refused. */
    LOW,
    /** Below half of the reserve. Essential proposals are refused, and entries that can commit without this node. */
    EXHAUSTED,
    /** Below a quarter of the reserve and 128 MiB. All proposals are refused. */
    CRITICAL;

    public boolean exceeds(DiskPressure other) {
        return compareTo(other) > 0;
    }
}
