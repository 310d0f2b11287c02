package org.mailrewind.model;

import static org.assertj.core.api.Assertions.assertThat;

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
}
