package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A verb in a history.
 *
 * @param client the IP address, for a client verb only
 * @param operationId nonzero for an operator's verb
 * @param serverVersion the latest rules version of the server that logged the verb
 * @param skipped the messages that rule 6 skipped live, filled in when the verb first applies
 * @param lastInGroups for a removal, the messages that were the last of their groups live, each with its group's deleted ones
 * @param successors for a removal, the remaining message that takes over the pending return of a named one
 * @param openedGroup for an opening, the messages that the group of its message had live
 */
public record Entry(
        long position,
        long timeMs,
        @Nullable String client,
        long operationId,
        int serverVersion,
        Verb verb,
        List<Named> messages,
        Set<MessageKey> skipped,
        Map<MessageKey, List<MessageKey>> lastInGroups,
        Map<MessageKey, MessageKey> successors,
        List<MessageKey> openedGroup) {

    /**
     * A verb's reference to a message.
     *
     * @param forwardingVersion the rules version of the server that forwarded a retired UID, or zero for a current UID
     * @param liveFolder the folder that held the message live
     */
    public record Named(
            MessageKey key,
            long emailId,
            String observedFolder,
            boolean bodyShown,
            int forwardingVersion,
            String liveFolder) {}

    /** The position and the time that the server gave a verb. */
    public record Stamp(long position, long timeMs) {}

    /** Rule 12: a forwarded verb keeps the version under which it ran. */
    int getRulesVersion(int unforwardedVersion) {
        return messages.stream()
                .mapToInt(Named::forwardingVersion)
                .filter(version -> version != 0)
                .findAny()
                .orElse(unforwardedVersion);
    }

    public boolean namesMessage(MessageKey key) {
        return messages.stream().anyMatch(named -> named.key().equals(key));
    }

    boolean namesOrCreatesMessage(MessageKey key) {
        return key.position() == position || namesMessage(key);
    }
}
