package org.mailrewind.managesieve;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.BlockingConnection;

/** Reads one command's atoms and strings (RFC 5804 section 4). A refused command is consumed whole. */
final class CommandReader {
    private static final int MAX_WORD_COUNT = 3;
    private static final int MEMORY_STEP_BYTES = 8192;
    private static final long MAX_LITERAL_BYTES = 0xFFFF_FFFFL;

    private final BlockingConnection connection;
    private final int maxWordBytes;
    private final MemoryBudget.Reservation memory;
    private final ByteString.Output word = ByteString.newOutput();
    private @Nullable CommandException refusal;

    CommandReader(BlockingConnection connection, int maxWordBytes, MemoryBudget.Reservation memory) {
        this.connection = connection;
        this.maxWordBytes = maxWordBytes;
        this.memory = memory;
    }

    List<String> readWords() throws IOException, InterruptedException, CommandException {
        List<String> words = new ArrayList<>();
        for (int next = connection.readByte(); next != '\n'; next = connection.readByte()) {
            if (next == ' ' || next == '\r') {
                continue;
            }
            word.reset();
            switch (next) {
                case '"' -> readQuotedString();
                case '{' -> readLiteral();
                default -> readAtom(next);
            }
            ByteString bytes = word.toByteString();
            if (words.size() == MAX_WORD_COUNT) {
                recordRefusal("", "No command takes more than two arguments");
            } else if (!bytes.isValidUtf8()) {
                recordRefusal("", "Names and scripts must be UTF-8 text");
            } else {
                words.add(bytes.toStringUtf8());
            }
        }
        if (refusal != null) {
            throw refusal;
        }
        return words;
    }

    private void readAtom(int firstByte) throws IOException, InterruptedException {
        appendByte(firstByte);
        while (" \r\n".indexOf(connection.peekByte()) < 0) {
            appendByte(connection.readByte());
        }
    }

    private void readQuotedString() throws IOException, InterruptedException {
        while (connection.peekByte() != '\n') {
            int next = connection.readByte();
            if (next == '"') {
                return;
            }
            if (next == '\\' && "\"\\".indexOf(connection.peekByte()) < 0) {
                recordRefusal("", "In a quoted string, a backslash must precede a quote or a backslash");
            } else {
                appendByte(next == '\\' ? connection.readByte() : next);
            }
        }
        recordRefusal("", "A quoted string lacks its closing quote");
    }

    /** Both {@code {n+}} and the {@code {n}} of older clients are followed by their bytes at once. */
    private void readLiteral() throws IOException, InterruptedException, CommandException {
        long sizeBytes = 0;
        while (connection.peekByte() >= '0' && connection.peekByte() <= '9' && sizeBytes <= MAX_LITERAL_BYTES) {
            sizeBytes = 10 * sizeBytes + connection.readByte() - '0';
        }
        skipOptionalByte('+');
        boolean isValid = sizeBytes <= MAX_LITERAL_BYTES && connection.readByte() == '}';
        if (isValid) {
            skipOptionalByte('\r');
        }
        if (!isValid || connection.readByte() != '\n') {
            // The rest of the input could be a script's lines, which must not run as commands.
            throw CommandException.createFatalError("", "Expected {SIZE+} and a line break");
        }
        for (long index = 0; index < sizeBytes; index++) {
            appendByte(connection.readByte());
        }
    }

    private void skipOptionalByte(char expected) throws IOException, InterruptedException {
        if (connection.peekByte() == expected) {
            connection.readByte();
        }
    }

    private void appendByte(int value) {
        if (refusal != null) {
            return;
        }
        if (word.size() == maxWordBytes) {
            recordRefusal("QUOTA/MAXSIZE", "An argument must not exceed " + maxWordBytes + " bytes");
        } else if (word.size() % MEMORY_STEP_BYTES == MEMORY_STEP_BYTES - 1
                && !memory.tryGrow(4L * MEMORY_STEP_BYTES)) {
            // The factor covers the bytes, their UTF-16 text and the request to the shard.
            recordRefusal("TRYLATER", "The server has no free memory; try again later");
        } else {
            word.write(value);
        }
    }

    private void recordRefusal(String code, String text) {
        if (refusal == null) {
            refusal = CommandException.createRefusal(code, text);
        }
    }
}
