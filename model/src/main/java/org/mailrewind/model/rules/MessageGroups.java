package org.mailrewind.model.rules;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;

/** Counts the messages of a large family that the rules need not tell apart, so that a verb does not visit each copy. */
final class MessageGroups {
    /** The properties of a message that its group shares. {@code home} is that of the guard which the message carries. */
    record Key(
            String folder,
            EmailId emailId,
            boolean isKept,
            @Nullable String home) {
        static Key of(Message message) {
            return new Key(
                    message.folder(),
                    message.emailId(),
                    message.isKept(),
                    message.guard() == null ? null : message.guard().home());
        }
    }

    /** Has no count of zero. */
    final Map<Key, Integer> counts;

    MessageGroups() {
        counts = new HashMap<>();
    }

    MessageGroups(MessageGroups other) {
        counts = new HashMap<>(other.counts);
    }

    void addMessage(Message message) {
        counts.merge(Key.of(message), 1, Integer::sum);
    }

    void removeMessage(Message message) {
        counts.computeIfPresent(Key.of(message), (_, count) -> count == 1 ? null : count - 1);
    }
}
