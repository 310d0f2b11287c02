/** The deterministic state machine of a shard. It uses no clock, thread, socket or randomness. */
package org.mailrewind.shard.machine;
