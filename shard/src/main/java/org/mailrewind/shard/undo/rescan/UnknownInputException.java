package org.mailrewind.shard.undo.rescan;

/** The input of an email's first scan cannot be rebuilt, so the email keeps its header fields. */
final class UnknownInputException extends Exception {
    private static final long serialVersionUID = 1;

    /** {@code reason} is logged and shown to operators, so it must not quote the email. */
    UnknownInputException(String reason) {
        super(reason);
    }
}
