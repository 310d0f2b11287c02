/** The threads, the CPUs and the tick period that all replicas of a process share. */
package org.mailrewind.raft.concurrent;
