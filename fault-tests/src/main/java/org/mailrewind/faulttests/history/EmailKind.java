package org.mailrewind.faulttests.history;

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
    /** Appended to INBOX over IMAP, and never filtered. */
    APPENDED;

    public static String getGenerationKeyword(int generation) {
        return "gen" + generation;
    }

    /** Returns the Sieve script of one generation. */
    public static String buildFilter(int generation) {
        String rules = generation % 2 == 0 ? "" : """
                if header :is "X-Kind" "MISFILED" { fileinto "Junk"; stop; }
                if header :is "X-Kind" "DISCARDED" { discard; stop; }
                """;
        return "require [\"fileinto\", \"imap4flags\"];\naddflag \"" + getGenerationKeyword(generation) + "\";\n"
                + rules + "keep;\n";
    }
}
