/** Continuous backup of every Raft group, and its restore. */
package org.mailrewind.backup;
