package org.mailrewind.imap.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.mailrewind.model.FolderNames;

/**
 * Reads the tokens of one command (RFC 9051 section 9), pulling further lines and literals from its source on demand.
 * A command can therefore be refused before its literal is requested. Syntax errors are thrown as BAD.
 */
public final class CommandReader {
    private static final String ATOM_SPECIALS = "(){%*\"\\]";
    private static final int MAX_TAG_CHARS = 256;
    private static final int MAX_NUMBER_DIGITS = 19;

    /** The announcement of a literal whose bytes have not been read. */
    public record Literal(long sizeBytes, boolean synchronizing) {}

    private final CommandSource source;
    private final boolean utf8Names;
    private final int maxCommandBytes;
    private int usedBytes;
    private byte[] line = new byte[0];
    private int position;
    private String tag = "*";

    /**
     * Reads the first line of a command.
     *
     * @param maxCommandBytes bounds the lines and the literals that are held in memory, together
     * @param utf8Names whether folder names are UTF-8 rather than modified UTF-7
     */
    public CommandReader(CommandSource source, int maxCommandBytes, boolean utf8Names) {
        this.source = source;
        this.maxCommandBytes = maxCommandBytes;
        this.utf8Names = utf8Names;
        readNextLine();
    }

    /** Reads the tag and the space after it. */
    public void readTag() {
        String text = readWhile(c -> (isAtomChar(c) || c == ']') && c != '+' && c < 0x80, "a tag");
        if (text.length() > MAX_TAG_CHARS) {
            throw ImapException.bad("Tag is longer than " + MAX_TAG_CHARS + " characters");
        }
        tag = text;
        expect(' ');
    }

    /** Returns the command's tag, or {@code *} if it has no valid one. */
    public String getTag() {
        return tag;
    }

    /** Returns the next byte without consuming it, or -1 at the end of the line. */
    public int peek() {
        return position < line.length ? line[position] & 0xFF : -1;
    }

    public boolean isAtDigit() {
        return isDigit(peek());
    }

    public boolean accept(char expected) {
        boolean found = peek() == expected;
        position += found ? 1 : 0;
        return found;
    }

    /** Consumes {@code prefix}, in any letter case, if the input continues with it. */
    public boolean accept(String prefix) {
        boolean found = position + prefix.length() <= line.length
                && new String(line, position, prefix.length(), US_ASCII).equalsIgnoreCase(prefix);
        position += found ? prefix.length() : 0;
        return found;
    }

    public void expect(char expected) {
        if (!accept(expected)) {
            throw createSyntaxError(expected == ' ' ? "a space" : "'" + expected + "'");
        }
    }

    /** Checks that the command has no further argument. Trailing spaces, which some clients send, are accepted. */
    public void expectEnd() {
        while (peek() == ' ') {
            position++;
        }
        if (peek() != -1) {
            throw createSyntaxError("the end of the command");
        }
    }

    public String readAtom() {
        return readWhile(c -> isAtomChar(c) && c < 0x80, "an atom");
    }

    /** Reads the name of a command, option or data item, and returns it in upper case. */
    public String readName() {
        return readWhile(c -> isAtomChar(c) && c < 0x80 && c != '[', "a name").toUpperCase(Locale.ROOT);
    }

    /** Reads a decimal number between {@code min} and {@code max} inclusive. */
    public long readNumber(long min, long max) {
        int start = position;
        long value = 0;
        while (isAtDigit() && position - start < MAX_NUMBER_DIGITS) {
            value = value * 10 + (line[position++] - '0');
        }
        // Nineteen digits overflow into the sign bit at most.
        if (position == start || isAtDigit() || value < min || value > max) {
            position = start;
            throw createSyntaxError("a number from " + min + " to " + max);
        }
        return value;
    }

    public long readModseq() {
        return readNumber(0, Long.MAX_VALUE);
    }

    /** Reads an atom, a quoted string or a literal. */
    public String readString() {
        return new String(readStringBytes(), UTF_8);
    }

    public byte[] readStringBytes() {
        return readStringOrAtom(c -> isAtomChar(c) || c == ']');
    }

    public String readFolderName() {
        String name = readString();
        String decoded = utf8Names ? name : ModifiedUtf7.decode(name);
        if (decoded == null) {
            throw ImapException.no("[CANNOT] Folder name is not valid modified UTF-7; write '&' as '&-'");
        }
        return FolderNames.normalize(decoded);
    }

