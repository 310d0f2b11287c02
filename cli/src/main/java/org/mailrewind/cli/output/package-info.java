/** Terminal and JSON output. */
package org.mailrewind.cli.output;
