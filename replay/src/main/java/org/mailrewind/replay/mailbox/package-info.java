/** The replay of one mailbox, and the diff that results from it. */
package org.mailrewind.replay.mailbox;
