/** The stored form of an undo notice, and its rendering as an email. No I/O. */
package org.mailrewind.store.notice;
