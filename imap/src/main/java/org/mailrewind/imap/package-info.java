/** IMAP sessions. */
package org.mailrewind.imap;
