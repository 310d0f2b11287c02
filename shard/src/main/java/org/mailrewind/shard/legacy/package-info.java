/**
 * How releases 0.1.0 to 0.3.0 applied writes. Their replicas apply the same log during an upgrade, so this code is frozen:
 * it must write exactly their rows.
 */
package org.mailrewind.shard.legacy;
