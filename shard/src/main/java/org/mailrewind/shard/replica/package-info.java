/** What every service of a replica uses: its access interface, the proposer, and the node's pools and options. */
package org.mailrewind.shard.replica;
