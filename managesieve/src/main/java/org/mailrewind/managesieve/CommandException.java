package org.mailrewind.managesieve;

/** Ends a command with {@code NO}, or the session with {@code BYE}. */
final class CommandException extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean endsSession;
    private final String code;

    private CommandException(boolean endsSession, String code, String text) {
        super(text, null, false, false);
        this.endsSession = endsSession;
        this.code = code;
    }

    /** {@code code} is a response code of RFC 5804 1.3, or empty. */
    static CommandException createRefusal(String code, String text) {
        return new CommandException(false, code, text);
    }

    static CommandException createFatalError(String code, String text) {
        return new CommandException(true, code, text);
    }

    boolean endsSession() {
        return endsSession;
    }

    String formatResponse() {
        return Responses.formatStatus(endsSession ? "BYE" : "NO", code, String.valueOf(getMessage()));
    }
}
