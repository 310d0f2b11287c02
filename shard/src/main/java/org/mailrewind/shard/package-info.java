/** The shard state machine, request handling, replay and cutover workers. */
package org.mailrewind.shard;
