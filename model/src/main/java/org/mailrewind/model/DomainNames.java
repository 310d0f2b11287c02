package org.mailrewind.model;

import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUInputTooLongException;
import java.util.List;
import java.util.stream.Stream;

/** The two spellings of an internationalized domain: {@code bücher.example} and {@code xn--bcher-kva.example}. */
public final class DomainNames {
    /** Defers loading ICU's tables until an internationalized domain occurs. */
    private static final class Converter {
        // java.net.IDN implements IDNA2003, which maps straße.example to a different domain, strasse.example.
        static final IDNA IDNA_2008 =
                IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.NONTRANSITIONAL_TO_UNICODE);
    }

    private DomainNames() {}

    /** Returns whether two lower-case domains are spellings of the same one. */
    public static boolean areEqual(String first, String second) {
        return toAscii(first).equals(toAscii(second));
    }

    /** Returns the lower-case {@code domain}, followed by its ASCII and Unicode spellings where they differ from it. */
    public static List<String> listSpellings(String domain) {
        if (isAscii(domain) && !domain.contains("xn--")) {
            return List.of(domain);
        }
        IDNA.Info info = new IDNA.Info();
        String unicode = Converter.IDNA_2008
                .nameToUnicode(domain, new StringBuilder(), info)
                .toString();
        return info.hasErrors()
                ? List.of(domain)
                : Stream.of(domain, toAscii(domain), unicode).distinct().toList();
    }

    /** Returns {@code domain} itself if it has no valid ASCII spelling. */
    public static String toAscii(String domain) {
        if (isAscii(domain)) {
            return domain;
        }
        IDNA.Info info = new IDNA.Info();
        try {
            String ascii = Converter.IDNA_2008
                    .nameToASCII(domain, new StringBuilder(), info)
                    .toString();
            return info.hasErrors() ? domain : ascii;
        } catch (ICUInputTooLongException _) {
            return domain;
        }
    }

    private static boolean isAscii(String text) {
        return text.chars().allMatch(character -> character < 0x80);
    }

    /** Returns whether one of {@code domains} {@linkplain #areEqual equals} {@code domain}. */
    public static boolean contains(List<String> domains, String domain) {
        return domains.stream().anyMatch(candidate -> areEqual(candidate, domain));
    }
}
