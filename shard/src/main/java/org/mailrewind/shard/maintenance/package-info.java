/** Background tasks: retention, erasure, scrubbing, compaction and replica comparison. */
package org.mailrewind.shard.maintenance;
