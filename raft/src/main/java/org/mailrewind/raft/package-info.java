/** The consensus adapter and the write-ahead log. */
package org.mailrewind.raft;
