package org.mailrewind.bench.incident;

import java.io.IOException;
import java.util.Locale;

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

    /** Returns the script. If the incident tests the body, that test differs instead of the one on the spam score. */
    public String buildScript(Incident incident, ScriptForm form) throws IOException {
        String transform = incident.variant().bodyTransform().name().toLowerCase(Locale.ROOT);
        String bodyRule = "if body :" + transform + " :contains [" + bodyKeys + "] { fileinto \"Junk\"; stop; }\n";
        return form.readTemplate()
                .replace("${BLOCKED_DOMAINS}", blockedDomains)
                .replace("${SPAM_THRESHOLD}", incident.testsBody() ? REPAIRED.spamThreshold : spamThreshold)
                .replace("${PHISHING_KEY}", phishingKey)
                .replace("${BODY_RULE}\n", incident.testsBody() ? bodyRule : "");
    }
}
