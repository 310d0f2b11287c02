package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DomainNamesTest {
    @ParameterizedTest
    @CsvSource({
        "Bücher.example, XN--bcher-kva.example",
        "straße.example, xn--strae-oqa.example",
        "пример.рф, xn--e1afmkfd.xn--p1ai"
    })
    void eachSpellingLeadsToTheOther(String unicodeDomain, String asciiDomain) {
        Address unicode = new Address("åsa@" + unicodeDomain);
        Address ascii = new Address("åsa@" + asciiDomain);
        assertThat(unicode.listSpellings()).containsExactly(unicode, ascii);
        assertThat(ascii.listSpellings()).containsExactly(ascii, unicode);
        assertThat(unicode.getComparisonKey()).isEqualTo(ascii.getComparisonKey());
        assertThat(DomainNames.areEqual(unicode.getDomain(), ascii.getDomain())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a@strasse.example", "a@xn--.example", "a@xn--0.example", "a@ü..example"})
    void anAsciiOrMalformedDomainHasOneSpelling(String text) {
        assertThat(new Address(text).listSpellings()).containsExactly(new Address(text));
    }

    @Test
    void domainWithAJoinerAndCapitalSigmasFindTheirAccounts() {
        assertThat(new Address("ann@\u0645\u06cc\u200c\u062e\u0648\u0627\u0647\u0645.example").listSpellings())
                .containsExactly(new Address("ann@xn--mgbn2ecje63gr19l.example"));
        assertThat(new Address("ΤΕΛΟΣ.ΟΔΟΣ@example.com").listSpellings())
                .extracting(Address::value)
                .contains("τελος.οδος@example.com", "τελοσ.οδοσ@example.com");
    }
}
