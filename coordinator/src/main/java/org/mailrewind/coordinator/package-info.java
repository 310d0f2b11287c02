/** Membership, placement, filters and undo phases. */
package org.mailrewind.coordinator;
