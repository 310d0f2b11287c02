/** Repairs damaged values, logs history gaps, and keeps the mail of discarded replicas. */
package org.mailrewind.shard.recovery;
