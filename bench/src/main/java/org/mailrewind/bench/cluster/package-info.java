/** Starts and inspects a cluster the way an operator does: by running the command line in a child process. */
package org.mailrewind.bench.cluster;
