/** Latency measurements, and results that can be merged across load processes. */
package org.mailrewind.bench.report;
