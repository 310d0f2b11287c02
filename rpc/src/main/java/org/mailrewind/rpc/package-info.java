/** The transport between nodes. */
package org.mailrewind.rpc;
