package org.mailrewind.imap.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModifiedUtf7Test {
    @ParameterizedTest
    @CsvSource({"R&D, R&-D", "Entwürfe, Entw&APw-rfe", "a/台北/日本語, 'a/&U,BTFw-/&ZeVnLIqe-'", "📬&, &2D3c7A-&-"})
    void nameRoundTrips(String name, String encoded) {
        assertThat(ModifiedUtf7.encode(name)).isEqualTo(encoded);
        assertThat(ModifiedUtf7.decode(encoded)).isEqualTo(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a&b", "&AGE-", "&APw-&APw-", "&2D0-", "&!-", "&A-"})
    void nonCanonicalEncodingIsRejected(String encoded) {
        assertThat(ModifiedUtf7.decode(encoded)).isNull();
    }
}
