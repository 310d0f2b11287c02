package org.mailrewind.sieve;

import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.Bytes;

/** The address parts of RFC 5228 2.7.4 and RFC 5233. */
enum AddressPart {
    ALL,
    LOCALPART,
    DOMAIN,
    USER,
    DETAIL;

    /**
     * Returns null for the detail of an address without {@code +}, which matches no key.
     *
     * @param separatorIndex the array index of the {@code @} before the domain
     */
    @Nullable
    ByteRange extract(ByteRange address, int separatorIndex) {
        byte[] bytes = address.getArray();
        int start = address.getStart();
        return switch (this) {
            case ALL -> address;
            case LOCALPART -> new ByteRange(bytes, start, separatorIndex);
            case DOMAIN -> new ByteRange(bytes, separatorIndex + 1, address.getEnd());
            case USER -> new ByteRange(bytes, start, Bytes.find(bytes, start, separatorIndex, '+'));
            case DETAIL -> {
                int plusIndex = Bytes.find(bytes, start, separatorIndex, '+');
                yield plusIndex == separatorIndex ? null : new ByteRange(bytes, plusIndex + 1, separatorIndex);
            }
        };
    }
}
