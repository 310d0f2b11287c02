/** The undo benchmark's phases, for one load process or several. */
package org.mailrewind.bench.undo;
