package org.mailrewind.sieve;

import java.util.Locale;
import java.util.Objects;
import org.mailrewind.sieve.Token.Kind;

/** Splits a script into tokens (RFC 5228 8.1). A byte order mark and any style of line ending are accepted. */
final class Lexer {
    private static final String PUNCTUATION = ";,()[]{}";

    private final String source;
    private int index;
    private int line = 1;
    private int lineStart;
    private int tokenLine;
    private int tokenColumn;

    Lexer(String source) {
        this.source = source.replaceFirst("^\uFEFF", "").replace("\r\n", "\n").replace('\r', '\n');
    }

    Token readToken() throws SieveSyntaxException {
        skipWhitespaceAndComments();
        if (index == source.length()) {
            return createToken(Kind.END, "");
        }
        char first = peek();
        if (PUNCTUATION.indexOf(first) >= 0) {
            return createToken(Kind.PUNCTUATION, String.valueOf(consume()));
        }
        if (first == '"') {
            return readQuotedString();
        }
        if (isDigit(first)) {
            return readNumber();
        }
        if (first == ':') {
            consume();
            return createToken(Kind.TAG, ":" + readIdentifier());
        }
        String identifier = readIdentifier();
        if (identifier.isEmpty()) {
            int codePoint = source.codePointAt(index);
            throw createError(String.format(
                    Locale.ROOT,
                    "unexpected character U+%04X (%s); write strings in straight double quotes and comments after #",
                    codePoint,
                    Objects.requireNonNullElse(Character.getName(codePoint), "unassigned")));
        }
        return identifier.equals("text") && peek() == ':'
                ? readMultilineString()
                : createToken(Kind.IDENTIFIER, identifier);
    }

    private void skipWhitespaceAndComments() throws SieveSyntaxException {
        while (true) {
            tokenLine = line;
            tokenColumn = index - lineStart + 1;
            if (peek() == ' ' || peek() == '\t' || peek() == '\n') {
                consume();
            } else if (peek() == '#') {
                readLine();
            } else if (source.startsWith("/*", index)) {
                int close = source.indexOf("*/", index + 2);
                if (close < 0) {
                    throw createError("this comment has no closing */");
                }
                while (index < close + 2) {
                    consume();
                }
            } else {
                return;
            }
        }
    }

    private String readIdentifier() {
        int start = index;
        while (isDigit(peek()) || peek() == '_' || (peek() < 0x80 && Character.isLetter(peek()))) {
            consume();
        }
        return source.substring(start, index).toLowerCase(Locale.ROOT);
    }

    private Token readNumber() throws SieveSyntaxException {
        int start = index;
        while (isDigit(peek())) {
            consume();
        }
        String digits = source.substring(start, index);
        long multiplier = switch (readIdentifier()) {
            case "" -> 1;
            case "k" -> 1L << 10;
            case "m" -> 1L << 20;
            case "g" -> 1L << 30;
            default -> throw createError("a number may end only with K, M or G");
        };
        try {
            return createToken(Kind.NUMBER, Long.toString(Math.multiplyExact(Long.parseLong(digits), multiplier)));
        } catch (NumberFormatException | ArithmeticException e) {
            throw createError("a number must not exceed " + Long.MAX_VALUE);
        }
    }

    private Token readQuotedString() throws SieveSyntaxException {
        consume();
        StringBuilder text = new StringBuilder();
        while (index < source.length()) {
            char next = consume();
            if (next == '"') {
                return createToken(Kind.STRING, text.toString().replace("\n", "\r\n"));
            }
            text.append(next == '\\' && index < source.length() ? consume() : next);
        }
        throw createError("this string has no closing quote");
    }

    private Token readMultilineString() throws SieveSyntaxException {
        consume();
        String rest = readLine().strip();
        if (!rest.isEmpty() && !rest.startsWith("#")) {
            throw createError("the content of a text: string must start on the next line");
        }
        StringBuilder text = new StringBuilder();
        while (index < source.length()) {
            String content = readLine();
            if (content.equals(".")) {
                return createToken(Kind.STRING, text.toString());
            }
            text.append(content, content.startsWith("..") ? 1 : 0, content.length())
                    .append("\r\n");
        }
        throw createError("this text: string has no closing line with a single dot");
    }

    /** Returns the rest of the line and consumes its ending. */
    private String readLine() {
        int start = index;
        while (index < source.length()) {
            if (consume() == '\n') {
                return source.substring(start, index - 1);
            }
        }
        return source.substring(start);
    }

    private char peek() {
        return index < source.length() ? source.charAt(index) : '\0';
    }

    private char consume() {
        char next = source.charAt(index++);
        if (next == '\n') {
            line++;
            lineStart = index;
        }
        return next;
    }

    private static boolean isDigit(char value) {
        return value >= '0' && value <= '9';
    }

    private Token createToken(Kind kind, String text) {
        return new Token(kind, text, tokenLine, tokenColumn);
    }

    private SieveSyntaxException createError(String reason) {
        return new SieveSyntaxException(tokenLine, tokenColumn, reason);
    }
}
