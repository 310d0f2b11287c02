/** The client of the admin HTTP API. */
package org.mailrewind.cli.api;
