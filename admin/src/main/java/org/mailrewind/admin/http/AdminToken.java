package org.mailrewind.admin.http;

/**
 * A bearer token of the admin API.
 *
 * @param name identifies the holder in the audit log
 */
public record AdminToken(String name, String secret, Role role) {
    /** What the holder may do. Each role includes those before it. */
    public enum Role {
        /** Scrape {@code /metrics}, which holds no user data. */
        METRICS,
        /** Read addresses, subjects and folder names, but neither change anything nor export mail. */
        READ,
        ADMIN
    }

    public AdminToken {
        if (name.isBlank() || secret.isBlank()) {
            throw new IllegalArgumentException("an admin token needs a name and a secret");
        }
    }

    public boolean readOnly() {
        return role != Role.ADMIN;
    }

    @Override
    public String toString() {
        return "AdminToken[" + name + "]";
    }
}
