/** Packs email bodies, and reads the segment files that hold them. */
package org.mailrewind.store.body;
