package org.mailrewind.model.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;

/** The messages and the guard of one family on one timeline. The rules read this guard, and not those in the messages. */
public final class Family {
    /** Finds messages by ascending ids in one pass. A replay compares whole families after each cancelled record. */
    private final class Cursor {
        private int index;

        @Nullable
        Message seekMessage(MessageId id) {
            while (index < messageCount && messages[index].id().compareTo(id) < 0) {
                index++;
            }
            return index < messageCount && messages[index].id().equals(id) ? messages[index++] : null;
        }
    }

    /** A smaller family is cheaper to scan than to count. */
    static final int MIN_GROUPED_MESSAGE_COUNT = 32;

    /** In ascending order of id. Most families have one message, and a replay holds two instances for each. */
    private Message[] messages;

    private int messageCount;
    private @Nullable Guard guard;

    /** Null until the family has had {@link #MIN_GROUPED_MESSAGE_COUNT} messages. */
    private @Nullable MessageGroups groups;

    public Family() {
        messages = new Message[1];
    }

    /** Creates the family of stored {@code members}, with the guard that they carry. */
    public Family(Collection<Message> members) {
        messages = members.toArray(Message[]::new);
        messageCount = messages.length;
        Arrays.sort(messages, Comparator.comparing(Message::id));
        rebuildGroups();
        loadStoredGuard();
    }

    private Family(Family other) {
        messages = Arrays.copyOf(other.messages, Math.max(1, other.messageCount));
        messageCount = other.messageCount;
        guard = other.guard;
        groups = other.groups == null ? null : new MessageGroups(other.groups);
    }

    public Family createCopy() {
        return new Family(this);
    }

    public int getMessageCount() {
        return messageCount;
    }

    public boolean isEmpty() {
        return messageCount == 0;
    }

    /** Returns a snapshot of the messages, oldest first. */
    public List<Message> listMessages() {
        return messageCount == 1 ? List.of(messages[0]) : Arrays.asList(Arrays.copyOf(messages, messageCount));
    }

    public @Nullable Message findMessage(MessageId id) {
        int index = findIndex(id);
        return index < 0 ? null : messages[index];
    }

    public boolean hasMessage(MessageId id) {
        return findIndex(id) >= 0;
    }

    public void putMessage(Message message) {
        int index = findIndex(message.id());
        if (index < 0) {
            index = -index - 1;
            if (messageCount == messages.length) {
                messages = Arrays.copyOf(messages, Math.max(1, 2 * messageCount));
            }
            System.arraycopy(messages, index, messages, index + 1, messageCount - index);
            messageCount++;
        } else if (groups != null) {
            groups.removeMessage(messages[index]);
        }
        messages[index] = message;
        if (groups != null) {
            groups.addMessage(message);
        } else {
            rebuildGroups();
        }
    }

    public void removeMessage(MessageId id) {
        int index = findIndex(id);
        if (index >= 0) {
            if (groups != null) {
                groups.removeMessage(messages[index]);
            }
            messageCount--;
            System.arraycopy(messages, index + 1, messages, index, messageCount - index);
            Arrays.fill(messages, messageCount, messageCount + 1, null);
        }
    }

    public boolean hasKeptMessage() {
        return groups == null
                ? hasMatchingMessage(Message::isKept)
                : groups.counts.keySet().stream().anyMatch(MessageGroups.Key::isKept);
    }

    int countKeptMessages() {
        int count = 0;
        if (groups != null) {
            for (Map.Entry<MessageGroups.Key, Integer> group : groups.counts.entrySet()) {
                count += group.getKey().isKept() ? group.getValue() : 0;
            }
            return count;
        }
        for (int index = 0; index < messageCount; index++) {
            count += messages[index].isKept() ? 1 : 0;
        }
        return count;
    }

    boolean hasMessageInDisposalFolder() {
        return groups == null
                ? hasMatchingMessage(message -> DisposalFolders.contains(message.folder()))
                : groups.counts.keySet().stream().anyMatch(key -> DisposalFolders.contains(key.folder()));
    }

    /** Returns null for a small family. The caller must not change the result. */
    @Nullable
    MessageGroups getGroups() {
        return groups;
    }

    /** Visits the folder of each message and the home of the guard that it carries, possibly several times. */
    public void visitFolders(Consumer<String> visitor) {
        if (groups != null) {
            groups.counts.keySet().forEach(key -> visitFolders(key.folder(), key.home(), visitor));
            return;
        }
        for (int index = 0; index < messageCount; index++) {
            Guard carried = messages[index].guard();
            visitFolders(messages[index].folder(), carried == null ? null : carried.home(), visitor);
        }
    }

    private static void visitFolders(String folder, @Nullable String home, Consumer<String> visitor) {
        visitor.accept(folder);
        if (home != null) {
            visitor.accept(home);
        }
    }

