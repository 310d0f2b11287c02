/** A cluster on this machine: its directory, its configuration files and its processes. */
package org.mailrewind.cli.local;
