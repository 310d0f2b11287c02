package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** The two versions of the incident's Sieve script. Each defines one timeline. */
public enum Filter {
    /** Its spam test is too broad, a wildcard blocks a partner's domain, and its phishing test never matches. */
    FAULTY("\"*.invalid\", \"*mail.example\"", "phishing-kit", "2", "\"limited offer\", \"your invoice\""),
    REPAIRED("\"*.invalid\", \"spam-mail.example\"", "phish", "6", "\"limited offer\", \"claim your prize\"");

    private final String blockedDomains;
    private final String phishingKey;
    private final String spamThreshold;
    private final String bodyKeys;

    Filter(String blockedDomains, String phishingKey, String spamThreshold, String bodyKeys) {
        this.blockedDomains = blockedDomains;
        this.phishingKey = phishingKey;
        this.spamThreshold = spamThreshold;
        this.bodyKeys = bodyKeys;
    }

    public Filter getOpposite() {
        return this == FAULTY ? REPAIRED : FAULTY;
    }

    /** Returns the script. With {@code testsBody}, the spam test that differs is on the body instead of the score. */
    public String buildScript(boolean testsBody) throws IOException {
        try (InputStream template = Objects.requireNonNull(Filter.class.getResourceAsStream("filter.sieve"))) {
            return new String(template.readAllBytes(), UTF_8)
                    .replace("${BLOCKED_DOMAINS}", blockedDomains)
                    .replace("${SPAM_THRESHOLD}", testsBody ? REPAIRED.spamThreshold : spamThreshold)
                    .replace("${PHISHING_TEST}", "header :contains \"X-Url-Check\" \"" + phishingKey + "\"")
                    .replace(
                            "${BODY_RULE}\n",
                            testsBody
                                    ? "if body :text :contains [" + bodyKeys + "] { fileinto \"Junk\"; stop; }\n"
                                    : "");
        }
    }
}
