/** Benchmarks of ordinary service, which work against any IMAP and LMTP server. */
package org.mailrewind.bench.serve;
