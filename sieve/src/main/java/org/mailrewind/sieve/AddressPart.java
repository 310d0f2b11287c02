package org.mailrewind.sieve;

import org.jspecify.annotations.Nullable;

/** The address parts of RFC 5228 2.7.4 and RFC 5233. */
enum AddressPart {
    ALL,
    LOCALPART,
    DOMAIN,
    USER,
    DETAIL;

    /** Returns null for the detail of an address without {@code +}, which matches no key. */
    @Nullable
    String extract(String localPart, String domain) {
        int plusIndex = localPart.indexOf('+');
        return switch (this) {
            case ALL -> localPart + "@" + domain;
            case LOCALPART -> localPart;
            case DOMAIN -> domain;
            case USER -> plusIndex < 0 ? localPart : localPart.substring(0, plusIndex);
            case DETAIL -> plusIndex < 0 ? null : localPart.substring(plusIndex + 1);
        };
    }
}
