package org.mailrewind.mime;

import org.jspecify.annotations.Nullable;

/** An element of an address list (RFC 5322 3.4). Names are unquoted, and their encoded words stay encoded. */
public sealed interface Address {
    /**
     * One address.
     *
     * @param name the display name or, failing that, a comment
     * @param route the obsolete source route, such as {@code @a.example,@b.example}
     * @param localPart unquoted; empty if missing
     * @param domain empty if missing
     * @param hasQuotedDots whether the local part had quotes and {@linkplain #hasMisplacedDot needs them for a dot}
     */
    record Mailbox(
            @Nullable String name, @Nullable String route, String localPart, String domain, boolean hasQuotedDots)
            implements Address {
        public Mailbox(@Nullable String name, @Nullable String route, String localPart, String domain) {
            this(name, route, localPart, domain, false);
        }
    }

    /** Such a local part is no dot-atom. Some providers issue and write it without quotes nevertheless. */
    static boolean hasMisplacedDot(String localPart) {
        return localPart.startsWith(".") || localPart.endsWith(".") || localPart.contains("..");
    }

    /** Precedes the members of a group, which may have none. */
    record GroupStart(String name) implements Address {}

    /** Follows the members of each group. */
    record GroupEnd() implements Address {}
}
