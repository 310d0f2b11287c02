/** FETCH data items: their syntax, and their values for a message. */
package org.mailrewind.imap.fetch;
