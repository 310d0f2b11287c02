package org.mailrewind.sieve;

/** The modifiers of {@code set} (RFC 5229 4.1), in the order in which they apply. Only ASCII letters change case. */
enum Modifier {
    LOWER(40),
    UPPER(40),
    LOWERFIRST(30),
    UPPERFIRST(30),
    QUOTEWILDCARD(20),
    QUOTEREGEX(20),
    LENGTH(10);

    /** One {@code set} takes at most one modifier of each precedence. */
    final int precedence;

    Modifier(int precedence) {
        this.precedence = precedence;
    }

    String apply(String value) {
        return switch (this) {
            case LOWER -> shiftLetters(value, value.length(), 'A', 'a');
            case UPPER -> shiftLetters(value, value.length(), 'a', 'A');
            case LOWERFIRST -> shiftLetters(value, 1, 'A', 'a');
            case UPPERFIRST -> shiftLetters(value, 1, 'a', 'A');
            case QUOTEWILDCARD -> value.replaceAll("[*?\\\\]", "\\\\$0");
            case QUOTEREGEX -> value.replaceAll("[\\\\^$.|?*+()\\[\\]{}]", "\\\\$0");
            case LENGTH -> Integer.toString(value.codePointCount(0, value.length()));
        };
    }

    private static String shiftLetters(String value, int characterCount, char sourceA, char targetA) {
        char[] characters = value.toCharArray();
        for (int index = 0; index < Math.min(characterCount, characters.length); index++) {
            int letter = characters[index] - sourceA;
            if (letter >= 0 && letter <= 'z' - 'a') {
                characters[index] = (char) (targetA + letter);
            }
        }
        return new String(characters);
    }
}
