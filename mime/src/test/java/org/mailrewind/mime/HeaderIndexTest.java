package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class HeaderIndexTest {
    private static final List<String> NAMES =
            List.of("to", "x-a", "x-@", "received", "received-spf", "authentication-results", "x-[1]-long-name");

    /** Includes names that differ from an indexed one only in the letter case bit of a character that is no letter. */
    private static final List<String> LINE_STARTS = List.of(
            "To:",
            "TO :",
            "x-A:",
            "x-`:",
            "X-@:",
            "Received:",
            "RECEIVED-spf:",
            "Received\rSPF:",
            "Receivet:",
            "Authentication-Results:",
            "Authenticatiom-Results:",
            "X-[1]-Long-Name:",
            "X-{1]-Long-Name:",
            " ",
            "\t",
            "");

    private static final List<String> TOKENS = List.of(
            " ", "a@b.example", "<c@d>", ",", "g: e@f;", "=?utf-8?q?=C3=A9?=", "\"q", "ü", "\r", "x".repeat(900));

    @Test
    void agreesWithTheFieldsOfRandomBlocks() {
        SplittableRandom random = new SplittableRandom(1);
        HeaderNames names = new HeaderNames(NAMES);
        HeaderIndex index = new HeaderIndex();
        for (int trial = 0; trial < 2000; trial++) {
            HeaderBlock block = generateBlock(random);
            index.scan(block, names);
            for (int slot = 0; slot < NAMES.size(); slot++) {
                List<HeaderField> fields = block.streamFields(NAMES.get(slot)).toList();
                assertThat(index.getFieldCount(slot)).isEqualTo(fields.size());
                ByteRange[] values = index.decodeValues(slot, DecodingVersion.LATEST);
                assertThat(index.parseMailboxes(slot))
                        .isEqualTo(fields.stream()
                                .flatMap(HeaderField::parseMailboxes)
                                .toList());
                assertThat(Arrays.stream(values).map(ByteRange::toString).toList())
                        .isEqualTo(fields.stream().map(HeaderField::decodeText).toList());
            }
            index.clear();
        }
    }

    @Test
    void plainAddressAgreesWithTheParser() {
        List<String> values = List.of("a+b@c.d", "<a@b>", "Zoë B. <a@b>", "\"B, <z@y>\" <a.b@c>");
        String insertions = "<>@,;:\"\\()[]. \tüx";
        SplittableRandom random = new SplittableRandom(1);
        HeaderNames names = new HeaderNames(List.of("to"));
        HeaderIndex index = new HeaderIndex();
        for (int trial = 0; trial < 100_000; trial++) {
            StringBuilder value = new StringBuilder(values.get(random.nextInt(values.size())));
            for (int count = random.nextInt(4); count > 0; count--) {
                value.insert(
                        random.nextInt(value.length() + 1), insertions.charAt(random.nextInt(insertions.length())));
            }
            index.scan(HeaderBlock.of(("To: " + value).getBytes(UTF_8)), names);
            ByteRange address = index.findPlainAddress(0);
            if (address == null) {
                assertThat(value.toString()).isNotIn(values);
            } else {
                assertThat(index.parseMailboxes(0))
                        .as("%s", value)
                        .map(mailbox -> List.of(mailbox.localPart(), mailbox.domain()))
                        .containsExactly(List.of(address.toString().split("@", -1)));
            }
        }
    }

    @Test
    void findIgnoresMatchesOutsideItsRange() {
        for (int matchIndex = 0; matchIndex < 50; matchIndex++) {
            byte[] bytes = new byte[50];
            Arrays.fill(bytes, (byte) ('\n' + 1));
            bytes[matchIndex] = '\n';
            for (int from = 0; from <= bytes.length; from++) {
                for (int to = from; to <= bytes.length; to++) {
                    int expected = matchIndex >= from && matchIndex < to ? matchIndex : to;
                    assertThat(Bytes.find(bytes, from, to, '\n')).isEqualTo(expected);
                }
            }
        }
    }

    /** The block is a random prefix of its array, like a header in a reused buffer. */
    private static HeaderBlock generateBlock(SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        for (int lineCount = random.nextInt(300); lineCount > 0; lineCount--) {
            text.append(LINE_STARTS.get(random.nextInt(LINE_STARTS.size())));
            for (int tokenCount = random.nextInt(4); tokenCount > 0; tokenCount--) {
                text.append(TOKENS.get(random.nextInt(TOKENS.size())));
            }
            text.append(random.nextBoolean() ? "\r\n" : "\n");
        }
        byte[] bytes = text.toString().getBytes(UTF_8);
        return HeaderBlock.of(ByteBuffer.wrap(bytes, 0, random.nextInt(bytes.length + 1)));
    }
}
