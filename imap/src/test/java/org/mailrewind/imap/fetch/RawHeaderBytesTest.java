package org.mailrewind.imap.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.mime.MimePart;

class RawHeaderBytesTest {
    @ParameterizedTest
    @CsvSource({"ISO-8859-1, Jörg Müller", "UTF-8, Åsa à", "KOI8-R, Иван"})
    void namesAndParametersKeepTheirBytes(Charset charset, String name) {
        String email = "To: NAME <a@x>\r\nCc: b@x (NAME)\r\nContent-Type: text/plain; name=\"NAME\"\r\n\r\n";
        MimePart part =
                MimePart.parse(ByteBuffer.wrap(email.replace("NAME", name).getBytes(charset)));
        String literal = "{" + name.getBytes(charset).length + "}\r\n" + name;

        assertThat(ResponseWriter.encode(writer -> EnvelopeWriter.write(writer, part.getHeaders(), () -> {})))
                .asString(charset)
                .contains(literal + " NIL \"a\"", literal + " NIL \"b\"");
        assertThat(ResponseWriter.encode(writer -> new BodyStructureWriter(writer, true, false, () -> {}).write(part)))
                .asString(charset)
                .contains("\"name\" " + literal);
    }
}
