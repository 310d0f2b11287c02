package org.mailrewind.imap.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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

    @Test
    void findsMatchAcrossDecodeBuffers() {
        ByteBuffer text = ByteBuffer.wrap(("é".repeat(4094) + "needle").getBytes(UTF_8));
        assertThat(new TextMatcher("NEEDLE").occursIn(MimePart.openUtf8(text), () -> {}))
                .isTrue();
    }
}
