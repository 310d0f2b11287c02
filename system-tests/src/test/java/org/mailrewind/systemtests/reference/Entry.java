package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A verb in a history.
 *
 * @param client the IP address, for a client verb only
 * @param operationId nonzero for an operator's verb
 * @param skipped the messages that rule 6 skipped live, filled in when the verb first applies
 */
public record Entry(
        long position,
        @Nullable String client,
        long operationId,
        Verb verb,
        List<Named> messages,
        Set<MessageKey> skipped) {

    public record Named(MessageKey key, long emailId, String observedFolder, boolean bodyShown) {}

    public boolean namesMessage(MessageKey key) {
        return messages.stream().anyMatch(named -> named.key().equals(key));
    }

    boolean namesOrCreatesMessage(MessageKey key) {
        return key.position() == position || namesMessage(key);
    }
}
