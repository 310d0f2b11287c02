package com.google.re2j;

/** What Mailrewind needs of RE2/J 1.8 beyond its public API. It is in the library's package for that access alone. */
public final class Re2jInternals {
    private static final char FIRST_VARIANT = 0x1C80;
    private static final char LAST_VARIANT = 0x1C88;

    private Re2jInternals() {}

    /**
     * Makes each of the Cyrillic variants U+1C80 to U+1C88 fold only to itself. The library follows a character's case
     * mappings until it is back at that character. The JDK maps a variant to a capital that maps to another letter, so
     * a pattern that has or spans one never finishes compiling. Version 1.9 ends that loop, but also changes what other
     * patterns match, and a replay must repeat every earlier verdict.
     */
    public static void closeFoldCycles() {
        for (char variant = FIRST_VARIANT; variant <= LAST_VARIANT; variant++) {
            UnicodeTables.CASE_ORBIT[variant] = variant;
        }
    }

    /**
     * Returns an upper bound of the instructions that {@code regex} compiles to, or {@link Integer#MAX_VALUE}.
     *
     * @throws PatternSyntaxException if {@code regex} is invalid, or its syntax tree is deeper than {@code maxDepth}
     */
    public static long countInstructions(String regex, int maxDepth) {
        return countInstructions(Parser.parse(regex, RE2.PERL), maxDepth);
    }

    private static long countInstructions(Regexp node, int maxDepth) {
        if (maxDepth < 0) {
            throw new PatternSyntaxException("expression nests too deeply");
        }
        long count = node.op == Regexp.Op.LITERAL ? node.runes.length : 2;
        for (int index = 0; node.subs != null && index < node.subs.length; index++) {
            count += countInstructions(node.subs[index], maxDepth - 1) + (node.op == Regexp.Op.ALTERNATE ? 1 : 0);
        }
        int copyCount = node.op == Regexp.Op.REPEAT ? Math.max(1, Math.max(node.min, node.max)) : 1;
        return Math.min(count * copyCount, Integer.MAX_VALUE);
    }
}
