package org.mailrewind.smtp;

/**
 * A reply. Its text never repeats client input.
 *
 * @param text starts with the enhanced status code (RFC 2034) where one applies; LF separates lines
 */
record Reply(int code, String text) {
    static final Reply OK = new Reply(250, "2.0.0 OK");
    static final Reply SENDER_OK = new Reply(250, "2.1.0 Sender OK");
    static final Reply RECIPIENT_OK = new Reply(250, "2.1.5 Recipient OK");
    static final Reply CANNOT_VERIFY = new Reply(252, "2.5.0 Cannot verify an address; try RCPT");
    static final Reply START_DATA = new Reply(354, "Send the email, ending with <CRLF>.<CRLF>");
    static final Reply START_TLS = new Reply(220, "2.0.0 Ready to start TLS");
    static final Reply GOODBYE = new Reply(221, "2.0.0 Closing the connection");

    static final Reply TOO_MANY_CONNECTIONS = new Reply(421, "4.7.0 Too many connections; try again later");
    static final Reply TOO_MANY_ERRORS = new Reply(421, "4.7.0 Too many invalid commands; closing the connection");
    static final Reply IDLE_TIMEOUT = new Reply(421, "4.4.2 Idle timeout; closing the connection");
    static final Reply SHUTTING_DOWN = new Reply(421, "4.3.2 The server is shutting down; try again later");
    static final Reply UNAVAILABLE = new Reply(451, "4.3.0 The mailbox is unavailable; try again later");
    static final Reply NO_SPOOL_SPACE = new Reply(452, "4.3.1 No space to receive the email; try again later");

    /** Temporary, because the sender may be repeating a transaction that already reached this mailbox. */
    static final Reply OVER_QUOTA = new Reply(452, "4.2.2 The mailbox is over its quota; try again later");

    static final Reply HEADER_TOO_LARGE = new Reply(552, "5.3.4 The email's header is too large for the mail filter");
    static final Reply NO_SUCH_MAILBOX = new Reply(550, "5.1.1 No such mailbox here; this server does not relay");

    static Reply createSyntaxError(String text) {
        return new Reply(501, "5.5.4 " + text);
    }

    static Reply createSequenceError(String text) {
        return new Reply(503, "5.5.1 " + text);
    }

    static Reply createSizeError(int maxEmailBytes) {
        return new Reply(552, "5.3.4 The email exceeds the limit of " + maxEmailBytes + " bytes");
    }

    /** Whether the client sent something that is not a valid command. A valid pipeline can cause 503. */
    boolean isSyntaxError() {
        return code >= 500 && code <= 502;
    }

    String format() {
        int lastLineStart = text.lastIndexOf('\n') + 1;
        StringBuilder lines = new StringBuilder();
        text.substring(0, lastLineStart).lines().forEach(line -> lines.append(code + "-" + line + "\r\n"));
        return lines + (code + " " + text.substring(lastLineStart) + "\r\n");
    }
}
