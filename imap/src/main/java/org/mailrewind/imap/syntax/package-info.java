/** The IMAP wire format: tokens of commands and of responses. No I/O and no session state. */
package org.mailrewind.imap.syntax;
