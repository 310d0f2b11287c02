package org.mailrewind.imap.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.mime.MimePart;

class TextMatcherTest {
    @ParameterizedTest
    @CsvSource({"aab, aaab, true", "abab, abaabab, true", "abac, ababab, false", "ΣΟΦΟΣ, σοφος, true", "'', x, true"})
    void findsSubstringInAnyCase(String pattern, String text, boolean expected) {
        assertThat(new TextMatcher(pattern).occursIn(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "café, CAFE\u0301",
        "\u0130stanbul, I\u0307stanbul",
        "istanbul, \u0130stanbul",
        "abc, ＡＢＣ",
        "ガ, ｶﾞ",
        "한, \u1112\u1161\u11ab",
        "office, oﬃce",
        "bold, 𝐁𝐨𝐥𝐝",
        "𐐀, 𐐨",
        "😀, 😀"
    })
    void equivalentTextsFindEachOther(String first, String second) {
        assertThat(new TextMatcher(first).occursIn("x" + second + "x")).isTrue();
        assertThat(new TextMatcher(second).occursIn("x" + first + "x")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"café, cafe, false", "café, cafè, false", "😀, 😁, false", "ab, a😀b, false", "of, oﬃce, true"})
    void comparesDecomposedCodePoints(String pattern, String text, boolean expected) {
        assertThat(new TextMatcher(pattern).occursIn(text)).isEqualTo(expected);
    }

    @Test
    void findsSurrogatePairAcrossDecodeBuffers() {
        assertThat(new TextMatcher("xb").occursIn(new StringReader("x".repeat(1023) + "𝐁"), () -> {}))
                .isTrue();
    }

    @Test
    void refusesTextWhoseDecompositionExceedsItsReservation() {
        assertThat(new TextMatcher("\ufdfa").occursIn("\ufdfa")).isTrue();
        assertThatThrownBy(() -> new TextMatcher("\ufdfa".repeat(100))).hasMessageContaining("[LIMIT]");
    }

    @Test
    void findsMatchAcrossDecodeBuffers() {
        ByteBuffer text = ByteBuffer.wrap(("é".repeat(4094) + "needle").getBytes(UTF_8));
        assertThat(new TextMatcher("NEEDLE").occursIn(MimePart.openUtf8(text), () -> {}))
                .isTrue();
    }
}
