/** The shard API, with routing and retries. */
package org.mailrewind.client;
