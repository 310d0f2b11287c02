package org.mailrewind.managesieve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ResponsesTest {
    @Test
    void quotesAndBackslashesAreEscaped() {
        assertThat(Responses.formatString("a\"b\\c")).isEqualTo("\"a\\\"b\\\\c\"");
    }

    @Test
    void lineBreakCannotEndAResponse() {
        assertThat(Responses.formatStatus("NO", "QUOTA", "a\r\nOK")).isEqualTo("NO (QUOTA) {5}\r\na\r\nOK\r\n");
    }

    @Test
    void quotedStringHasAtMost1024Bytes() {
        String longestText = "\u00e9".repeat(512);

        assertThat(Responses.formatString(longestText)).isEqualTo('"' + longestText + '"');
        assertThat(Responses.formatString(longestText + "a")).isEqualTo("{1025}\r\n" + longestText + "a");
    }
}
