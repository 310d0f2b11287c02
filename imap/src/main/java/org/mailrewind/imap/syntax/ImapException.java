package org.mailrewind.imap.syntax;

/** Ends a command with a status other than OK. The message is the response text, with any response code. */
public final class ImapException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** {@code NO} and {@code BAD} mean that nothing was applied. {@code BYE} closes the connection. */
    public enum Status {
        NO,
        BAD,
        BYE
    }

    private final Status status;
    private final String text;

    private ImapException(Status status, String text) {
        super(text, null, false, false);
        this.status = status;
        this.text = text;
    }

    public static ImapException no(String text) {
        return new ImapException(Status.NO, text);
    }

    public static ImapException bad(String text) {
        return new ImapException(Status.BAD, text);
    }

    public static ImapException bye(String text) {
        return new ImapException(Status.BYE, text);
    }

    public Status getStatus() {
        return status;
    }

    public String getText() {
        return text;
    }
}
