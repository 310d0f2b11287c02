package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;

/** Decides which extensions a script may require. */
enum Dialect {
    SITE_FILTER,
    USER_WITHOUT_RELAY,
    USER;

    static final List<String> OUTBOUND_EXTENSIONS = List.of("ereject", "reject", "vacation", "vacation-seconds");

    private static final List<String> USER_EXTENSIONS = List.of("date", "include", "index");

    private static final List<String> COMMON_EXTENSIONS = List.of(
            "body",
            "comparator-i;ascii-casemap",
            "comparator-i;ascii-numeric",
            "comparator-i;octet",
            "copy",
            "duplicate",
            "envelope",
            "fileinto",
            "imap4flags",
            "mailbox",
            "regex",
            "relational",
            "spamtest",
            "spamtestplus",
            "subaddress",
            "variables");

    static Dialect forUser(boolean hasRelay) {
        return hasRelay ? USER : USER_WITHOUT_RELAY;
    }

    List<String> listExtensions() {
        List<String> extensions = new ArrayList<>(COMMON_EXTENSIONS);
        if (this != SITE_FILTER) {
            extensions.addAll(USER_EXTENSIONS);
        }
        if (this == USER) {
            extensions.addAll(OUTBOUND_EXTENSIONS);
        }
        return extensions.stream().sorted().toList();
    }

    /** @param name a command or an extension that sends mail */
    void checkMaySendMail(Token name) throws SieveSyntaxException {
        if (this != USER) {
            throw name.createError(name.describe() + " is not supported, because "
                    + (this == SITE_FILTER ? "the site filter sends no mail" : "this server has no relay.address")
                    + "; use fileinto or discard");
        }
    }
}
