/** Serves the mailbox and control requests of a shard that this node leads. */
package org.mailrewind.shard.request;
