/** Frozen code that applies the commands of feature levels 1 to 3. Replicas diverge if its effects change. */
package org.mailrewind.shard.machine.legacy;
