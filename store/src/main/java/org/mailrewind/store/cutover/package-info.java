/** Computes the rows of a mailbox's cutover, encodes them in parts, and applies those. */
package org.mailrewind.store.cutover;
