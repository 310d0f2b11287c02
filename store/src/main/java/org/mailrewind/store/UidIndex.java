package org.mailrewind.store;

/** The sets of UIDs that the store maintains for each folder. */
public enum UidIndex {
    PRESENT,
    UNSEEN,
    DELETED
}
