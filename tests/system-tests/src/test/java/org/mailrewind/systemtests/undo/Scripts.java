package org.mailrewind.systemtests.undo;

/** Sieve scripts that treat every email alike. */
final class Scripts {
    static final String DISCARD = "discard;";
    static final String INBOX = "keep;";
    static final String JUNK = createScript("fileinto \"Junk\";");
    static final String WORK = createScript("fileinto \"Work\";");

    private Scripts() {}

    static String createScript(String commands) {
        return "require [\"fileinto\", \"imap4flags\", \"mailbox\"];\n" + commands + "\n";
    }
}
