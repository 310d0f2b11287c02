/** The Sieve filter compiler and evaluator. No I/O. */
package org.mailrewind.sieve;
