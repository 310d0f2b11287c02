package org.mailrewind.bench.incident;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The two versions of the incident's Sieve script. Each defines one timeline. */
public enum Filter {
    /** Its spam test is too broad, a wildcard blocks a partner's domain, and its phishing test never matches. */
    FAULTY("\"*.invalid\", \"*mail.example\"", "phishing-kit", "2"),
    REPAIRED("\"*.invalid\", \"spam-mail.example\"", "phish", "6");

    static final String RETAINED_BODY_KEY = "limited offer";
    static final String REMOVED_BODY_KEY = "your invoice";
    static final List<String> ADDED_BODY_KEYS =
            List.of("claim your prize", "verify your account", "confirm your password");

    /** The keys of the body and subject tests that {@link EnglishText} could form by chance. */
    static final List<String> PHRASES = Stream.concat(
                    Stream.of(RETAINED_BODY_KEY, REMOVED_BODY_KEY, "act now", "wire transfer"),
                    ADDED_BODY_KEYS.stream())
            .toList();

    private final String blockedDomains;
    private final String phishingKey;
    private final String spamThreshold;

    Filter(String blockedDomains, String phishingKey, String spamThreshold) {
        this.blockedDomains = blockedDomains;
        this.phishingKey = phishingKey;
        this.spamThreshold = spamThreshold;
    }

    public Filter getOpposite() {
        return this == FAULTY ? REPAIRED : FAULTY;
    }

    /** Returns the script. If the incident tests the body, that test differs instead of the spam and phishing tests. */
    public String buildScript(Incident incident, ScriptForm form) throws IOException {
        String transform = incident.variant().bodyTransform().name().toLowerCase(Locale.ROOT);
        String bodyKeys = Stream.concat(
                        Stream.of(RETAINED_BODY_KEY),
                        this == FAULTY ? Stream.of(REMOVED_BODY_KEY) : ADDED_BODY_KEYS.stream())
                .collect(Collectors.joining("\", \"", "\"", "\""));
        String bodyRule = "if body :" + transform + " :contains [" + bodyKeys + "] { fileinto \"Junk\"; stop; }\n";
        return form.readTemplate()
                .replace("${BLOCKED_DOMAINS}", blockedDomains)
                .replace("${SPAM_THRESHOLD}", incident.testsBody() ? REPAIRED.spamThreshold : spamThreshold)
                .replace("${PHISHING_KEY}", incident.testsBody() ? FAULTY.phishingKey : phishingKey)
                .replace("${BODY_RULE}\n", incident.testsBody() ? bodyRule : "");
    }
}
