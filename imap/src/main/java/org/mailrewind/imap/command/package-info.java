/** One class per IMAP command or group of related commands, and the dispatcher that runs them. */
package org.mailrewind.imap.command;