    /** Reads a LIST reference or pattern. One that is not valid modified UTF-7 is taken literally. */
    public String readFolderPattern() {
        String pattern = new String(readStringOrAtom(c -> isAtomChar(c) || c == ']' || c == '%' || c == '*'), UTF_8);
        return utf8Names ? pattern : Objects.requireNonNullElse(ModifiedUtf7.decode(pattern), pattern);
    }

    /** Reads a parenthesized list, which may be empty. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        readEach(() -> elements.add(elementReader.get()));
        return elements;
    }

    /** Runs {@code elementReader} at each element of a parenthesized list, which may be empty. */
    public void readEach(Runnable elementReader) {
        expect('(');
        if (accept(')')) {
            return;
        }
        do {
            elementReader.run();
        } while (accept(' '));
        expect(')');
    }

    /** Parses the announcement that ends the line. The caller continues with {@link #streamLiteral}. */
    public Literal readLiteralPrefix() {
        expect('{');
        long sizeBytes = readNumber(0, Long.MAX_VALUE);
        boolean synchronizing = !accept('+');
        expect('}');
        if (peek() != -1) {
            throw createSyntaxError("the end of the line after a literal's size");
        }
        return new Literal(sizeBytes, synchronizing);
    }

    /** Passes the literal's bytes to {@code consumer} without holding them, and continues on the line after it. */
    public void streamLiteral(Literal literal, Consumer<ByteBuffer> consumer) {
        if (literal.synchronizing()) {
            source.requestLiteral();
        }
        source.readBytes(literal.sizeBytes(), consumer);
        readNextLine();
    }

    /** Reads the client's answer to a continuation request that is not for a literal. */
    public String readContinuationLine() {
        readNextLine();
        position = line.length;
        return new String(line, US_ASCII);
    }

    /**
     * Skips the non-synchronizing literals of a refused command, so that their bytes are never taken for commands.
     *
     * @return false if they exceed {@code maxLiteralBytes}, in which case the connection must close (RFC 7888)
     */
    public boolean discardRest(long maxLiteralBytes) {
        long remainingBytes = maxLiteralBytes;
        while (line.length >= 4 && line[line.length - 1] == '}' && line[line.length - 2] == '+') {
            int start = line.length - 2;
            while (start > 0 && isDigit(line[start - 1])) {
                start--;
            }
            int digitCount = line.length - 2 - start;
            if (start == 0 || digitCount == 0 || line[start - 1] != '{') {
                break;
            }
            long sizeBytes = digitCount < MAX_NUMBER_DIGITS
                    ? Long.parseLong(new String(line, start, digitCount, US_ASCII))
                    : Long.MAX_VALUE;
            if (sizeBytes > remainingBytes) {
                return false;
            }
            remainingBytes -= sizeBytes;
            streamLiteral(new Literal(sizeBytes, false), _ -> {});
        }
        return true;
    }

    public ImapException createSyntaxError(String expected) {
        return ImapException.bad("Expected " + expected + " at column " + (position + 1));
    }

    static boolean isAtomChar(int c) {
        return c > ' ' && c != 0x7F && ATOM_SPECIALS.indexOf(c) < 0;
    }

    private static boolean isDigit(int c) {
        return c >= '0' && c <= '9';
    }

    private void readNextLine() {
        line = source.readLine(maxCommandBytes - usedBytes);
        usedBytes += line.length;
        position = 0;
    }

    private byte[] readStringOrAtom(IntPredicate atomChars) {
        return switch (peek()) {
            case '"' -> readQuoted();
            case '{' -> readLiteral();
            default -> readBytesWhile(atomChars, "a string");
        };
    }

    private byte[] readQuoted() {
        expect('"');
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        while (!accept('"')) {
            accept('\\');
            if (peek() <= 0 || peek() == '\r') {
                throw createSyntaxError("a closing quote");
            }
            bytes.write(line[position++]);
        }
        return bytes.toByteArray();
    }

    private byte[] readLiteral() {
        Literal literal = readLiteralPrefix();
        if (literal.sizeBytes() > maxCommandBytes - usedBytes) {
            throw ImapException.bad("[TOOBIG] Command is longer than " + maxCommandBytes + " bytes");
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) literal.sizeBytes());
        usedBytes += bytes.capacity();
        streamLiteral(literal, bytes::put);
        return bytes.array();
    }

    private String readWhile(IntPredicate allowed, String description) {
        return new String(readBytesWhile(allowed, description), US_ASCII);
    }

    private byte[] readBytesWhile(IntPredicate allowed, String description) {
        int start = position;
        while (allowed.test(peek())) {
            position++;
        }
        if (position == start) {
            throw createSyntaxError(description);
        }
        return Arrays.copyOfRange(line, start, position);
    }
}
