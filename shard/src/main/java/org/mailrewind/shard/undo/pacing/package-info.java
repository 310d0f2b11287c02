/** Decides how much of a node an undo may use. It knows nothing about mail. */
package org.mailrewind.shard.undo.pacing;