    boolean hasMatchingMessage(Predicate<Message> predicate) {
        for (int index = 0; index < messageCount; index++) {
            if (predicate.test(messages[index])) {
                return true;
            }
        }
        return false;
    }

    /** Returns the folder of message {@code id} if it is kept, and otherwise null. */
    @Nullable
    String findKeptFolder(MessageId id) {
        return getKeptFolder(findMessage(id));
    }

    private static @Nullable String getKeptFolder(@Nullable Message message) {
        return message != null && message.isKept() ? message.folder() : null;
    }

    /** Returns the kept messages that {@code other} does not keep in the same folder, oldest first. */
    List<Message> listKeptUnlike(Family other) {
        List<Message> result = new ArrayList<>(1);
        Cursor otherCursor = other.new Cursor();
        for (int index = 0; index < messageCount; index++) {
            Message message = messages[index];
            if (message.isKept() && !message.folder().equals(getKeptFolder(otherCursor.seekMessage(message.id())))) {
                result.add(message);
            }
        }
        return result;
    }

    boolean hasMessageMissingFrom(Family other) {
        Cursor otherCursor = other.new Cursor();
        for (int index = 0; index < messageCount; index++) {
            if (otherCursor.seekMessage(messages[index].id()) == null) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #putMessage} for each of {@code additions}, which must ascend by id. */
    void putMessages(List<Message> additions) {
        Message[] merged = new Message[messageCount + additions.size()];
        int mergedCount = 0;
        int index = 0;
        for (Message addition : additions) {
            while (index < messageCount && messages[index].id().compareTo(addition.id()) < 0) {
                merged[mergedCount++] = messages[index++];
            }
            if (index < messageCount && messages[index].id().equals(addition.id())) {
                if (groups != null) {
                    groups.removeMessage(messages[index]);
                }
                index++;
            }
            if (groups != null) {
                groups.addMessage(addition);
            }
            merged[mergedCount++] = addition;
        }
        System.arraycopy(messages, index, merged, mergedCount, messageCount - index);
        messageCount = mergedCount + messageCount - index;
        messages = Arrays.copyOf(merged, messageCount);
        if (groups == null) {
            rebuildGroups();
        }
    }

    /** Keeps the guard. {@code replacements} must ascend by id. */
    void replaceMessages(List<Message> replacements) {
        messages = replacements.toArray(Message[]::new);
        messageCount = messages.length;
        rebuildGroups();
    }

    public @Nullable Guard getGuard() {
        return guard;
    }

    public void setGuard(@Nullable Guard guard) {
        this.guard = guard;
    }

    /** Sets the guard to the one that the messages carry. */
    public void loadStoredGuard() {
        guard = null;
        if (groups != null && groups.counts.keySet().stream().allMatch(key -> key.home() == null)) {
            return;
        }
        for (int index = 0; index < messageCount && guard == null; index++) {
            guard = messages[index].guard();
        }
    }

    /** Returns the guard that each message must carry in the store. */
    public @Nullable Guard computeStoredGuard() {
        if (guard == null) {
            return null;
        }
        long lowestEmailId = Long.MAX_VALUE;
        for (int index = 0; index < messageCount; index++) {
            lowestEmailId = Math.min(lowestEmailId, messages[index].emailId().value());
        }
        return guard.withFamilyId(messageCount > 1 ? lowestEmailId : 0);
    }

    /** Moves the messages and the home in {@code source} to {@code destination}. */
    public void renameFolder(String source, String destination) {
        moveMessages(source, destination);
        if (guard != null && guard.home().equals(source)) {
            guard = guard.withHome(destination);
        }
    }

    /** Moves the messages and the home in the deleted folder to INBOX. */
    public void deleteFolder(String name, long folderId) {
        moveMessages(name, FolderNames.INBOX);
        if (guard != null && guard.home().equals(name)) {
            guard = guard.withDeletedHome(folderId);
        }
    }

    /** Compares the messages' ids, folders and flags, and the guards. */
    public boolean hasSameState(Family other) {
        if (messageCount != other.messageCount || !Guard.areEquivalent(guard, other.guard)) {
            return false;
        }
        for (int index = 0; index < messageCount; index++) {
            if (!messages[index].hasSameFolderAndFlags(other.findMessage(messages[index].id()))) {
                return false;
            }
        }
        return true;
    }

    private void moveMessages(String source, String destination) {
        for (int index = 0; index < messageCount; index++) {
            if (messages[index].folder().equals(source)) {
                messages[index] = messages[index].withFolder(destination);
            }
        }
        rebuildGroups();
    }

    private void rebuildGroups() {
        groups = messageCount < MIN_GROUPED_MESSAGE_COUNT ? null : new MessageGroups();
        for (int index = 0; index < messageCount && groups != null; index++) {
            groups.addMessage(messages[index]);
        }
    }

    /** Has the result of {@link Arrays#binarySearch}. */
    private int findIndex(MessageId id) {
        int low = 0;
        int high = messageCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = messages[middle].id().compareTo(id);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }
}
