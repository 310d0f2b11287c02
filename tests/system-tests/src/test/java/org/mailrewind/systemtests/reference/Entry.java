package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A verb in a history.
 *
 * @param client the IP address, for a client verb only
 * @param operationId nonzero for an operator's verb
 * @param skipped the messages on which a forwarded {@code \Deleted} had no effect, or the unshown source that a release
 *     before 0.3.0 gave an {@code Append}
 */
public record Entry(
        long position,
        @Nullable String client,
        long operationId,
        Verb verb,
        List<Named> messages,
        Set<MessageKey> skipped) {

    /** A verb's reference to a message. */
    public record Named(MessageKey key, long emailId, String observedFolder, boolean isForwarded) {}

    boolean namesMessage(MessageKey key) {
        return messages.stream().anyMatch(named -> named.key().equals(key));
    }

    boolean namesOrCreatesMessage(MessageKey key) {
        return key.position() == position || namesMessage(key);
    }

    /** Returns the email that the verb creates or repeats, or zero. */
    long getEmailId() {
        return switch (verb) {
            case Verb.Deliver deliver when deliver.firstEmailId() != 0 -> deliver.firstEmailId();
            case Verb.Deliver _, Verb.Append _, Verb.FollowUp _ -> position;
            case Verb.Cutover(boolean hasNotice) when hasNotice -> position;
            default -> 0;
        };
    }
}
