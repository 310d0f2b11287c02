package org.mailrewind.imap.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderPatternTest {
    @ParameterizedTest
    @CsvSource({
        "%, a/b, false",
        "*, a/b, true",
        "%/%, a/b, true",
        "a%%*b, a/x/b, true",
        "inbox/%, INBOX/a, true",
        "in*, INBOX, true",
        "junk, Junk, false",
        "a, ab, false"
    })
    void wildcardsRespectLevels(String pattern, String name, boolean expected) {
        assertThat(new FolderPattern(pattern).matches(name)).isEqualTo(expected);
    }

    @Test
    void repeatedWildcardsDoNotBacktrack() {
        assertThat(new FolderPattern("*a".repeat(500) + "b").matches("a".repeat(1000)))
                .isFalse();
    }
}
