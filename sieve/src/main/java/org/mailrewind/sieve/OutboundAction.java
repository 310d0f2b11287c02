package org.mailrewind.sieve;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An action of a {@link UserScript} that asks for outgoing mail. The caller decides whether it may be sent. */
public sealed interface OutboundAction {
    /** A forward. {@code address} is an addr-spec without control characters. */
    record Redirect(String address) implements OutboundAction {}

    /** {@code reject}, or with {@code isDeliveryFailure} {@code ereject} (RFC 5429). A result with it has no other action and no target. */
    record Reject(String reason, boolean isDeliveryFailure) implements OutboundAction {}

    /**
     * A request for an automatic reply (RFC 5230).
     *
     * @param isMime whether {@code reason} is a MIME entity with its header, and not plain text
     * @param subject without control characters; null if the script gives none
     * @param from one mailbox, as the script gives it; null if the script gives none
     * @param addresses further addresses of the user
     * @param period the minimum time between two replies with this {@code handle} to one sender; may be zero
     * @param handle identifies the reply (RFC 5230 4.2); it can be as long as the script
     */
    record Vacation(
            String reason,
            boolean isMime,
            @Nullable String subject,
            @Nullable String from,
            List<String> addresses,
            Duration period,
            String handle)
            implements OutboundAction {}
}
