/** Finds the families that an undo affects, derives their live states from the history, and feeds their records to the rules. */
package org.mailrewind.replay.family;
