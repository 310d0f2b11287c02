package org.mailrewind.sieve;

/**
 * A lexical token (RFC 5228 8.1).
 *
 * @param text identifiers and tags (with their colon) in lower case, numbers in decimal, strings without escapes
 */
record Token(Kind kind, String text, int line, int column) {
    private static final int MAX_QUOTED_CHARACTERS = 60;

    enum Kind {
        IDENTIFIER,
        TAG,
        NUMBER,
        STRING,
        PUNCTUATION,
        END
    }

    boolean isPunctuation(String symbol) {
        return kind == Kind.PUNCTUATION && text.equals(symbol);
    }

    SieveSyntaxException createError(String reason) {
        return new SieveSyntaxException(line, column, reason);
    }

    /** Returns the token for an error message: short, on one line and without control characters. */
    String describe() {
        if (kind == Kind.END) {
            return "the end of the script";
        }
        String shown = text.length() > MAX_QUOTED_CHARACTERS ? text.substring(0, MAX_QUOTED_CHARACTERS) + "..." : text;
        return kind == Kind.STRING ? '"' + shown.replaceAll("\\p{Cc}", "?") + '"' : "'" + shown + "'";
    }
}
