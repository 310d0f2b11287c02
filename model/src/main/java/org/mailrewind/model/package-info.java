/** Ids, verbs, mailbox state and the apply function. No I/O. */
package org.mailrewind.model;
