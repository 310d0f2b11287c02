package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.mailrewind.imap.command.CommandType;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.CommandSource;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;

/**
 * A Jazzer target. The input is what a client sends. Parsing fails only with an {@link ImapException}, whose response
 * is one line of printable ASCII, and always advances through the input.
 */
public final class ImapFuzzTarget {
    private static final int MAX_COMMAND_BYTES = 16 * 1024;

    private ImapFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        BufferSource source = new BufferSource(ByteBuffer.wrap(input));
        try {
            while (source.bytes.hasRemaining()) {
                parseCommand(new CommandReader(source, MAX_COMMAND_BYTES, input.length % 2 == 0));
            }
        } catch (ImapException e) {
            assertThat(e.getStatus()).isEqualTo(ImapException.Status.BYE);
        }
    }

    private static void parseCommand(CommandReader reader) {
        try {
            reader.readTag();
            CommandType.read(reader).parseArguments(reader);
        } catch (ImapException e) {
            ResponseWriter writer = new ResponseWriter(
                    response -> assertThat(response.toString(ISO_8859_1)).matches("[ -~]+\r\n"));
            writer.writeStatus(reader.getTag(), e.getStatus().name(), e.getText());
            writer.flush();
        }
        reader.discardRest(MAX_COMMAND_BYTES);
    }

    private record BufferSource(ByteBuffer bytes) implements CommandSource {
        @Override
        public byte[] readLine(int maxBytes) {
            int length = Unpooled.wrappedBuffer(bytes).bytesBefore((byte) '\n');
            if (length < 0) {
                throw ImapException.bye("no complete line");
            }
            byte[] line = new byte[Math.min(length + 1, maxBytes)];
            bytes.get(line);
            return line;
        }

        @Override
        public void readBytes(long sizeBytes, Consumer<ByteBuffer> consumer) {
            if (sizeBytes > bytes.remaining()) {
                throw ImapException.bye("incomplete literal");
            }
            byte[] literal = new byte[(int) sizeBytes];
            bytes.get(literal);
            consumer.accept(ByteBuffer.wrap(literal));
        }

        @Override
        public void reserveBytes(int sizeBytes) {}

        @Override
        public void requestLiteral() {}
    }
}
