/** Node configuration and wiring. */
package org.mailrewind.server;
