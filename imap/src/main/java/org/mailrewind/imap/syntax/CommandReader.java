package org.mailrewind.imap.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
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
    private static final int CRLF_BYTES = 2;
    private static final int MAX_LIST_ELEMENT_COUNT = 10_000;

    /** The objects of a parsed element take as much memory as this many bytes of a command. */
    private static final int ELEMENT_COMMAND_BYTES = 48;
    /** The rest of a refused command is read in pieces of this size. */
    private static final int DISCARD_BUFFER_BYTES = 4096;
    /** Holds the longest announcement of a literal, with its line terminator. */
    private static final int LINE_SUFFIX_BYTES = 32;

    /** The announcement of a literal whose bytes have not been read. */
    public record Literal(long sizeBytes, boolean synchronizing) {}

    private final CommandSource source;
    private final boolean utf8Names;
    private final int maxCommandBytes;
    private int usedBytes;
    private int elementBytes;
    private byte[] line = new byte[0];
    /** Whether {@code line} ended with its terminator, and not at a size limit. */
    private boolean lineComplete;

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
        loadNextLine();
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
        String name;
        try {
            // Replacement characters would give different byte strings the same name.
            name = UTF_8.newDecoder().decode(ByteBuffer.wrap(readStringBytes())).toString();
        } catch (CharacterCodingException _) {
            throw ImapException.no("[CANNOT] Folder name is not valid UTF-8");
        }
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
        return readList(elementReader, MAX_LIST_ELEMENT_COUNT, "elements");
    }

    /** Throws BAD before it reads more than {@code maxCount} elements, which {@code description} names. */
    public <T> List<T> readList(Supplier<T> elementReader, int maxCount, String description) {
        List<T> elements = new ArrayList<>();
        readEach(() -> {
            if (elements.size() == maxCount) {
                throw ImapException.bad("[LIMIT] A list takes " + maxCount + " " + description + " at most");
            }
            reserveElement(0);
            elements.add(elementReader.get());
        });
        return elements;
    }

    /**
     * Reserves the memory for one parsed element until the command ends.
     *
     * @param extraChars the text that the element holds beyond its own part of the command
     */
    public void reserveElement(int extraChars) {
        elementBytes += ELEMENT_COMMAND_BYTES + extraChars;
        source.reserveBytes(usedBytes + elementBytes);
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
        return readWholeLine();
    }

    /** Consumes the current line, and returns it. */
    public String readWholeLine() {
        position = line.length;
        return new String(line, US_ASCII);
    }

    /**
     * Skips the remaining lines and non-synchronizing literals of a refused command, in constant memory, so that their
     * bytes are never taken for commands.
     *
     * @return false if the literals exceed {@code maxLiteralBytes}, in which case the connection must close (RFC 7888)
     */
    public boolean discardRest(long maxLiteralBytes) {
        long remainingBytes = maxLiteralBytes;
        skipToLineEnd();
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
            source.readBytes(sizeBytes, _ -> {});
            setLine(source.readLine(DISCARD_BUFFER_BYTES));
            skipToLineEnd();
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
        loadNextLine();
        checkCommandSize();
    }

    /** A line that is cut at the limit raises {@code usedBytes} above {@code maxCommandBytes}. */
    private void loadNextLine() {
        setLine(source.readLine(maxCommandBytes - usedBytes + CRLF_BYTES));
        usedBytes += line.length;
    }

    /** Accepts a bare LF as the terminator, as typed into a terminal. */
    private void setLine(byte[] bytes) {
        int length = bytes.length;
        lineComplete = bytes[length - 1] == '\n';
        if (lineComplete) {
            length -= length >= CRLF_BYTES && bytes[length - CRLF_BYTES] == '\r' ? CRLF_BYTES : 1;
        }
        line = Arrays.copyOf(bytes, length);
        position = 0;
    }

    /** Leaves the end of the current line in {@code line}, where it may announce a literal. */
    private void skipToLineEnd() {
        while (!lineComplete) {
            int suffixLength = Math.min(line.length, LINE_SUFFIX_BYTES);
            byte[] piece = source.readLine(DISCARD_BUFFER_BYTES);
            setLine(ByteBuffer.allocate(suffixLength + piece.length)
                    .put(line, line.length - suffixLength, suffixLength)
                    .put(piece)
                    .array());
        }
    }

    /** Throws BAD if the lines so far are too long. The first line needs this call once its command is known. */
    public void checkCommandSize() {
        if (usedBytes > maxCommandBytes) {
            throw createTooBigError();
        }
    }

    private ImapException createTooBigError() {
        return ImapException.bad("[TOOBIG] Command is longer than " + maxCommandBytes + " bytes");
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
            throw createTooBigError();
        }
        source.reserveBytes(usedBytes + elementBytes + (int) literal.sizeBytes());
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
