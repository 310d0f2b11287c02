/** The state of one IMAP session, and its synchronization with the mailbox's shard. */
package org.mailrewind.imap.session;
