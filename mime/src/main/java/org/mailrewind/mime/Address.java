package org.mailrewind.mime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of an address list (RFC 5322 3.4). Names are unquoted, and their encoded words stay encoded. */
public sealed interface Address {
    /** Returns this mailbox, or the members of this group. */
    List<Mailbox> getMailboxes();

    /**
     * One address.
     *
     * @param name the display name or, failing that, a comment
     * @param route the obsolete source route, such as {@code @a.example,@b.example}
     * @param localPart unquoted; empty if missing
     * @param domain empty if missing
     */
    record Mailbox(@Nullable String name, @Nullable String route, String localPart, String domain) implements Address {
        @Override
        public List<Mailbox> getMailboxes() {
            return List.of(this);
        }
    }

    /** A named list of addresses, which may be empty. */
    record Group(String name, List<Mailbox> members) implements Address {
        @Override
        public List<Mailbox> getMailboxes() {
            return members;
        }
    }
}
