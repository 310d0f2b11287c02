/** The generated incident: its mailboxes, its mail and its two filters. Everything follows from a seed. */
package org.mailrewind.bench.incident;
