/** SEARCH keys: their syntax, and their evaluation against a message. */
package org.mailrewind.imap.search;
