package org.mailrewind.model.rules;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;

/** Rule 11: how many messages with equal bytes a cutover may leave in each folder. Immutable. */
final class DuplicateLimits {
    static final DuplicateLimits NONE = new DuplicateLimits(Map.of());

    private record Key(String folder, long contentId) {
        static Key of(Message message, RuleContext context) {
            return new Key(message.folder(), context.getContentId(message.emailId()));
        }
    }

    /** Only the limits above 1, because the others have the same effect. */
    private final Map<Key, Integer> limits;

    private DuplicateLimits(Map<Key, Integer> limits) {
        this.limits = limits;
    }

    /** Returns the limits after a record that leaves {@code family} on this timeline, and {@code live}. */
    DuplicateLimits computeNext(Family family, Family live, RuleContext context) {
        if (limits.isEmpty() && live.getMessageCount() <= 1) {
            return NONE;
        }
        Map<Key, Integer> next = countAllMessages(live, context);
        Map<Key, Integer> counts = countAllMessages(family, context);
        limits.forEach((key, limit) -> next.merge(key, Math.min(limit, counts.getOrDefault(key, 0)), Math::max));
        next.values().removeIf(limit -> limit <= 1);
        return next.isEmpty() ? NONE : new DuplicateLimits(next);
    }

    /** Moves each excess message to its folder in {@code live}, or removes it: those that {@code live} lacks first, and then the newest. */
    void removeExcess(Family family, Family live, RuleContext context) {
        if (family.getMessageCount() <= 1) {
            return;
        }
        Map<Key, Integer> undeletedCounts = countMessages(family, message -> !message.hasDeletedFlag(), context);
        List<Message> candidates = new ArrayList<>(family.listMessages());
        candidates.removeIf(message -> message.folder().equals(findFolder(live, message.id())));
        candidates.sort(Comparator.comparing(message -> !live.hasMessage(message.id())));
        int index = candidates.size();
        while (--index >= 0) {
            Message message = candidates.get(index);
            Key key = Key.of(message, context);
            int ownCount = message.hasDeletedFlag() ? 0 : 1;
            if (undeletedCounts.getOrDefault(key, 0) - ownCount < limits.getOrDefault(key, 1)) {
                continue;
            }
            candidates.remove(index);
            undeletedCounts.merge(key, -ownCount, Integer::sum);
            String liveFolder = findFolder(live, message.id());
            if (liveFolder != null && context.hasFolder(liveFolder)) {
                family.putMessage(message.withFolder(liveFolder));
                undeletedCounts.merge(new Key(liveFolder, key.contentId()), ownCount, Integer::sum);
                // A newer candidate in liveFolder may have become excess.
                index = candidates.size();
            } else {
                family.removeMessage(message.id());
            }
        }
    }

    private static @Nullable String findFolder(Family family, MessageId id) {
        Message message = family.findMessage(id);
        return message == null ? null : message.folder();
    }

    private static Map<Key, Integer> countAllMessages(Family family, RuleContext context) {
        MessageGroups groups = family.getGroups();
        if (groups == null) {
            return countMessages(family, _ -> true, context);
        }
        Map<Key, Integer> counts = new HashMap<>();
        groups.counts.forEach((group, count) ->
                counts.merge(new Key(group.folder(), context.getContentId(group.emailId())), count, Integer::sum));
        return counts;
    }

    private static Map<Key, Integer> countMessages(Family family, Predicate<Message> isCounted, RuleContext context) {
        Map<Key, Integer> counts = new HashMap<>();
        List<Message> messages = family.listMessages();
        // The copies in a large family form long runs with one key, and each run needs only one lookup.
        int runCount = 0;
        for (int index = 0; index < messages.size(); index++) {
            Message message = messages.get(index);
            runCount += isCounted.test(message) ? 1 : 0;
            if (runCount > 0
                    && (index + 1 == messages.size() || !hasSameEmailAndFolder(message, messages.get(index + 1)))) {
                counts.merge(Key.of(message, context), runCount, Integer::sum);
                runCount = 0;
            }
        }
        return counts;
    }

    private static boolean hasSameEmailAndFolder(Message first, Message second) {
        return first.emailId().equals(second.emailId()) && first.folder().equals(second.folder());
    }
}
