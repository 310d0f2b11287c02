/** Replays users' scripts, and computes what a cutover does to them and to the outbox. */
package org.mailrewind.shard.undo.userfilter;
