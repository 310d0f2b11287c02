/** Rewind, replay, diff and notice. No I/O. */
package org.mailrewind.replay;
