package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.EmailUploader;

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
            DataReader reader = new DataReader(
                    bytes -> received.append(ISO_8859_1.decode(bytes)), _ -> fail("no dot belongs to the content"));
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
        new DataReader(bytes -> received.append(ISO_8859_1.decode(bytes)), _ -> fail("no dot belongs to the content"))
                .readContent(Unpooled.copiedBuffer("a\n.b\n..c\r\n..d\r\n.\r\n", ISO_8859_1));
        assertThat(received).hasToString("a\n.b\n..c\r\n.d\r\n");
    }

    /** The larger contents go to the spool's file, one of them only with its restored dots. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20, EmailUploader.CHUNK_SIZE_BYTES / 2 - 100, 200_000})
    void laterSingleDotRestoresTheDotsBeforeIt(int lineCount, @TempDir Path directory) {
        String content = "\n..".repeat(lineCount) + "\r\n.a\n...b\n.c\n..d\r\n";
        StringBuilder stored = new StringBuilder();
        try (ContentSpool spool = new ContentSpool(new EmailSpool(directory, this))) {
            new DataReader(spool::append, dots -> spool.restoreDots((int) dots.endOffset(), (int) dots.count()))
                    .readContent(Unpooled.copiedBuffer(content.replace("\r\n.", "\r\n..") + ".\r\n", ISO_8859_1));
            spool.flush().join();
            spool.readContent(bytes -> stored.append(ISO_8859_1.decode(bytes))).join();
        }
        assertThat(stored).hasToString(content);
    }
}
