package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.mime.Address.GroupEnd;
import org.mailrewind.mime.Address.GroupStart;
import org.mailrewind.mime.Address.Mailbox;
import org.mailrewind.mime.ParameterizedValue.Parameter;

class HeaderBlockTest {
    private static HeaderField parseField(String value) {
        return HeaderBlock.of(("X: " + value + "\r\n").getBytes(UTF_8)).findFirst("x");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\n"})
    void unfoldsFieldsAndStopsAtBlankLine(String lineEnding) {
        String header = "no colon\nSUBJECT : one\n two \nTo:\nto: b\n\n".replace("\n", lineEnding);
        ByteBuffer email =
                ByteBuffer.wrap(("??" + header + "Body: x").getBytes(UTF_8)).position(2);

        assertThat(HeaderBlock.findEnd(email)).isEqualTo(2 + header.length());
        for (ByteBuffer buffer : List.of(email, email.asReadOnlyBuffer())) {
            HeaderBlock block = HeaderBlock.of(buffer);
            assertThat(block.streamFields()).map(HeaderField::getName).containsExactly("SUBJECT", "To", "to");
            assertThat(block.findText("Subject")).isEqualTo("one two");
            assertThat(block.streamFields("TO")).map(HeaderField::getValue).containsExactly("", "b");
            assertThat(block.findFirst("To").getRawBytes()).asString(UTF_8).isEqualTo("To:" + lineEnding);
        }
    }

    @Test
    void headerWithoutBlankLineEndsAtLimit() {
        byte[] email = "A: b\r\nC: d".getBytes(UTF_8);
        assertThat(HeaderBlock.findEnd(ByteBuffer.wrap(email))).isEqualTo(email.length);
        assertThat(HeaderBlock.of(email).findText("c")).isEqualTo("d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            =?utf-8?q?caf=C3=A9_au?= lait                 | café au lait
            =?ISO-8859-1?B?Y2Fm6Q==?=  =?utf-8*en?Q?_x?=  | café x
            =?utf-16be?q?=00?= =?UTF-16BE?q?=E9?=         | é
            =?utf-16?B?/v8AYQ==?= =?utf-16?B?//5iAA==?=   | ab
            =?utf-16?q?=00?= =?utf-16?q?=FE=FF=21?=       | þＡ
            =?utf-32?B?AAAAYQ==?= =?utf-32?B?//4AAGIAAAA=?= | ab
            =?UTF-7?Q?Gr+APwA3w-e_1+-1_+2D3eAA.?=         | Grüße 1+1 😀.
            =?utf-7?Q?+AOk?= =?utf-7?B?dGU=?=             | éte
            =?unknown?q?abc?=                             | abc
            =?utf-8?x?abc?= why? =?                       | =?utf-8?x?abc?= why? =?
            Grüße                                         | Grüße
            """)
    void decodesEncodedWords(String value, String expected) {
        assertThat(parseField(value).decodeText()).isEqualTo(expected);
    }

    @Test
    void earlierDecodingKeepsTheByteOrderMarkOfALaterWord() {
        assertThat(parseField("=?utf-16?B?/v8AYQ==?= =?utf-16?B?/v8AYQ==?=")
                        .decodeValue(DecodingVersion.RELEASE_0_2)
                        .toByteArray())
                .asHexString()
                .isEqualTo("61EFBBBF61");
    }

    @Test
    void parsesAddressLists() {
        String value = "\"Doe, J \\\"x\\\"\" <j@a.example>, b . c@a.example (Bé), Team: <@r1,@r2:m@x>, n@[::1];,"
                + " Empty:;, local, p@q <r@s>, <>";
        assertThat(parseField(value).parseAddresses())
                .containsExactly(
                        new Mailbox("Doe, J \"x\"", null, "j", "a.example"),
                        new Mailbox("Bé", null, "b.c", "a.example"),
                        new GroupStart("Team"),
                        new Mailbox(null, "@r1,@r2", "m", "x"),
                        new Mailbox(null, null, "n", "[::1]"),
                        new GroupEnd(),
                        new GroupStart("Empty"),
                        new GroupEnd(),
                        new Mailbox(null, null, "local", ""),
                        new Mailbox("p@q", null, "r", "s"),
                        new Mailbox(null, null, "", ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Sat, 24 Mar 2007 23:00:00 +0200        | 2007-03-24T23:00+02:00
            Thu,  7 Jan 2027 01:02:03 -0000 (UTC)  | 2027-01-07T01:02:03Z
            7 jan 99 01:02 EST                     | 1999-01-07T01:02-05:00
            Mon, 7 Jan 2027 01:02:03 GMT           | 2027-01-07T01:02:03Z
            7 Jan 2027 01:02:03                    | 2027-01-07T01:02:03Z
            yesterday                              |
            """)
    void parsesDates(String value, OffsetDateTime expected) {
        assertThat(parseField(value).parseDate()).isEqualTo(expected);
    }

    @Test
    void parsesParameters() {
        assertThat(parseField("Text/Plain (c); Name=\"é; \\\"b\\\"\";\r\n x*0=1;")
                        .parseParameterizedValue())
                .isEqualTo(new ParameterizedValue(
                        "Text/Plain",
                        List.of(
                                new Parameter("Name", new String("é; \"b\"".getBytes(UTF_8), ISO_8859_1)),
                                new Parameter("x*0", "1"))));
    }

    @ParameterizedTest
    @CsvSource({"(c) <a@b> (d), <a@b>", "a@b, a@b", "<>,", "'',"})
    void findsMessageId(String value, String expected) {
        assertThat(HeaderBlock.of(("Message-Id: " + value).getBytes(UTF_8)).findMessageId())
                .isEqualTo(expected);
    }

    @Test
    void firstAddressOfALongListNeedsNoObjectsForTheRest() {
        byte[] header = ("From: " + "a,".repeat(500_000) + "\r\n").getBytes(UTF_8);
        HeaderBlock block = HeaderBlock.of(header);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        Optional<Address> first = block.parseRawAddresses("From", () -> {}).findFirst();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8L * header.length);
        assertThat(first).contains(new Mailbox(null, null, "a", ""));
    }

    @Test
    void longValueIsDecodedInBoundedPieces() {
        HeaderField field = parseField("=?tis-620?q?=A1=A1?= a ".repeat(50_000) + "b".repeat(500_000));

        List<String> pieces = field.streamTextPieces().toList();

        assertThat(pieces.stream().mapToInt(String::length).max().orElseThrow()).isLessThanOrEqualTo(128 * 1024);
        assertThat(String.join("", pieces).equals(field.decodeText())).isTrue();
    }

    @Test
    void longListWithoutAddressesReportsProgress() {
        AtomicInteger callCount = new AtomicInteger();
        HeaderBlock block = HeaderBlock.of(("From: " + ",".repeat(100_000)).getBytes(StandardCharsets.UTF_8));

        assertThat(block.parseRawAddresses("From", callCount::incrementAndGet)).isEmpty();
        assertThat(callCount).hasValueGreaterThan(100);
    }
}
