package org.mailrewind.faulttests.history;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How the workload's filters treat an email. Each filter has a <em>generation</em> number and adds it as a keyword, so
 * a message shows which timeline it belongs to.
 */
public enum EmailKind {
    /** Filed into INBOX by every filter. */
    STABLE,
    /** Filed into Junk by odd generations. */
    MISFILED,
    /** Discarded by odd generations. */
    DISCARDED,
    /** As {@link #STABLE} without the keyword, so that differential evaluation keeps every recorded verdict. */
    UNMARKED_STABLE,
    /** As {@link #MISFILED} without the keyword, so that only an edited test tells whether its verdict changes. */
    UNMARKED_MISFILED,
    /** Appended to INBOX over IMAP, and never filtered. */
    APPENDED,
    /** Appended to Trash over IMAP, where a purge removes it. */
    TRASHED;

    /** Added to an undo's generation for the filter that its revision replaces. It is odd, so that verdicts differ. */
    public static final int REPLACED_FILTER_OFFSET = 1_000_001;

    private static final String GENERATION_PREFIX = "gen";

    /** Body keys make a replay last long enough for a fault to land in it. */
    private static final int BODY_KEY_COUNT = 40;

    /** With this many, in each fourth filter, a follower's share of a replay can outlast the leader's timeout. */
    private static final int SLOW_BODY_KEY_COUNT = 400;

    public boolean isDelivered() {
        return this != APPENDED && this != TRASHED;
    }

    public boolean hasGenerationKeyword() {
        return isDelivered() && this != UNMARKED_STABLE && this != UNMARKED_MISFILED;
    }

    public boolean isMisfiled() {
        return this == MISFILED || this == UNMARKED_MISFILED;
    }

    public static String getGenerationKeyword(int generation) {
        return GENERATION_PREFIX + generation;
    }

    /** Returns the generation whose keyword is among {@code flags}, or 0 if there is none. */
    public static int findGeneration(Set<String> flags) {
        return flags.stream()
                .filter(flag -> flag.startsWith(GENERATION_PREFIX))
                .mapToInt(flag -> Integer.parseInt(flag.substring(GENERATION_PREFIX.length())))
                .findAny()
                .orElse(0);
    }

    /** Returns the Sieve script of one generation. */
    public static String buildFilter(int generation) {
        String rules = generation % 2 == 0 ? "" : """
                if header :is "X-Kind" "MISFILED" { fileinto "Junk"; stop; }
                if header :is "X-Kind" "DISCARDED" { discard; stop; }
                """;
        // Each key costs one pass over the body, and never matches.
        String bodyRule = IntStream.range(0, generation % 4 == 3 ? SLOW_BODY_KEY_COUNT : BODY_KEY_COUNT)
                .mapToObj(index -> "\"*?#" + index + "?*\"")
                .collect(Collectors.joining(
                        ", ",
                        "if allof (exists \"X-Kind\", size :under 8K, body :raw :matches [",
                        "]) { discard; stop; }\n"));
        // The edited test precedes the inserted rules, so that a comparison of two scripts aligns it with itself.
        return """
                require ["fileinto", "imap4flags", "body"];
                if not header :contains "X-Kind" "UNMARKED" { addflag "%s"; }
                %sif header :is "X-Kind" "%s" { fileinto "Junk"; stop; }
                %skeep;
                """.formatted(
                getGenerationKeyword(generation), bodyRule, generation % 2 == 0 ? "NONE" : UNMARKED_MISFILED, rules);
    }
}
