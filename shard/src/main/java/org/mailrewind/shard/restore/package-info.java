/** Finds the mail that a mailbox has lost within its retained history, for {@code mailbox deleted} and {@code mailbox restore}. */
package org.mailrewind.shard.restore;
