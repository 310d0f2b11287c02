package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DataReaderTest {
    @Test
    void recoversStuffedContentFromAnySegmentation() {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            StringBuilder content = new StringBuilder();
            random.ints(random.nextInt(16), 0, 4).forEach(index -> content.append("\r\n.x".charAt(index)));
            content.append("\r\n");
            String wire = content.toString().replaceAll("(^|\n)\\.", "$1..") + ".\r\nQUIT";

            StringBuilder received = new StringBuilder();
            DataReader reader = new DataReader(bytes -> received.append(ISO_8859_1.decode(bytes)));
            ByteBuf input = Unpooled.copiedBuffer(wire, ISO_8859_1).writerIndex(0);
            while (!reader.readContent(input)) {
                assertThat(input.writerIndex()).isLessThan(wire.length());
                input.writerIndex(Math.min(wire.length(), input.writerIndex() + 1 + random.nextInt(5)));
            }
            assertThat(received).hasToString(content.toString());
            assertThat(wire.substring(input.readerIndex())).isEqualTo("QUIT");
        }
    }

    @Test
    void keepsTwoDotsAfterABareLfOnceASingleDotHasShownThatTheClientDoesNotStuffThere() {
        StringBuilder received = new StringBuilder();
        new DataReader(bytes -> received.append(ISO_8859_1.decode(bytes)))
                .readContent(Unpooled.copiedBuffer("a\n.b\n..c\r\n..d\r\n.\r\n", ISO_8859_1));
        assertThat(received).hasToString("a\n.b\n..c\r\n.d\r\n");
    }
}
