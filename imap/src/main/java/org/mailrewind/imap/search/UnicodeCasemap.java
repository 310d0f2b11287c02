package org.mailrewind.imap.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.ImapException;

/**
 * Maps each code point to one letter case and decomposes it, as {@code i;unicode-casemap} does (RFC 5051 section 2). It also maps
 * the case of the decomposition, so that "fi" finds its ligature.
 */
final class UnicodeCasemap {
    /** No code point from here on has a case mapping or a decomposition. */
    private static final int MAPPED_CODE_POINT_COUNT = 0x30000;

    /** Filled on demand, with "" for a code point that maps to itself. Threads may race, because strings are immutable. */
    private static final @Nullable String[] MAPPINGS = new String[MAPPED_CODE_POINT_COUNT];

    private static final int MAX_GROWTH_CHARS = 64;
    private static final int COMBINING_DOT_ABOVE = 0x0307;

    private UnicodeCasemap() {}

    static char mapAscii(char c) {
        return c >= 'A' && c <= 'Z' ? (char) (c + ('a' - 'A')) : c;
    }

    /** Returns whether the mapped character {@code next} is omitted, so that the decomposition of U+0130 maps to "i" as U+0130 does. */
    static boolean isRedundantDot(char previous, int next) {
        return next == COMBINING_DOT_ABOVE && previous == 'i';
    }

    /** Returns the empty string if {@code codePoint} maps to itself. */
    static String getMapping(int codePoint) {
        if (codePoint >= MAPPED_CODE_POINT_COUNT) {
            return "";
        }
        String mapping = MAPPINGS[codePoint];
        if (mapping == null) {
            mapping = computeMapping(codePoint);
            MAPPINGS[codePoint] = mapping;
        }
        return mapping;
    }

    private static String computeMapping(int codePoint) {
        StringBuilder mapping = new StringBuilder();
        Normalizer.normalize(Character.toString(foldCase(codePoint)), Normalizer.Form.NFKD)
                .codePoints()
                .forEach(part -> mapping.appendCodePoint(foldCase(part)));
        return Character.toString(codePoint).contentEquals(mapping) ? "" : mapping.toString();
    }

    private static int foldCase(int codePoint) {
        return Character.toLowerCase(Character.toUpperCase(codePoint));
    }

    /** Refuses text that grows beyond the memory reserved for its command: one ligature maps to 18 characters. */
    static String mapText(String text) {
        int maxLength = text.getBytes(UTF_8).length + MAX_GROWTH_CHARS;
        StringBuilder mapped = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            if (!mapped.isEmpty() && isRedundantDot(mapped.charAt(mapped.length() - 1), codePoint)) {
                return;
            }
            String mapping = getMapping(codePoint);
            if (mapping.isEmpty()) {
                mapped.appendCodePoint(codePoint);
            } else {
                mapped.append(mapping);
            }
            if (mapped.length() > maxLength) {
                throw ImapException.bad("[LIMIT] The search text decomposes into over " + maxLength + " characters");
            }
        });
        return mapped.toString();
    }
}
