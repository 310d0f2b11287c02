/** Commands and the local cluster launcher. */
package org.mailrewind.cli;
