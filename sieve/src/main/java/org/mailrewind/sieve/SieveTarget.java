package org.mailrewind.sieve;

import java.util.List;

/**
 * One destination of a delivery.
 *
 * @param folder the folder name, with INBOX (also as a parent) in upper case
 * @param flags distinct valid IMAP flags; system flags have their standard spelling, such as {@code \Seen}
 * @param create whether to create the folder if it is missing (RFC 5490 {@code :create})
 */
public record SieveTarget(String folder, List<String> flags, boolean create) {}
