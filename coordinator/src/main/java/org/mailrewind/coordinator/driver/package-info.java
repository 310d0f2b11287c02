/** The leader's work: it takes every shard to what the replicated state requires. */
package org.mailrewind.coordinator.driver;
