package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentStreamTest {
    @ParameterizedTest
    @ValueSource(strings = {"base64", "quoted-printable", "8bit"})
    void piecesAddUpToTheWholeContent(String encoding) throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            StringBuilder body = new StringBuilder();
            random.ints(20L * ContentStream.MAX_PIECE_BYTES, 0, 10)
                    .forEach(index -> body.append("==4Ax/ \t\r\n".charAt(index)));
            MimePart part = MimePart.parse(UTF_8.encode("Content-Transfer-Encoding: " + encoding + "\r\n\r\n" + body));

            assertThat(ByteBuffer.wrap(part.openContent().readAllBytes())).isEqualTo(part.decodeContent());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"windows-1251", "UTF-16BE", "GB18030", "ISO-2022-JP"})
    void largeTextConvertsLikeAString(String charsetName) throws IOException {
        Charset charset = Charset.forName(charsetName);
        byte[] header = ("Content-Type: text/plain; charset=" + charsetName + "\r\n\r\n").getBytes(UTF_8);
        byte[] body = "Привет 日本 😀!".repeat(50_000).getBytes(charset);
        String expected = new String(body, charset);
        MimePart part = MimePart.parse(ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .flip());

        assertThat(part.decodeText(_ -> {}).toBuffer()).isEqualTo(UTF_8.encode(expected));
        assertThat(part.openText().readAllAsString()).isEqualTo(expected);
    }
}
