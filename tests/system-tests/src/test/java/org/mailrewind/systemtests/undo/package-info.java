/** The undo rules and the operator's undo commands, on real processes. */
package org.mailrewind.systemtests.undo;
