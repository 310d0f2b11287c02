package org.mailrewind.smtp;

/** Refuses a command; the session continues. */
final class CommandException extends Exception {
    private static final long serialVersionUID = 1;

    private final int code;
    private final String text;

    CommandException(Reply reply) {
        super(reply.text(), null, false, false);
        code = reply.code();
        text = reply.text();
    }

    Reply getReply() {
        return new Reply(code, text);
    }
}
