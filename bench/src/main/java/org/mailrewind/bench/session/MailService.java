package org.mailrewind.bench.session;

/** A way to reach the mailboxes. Sessions connect on first use. Thread-safe. */
public interface MailService extends AutoCloseable {
    MailboxSession openMailbox(String address, CommandRunner runner);

    DeliverySession openDelivery(CommandRunner runner);

    /** Releases what the sessions share. */
    @Override
    default void close() {}
}
