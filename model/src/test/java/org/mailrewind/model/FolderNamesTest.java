package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FolderNamesTest {
    @ParameterizedTest
    @CsvSource({
        "inbox,INBOX",
        "InBox/Work,INBOX/Work",
        "Work/,Work",
        "inboxes,inboxes",
        "a/inbox,a/inbox",
        "ınbox,ınbox"
    })
    void normalizesOnlyInboxAndATrailingDelimiter(String text, String expected) {
        assertThat(FolderNames.validate(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/", "/a", "a//b", "a//", "a\r\nb", "a\u2028b"})
    void refusesInvalidNames(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> FolderNames.validate(text));
    }

    @Test
    void boundsLengthAndDepth() {
        assertThat(FolderNames.validate("é".repeat(512))).hasSize(512);
        assertThat(FolderNames.listAncestors(FolderNames.validate("a/".repeat(64))))
                .hasSize(63)
                .startsWith("a", "a/a");
        assertThatIllegalArgumentException().isThrownBy(() -> FolderNames.validate("é".repeat(513)));
        assertThatIllegalArgumentException().isThrownBy(() -> FolderNames.validate("a/".repeat(65)));
    }
}
