package org.mailrewind.shard.machine;

/** The result of a delivery that did not apply and did not consume its request id. The leader prepares it again. */
public enum Retry {
    /** Another filter became active after the leader had computed the verdict. */
    FILTER_SUPERSEDED,
    /** A {@code mailboxexists} or {@code duplicate} test has another result than when the leader computed the verdict. */
    MAILBOX_CHANGED,
    /** At the first feature level only: an identical anonymous email is in an open transaction. */
    DELIVERY_IN_PROGRESS
}
