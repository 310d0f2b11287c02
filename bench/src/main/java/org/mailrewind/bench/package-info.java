/** The load generator and the demo. */
package org.mailrewind.bench;
