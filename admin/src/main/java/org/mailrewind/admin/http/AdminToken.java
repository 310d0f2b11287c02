package org.mailrewind.admin.http;

import java.util.List;
import org.mailrewind.model.Address;
import org.mailrewind.model.DomainNames;

/**
 * A bearer token of the admin API.
 *
 * @param name identifies the holder in the audit log
 * @param domains the only domains whose mailboxes a helpdesk token reaches, or empty for all
 */
public record AdminToken(String name, String secret, Role role, List<String> domains) {
    /** What the holder may do. {@link #ADMIN} includes all others, and {@link #READ} includes {@link #METRICS}. */
    public enum Role {
        /** Scrape {@code /metrics}, which holds no user data. */
        METRICS,
        /** Read addresses, subjects and folder names, but neither change anything nor export mail. */
        READ,
        /** Only the routes of {@link Router#allowHelpdesk}. */
        HELPDESK,
        ADMIN
    }

    public AdminToken {
        if (name.isBlank() || secret.isBlank()) {
            throw new IllegalArgumentException("an admin token needs a name and a secret");
        }
    }

    public AdminToken(String name, String secret, Role role) {
        this(name, secret, role, List.of());
    }

    public boolean isHelpdesk() {
        return role == Role.HELPDESK;
    }

    /** Throws {@link ApiException} unless the token may reach the mailbox or alias {@code address}. */
    public void checkAddress(String address) {
        if (!domains.isEmpty() && !DomainNames.contains(domains, new Address(address.strip()).getDomain())) {
            throw new ApiException(
                    ApiException.Code.FORBIDDEN,
                    "token '" + name + "' is limited to the mailboxes of " + String.join(", ", domains));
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
