package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MimePartTest {
    private static MimePart parse(String email) {
        byte[] bytes = email.getBytes(UTF_8);
        return MimePart.parse(ByteBuffer.allocateDirect(bytes.length).put(bytes).flip());
    }

    private static String decode(ByteBuffer bytes) {
        return UTF_8.decode(bytes).toString();
    }

    /** An inner part's lines change after they have been counted, which shows whether the outer parts read them again. */
    @Test
    void nestedPartsCountEachLineOnce() {
        byte[] email = ("Content-Type: message/rfc822\r\n\r\n".repeat(3) + "\r\none\r\ntwo\r\n").getBytes(UTF_8);
        List<MimePart> parts = MimePart.parse(ByteBuffer.wrap(email)).flatten();
        assertThat(parts.getLast().countBodyLines()).isEqualTo(2);

        email[email.length - 1] = ' ';

        assertThat(parts).extracting(MimePart::countBodyLines).containsExactly(7, 5, 3, 2);
    }

    private static List<String> listTypes(MimePart root) {
        return root.flatten().stream()
                .map(part -> part.getType() + "/" + part.getSubtype())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\n"})
    void scansNestedPartsWhoseBoundariesShareAPrefix(String lineEnding) {
        MimePart root = parse("""
                Content-Type: Multipart/Mixed; boundary=b

                preamble
                --b
                Content-Type: text/plain; charset=iso-8859-1
                Content-Transfer-Encoding: Quoted-Printable

                caf=E9 =
                1=2
                --b
                Content-Type: message/rfc822

                Content-Type: multipart/alternative; boundary="b2"

                --b2

                line 1
                line 2

                --b2--
                --b--
                epilogue""".replace("\n", lineEnding));

        assertThat(listTypes(root))
                .containsExactly(
                        "multipart/mixed", "text/plain", "message/rfc822", "multipart/alternative", "text/plain");
        assertThat(decode(root.getPreamble())).isEqualTo("preamble");
        assertThat(decode(root.getEpilogue())).isEqualTo("epilogue");
        assertThat(decode(root.getChildren().getFirst().decodeText(_ -> {}).toBuffer()))
                .isEqualTo("café 1=2");
        MimePart inner = root.flatten().getLast();
        assertThat(decode(inner.getBody())).isEqualTo("line 1" + lineEnding + "line 2" + lineEnding);
        assertThat(inner.countBodyLines()).isEqualTo(2);
    }

    @Test
    void outerDelimiterEndsUnclosedInnerMultipartAndHeaderBlock() {
        MimePart root = parse("""
                Content-Type: multipart/digest; boundary=outer

                --outer
                Content-Type: multipart/mixed; boundary=inner

                --inner
                Content-Type: image/png
                --outer

                Subject: enclosed

                text""");
        assertThat(listTypes(root))
                .containsExactly("multipart/digest", "multipart/mixed", "image/png", "message/rfc822", "text/plain");
        assertThat(decode(root.flatten().getLast().getBody())).isEqualTo("text");
    }

    @Test
    void multipartWithoutDelimitersHasOneEmptyChild() {
        MimePart root = parse("Content-Type: multipart/mixed\r\n\r\ntext");
        assertThat(listTypes(root)).containsExactly("multipart/mixed", "text/plain");
        assertThat(decode(root.getBody())).isEqualTo("text");
        assertThat(decode(root.getChildren().getFirst().getBody())).isEmpty();
    }

    @Test
    void boundsDepthAndPartCount() {
        MimePart deep = parse("Content-Type: message/rfc822\r\n\r\n".repeat(100_000));
        assertThat(listTypes(deep)).hasSize(MimePart.MAX_DEPTH + 1).endsWith("application/octet-stream");

        MimePart wide = parse("Content-Type: multipart/mixed; boundary=b\r\n\r\n" + "--b\r\n\r\nx\r\n".repeat(100_000));
        assertThat(wide.flatten()).hasSize(MimePart.MAX_PART_COUNT);
        assertThat(wide.getChildren().getLast().getEnd()).isEqualTo(wide.getEnd());
    }

    @Test
    void decodesBase64OfEveryLengthAndLineWidth() {
        Random random = new Random(1);
        for (int length = 0; length < 200; length++) {
            byte[] content = new byte[length];
            random.nextBytes(content);
            String encoded =
                    Base64.getEncoder().encodeToString(content).replaceAll(".{" + (1 + length % 9) + "}", "$0\r\n");
            assertThat(parse("Content-Transfer-Encoding: base64\r\n\r\n" + encoded)
                            .decodeContent())
                    .isEqualTo(ByteBuffer.wrap(content));
        }
    }

    @Test
    void quotedPrintableDropsOnlyUnencodedTrailingSpaces() {
        String email = "Content-Transfer-Encoding: quoted-printable\r\n\r\na \t\r\nb=20 \nc =\r\nd";
        ByteBuffer decoded = MimePart.parse(UTF_8.encode(email)).decodeContent();
        assertThat(UTF_8.decode(decoded).toString()).isEqualTo("a\r\nb \nc d");
    }

    @Test
    void encodedBoundaryWithCharsetAndLanguageDelimitsParts() {
        MimePart root = MimePart.parse(
                UTF_8.encode(
                        "Content-Type: multipart/mixed; boundary*=us-ascii'en'a%3Db\r\n\r\n--a=b\r\n\r\n1\r\n--a=b\r\n\r\n2\r\n--a=b--"));

        assertThat(root.getChildren()).hasSize(2);
    }

    @Test
    void utf7StreamEqualsTheWholeConversion() throws IOException {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("+" + "AGEAYgDp".repeat(10_000) + "-");
        for (int index = 0; index < 300_000; index++) {
            text.append("+-A Ok".charAt(random.nextInt(6)));
        }
        ByteBuffer email = UTF_8.encode("Content-Type: text/plain; charset=UTF-7\r\n\r\n" + text);
        String expected = Utf7.convertToUtf8(ByteRange.of(text.toString())).toString();

        assertThat(expected).startsWith("abéabé");
        assertThat(MimePart.parse(email).openText().readAllAsString().equals(expected))
                .isTrue();
    }

    @Test
    void scanOfManyHyphenLinesReportsItsProgress() {
        ByteBuffer email =
                UTF_8.encode("Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\n" + "--a\r\n".repeat(10_000));
        int[] callCount = {0};

        MimePart.parse(email, DecodingVersion.LATEST, _ -> {}, () -> callCount[0]++);

        assertThat(callCount[0]).isGreaterThan(100);
    }
}
