package org.mailrewind.admin;

/**
 * A bearer token of the admin API.
 *
 * @param name identifies the holder in the audit log
 * @param readOnly the holder can look, but can neither change anything nor export mail
 */
public record AdminToken(String name, String secret, boolean readOnly) {
    public AdminToken {
        if (name.isBlank() || secret.isBlank()) {
            throw new IllegalArgumentException("an admin token needs a name and a secret");
        }
    }

    @Override
    public String toString() {
        return "AdminToken[" + name + "]";
    }
}
