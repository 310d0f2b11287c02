package org.mailrewind.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;

/** Finds the token that an {@code Authorization} header holds (RFC 6750 2.1). */
public final class Authenticator {
    private static final String SCHEME = "Bearer ";

    private final List<AdminToken> tokens;

    public Authenticator(List<AdminToken> tokens) {
        this.tokens = List.copyOf(tokens);
    }

    /** The time taken depends on the length of {@code header} only. */
    Optional<AdminToken> findToken(String header) {
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return Optional.empty();
        }
        byte[] presented = header.substring(SCHEME.length()).strip().getBytes(UTF_8);
        AdminToken match = null;
        for (AdminToken token : tokens) {
            if (MessageDigest.isEqual(presented, token.secret().getBytes(UTF_8))) {
                match = token;
            }
        }
        return Optional.ofNullable(match);
    }
}
