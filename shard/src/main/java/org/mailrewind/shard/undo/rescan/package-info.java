/** Asks the spam scanner again about selected deliveries and logs its answers, before the replay starts. */
package org.mailrewind.shard.undo.rescan;
