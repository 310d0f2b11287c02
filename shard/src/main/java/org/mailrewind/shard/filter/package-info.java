/** Runs Sieve filters for deliveries and for replay. */
package org.mailrewind.shard.filter;
