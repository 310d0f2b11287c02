/** A group's configuration, and the choice of its next one. */
package org.mailrewind.raft.membership;
