package org.mailrewind.model;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A mailbox in the heap, such as a past timeline. It checks the preconditions of {@link MailboxState}. */
public final class InMemoryMailbox implements MailboxState {
    private final Map<MessageId, Message> messages = new HashMap<>();
    private final Map<String, Set<MessageId>> folders = new TreeMap<>();
    private final Set<String> subscriptions = new TreeSet<>();
    private final Set<EmailId> discardedEmails = new HashSet<>();

    /** Includes the home of every guard. */
    private final Set<String> homes = new HashSet<>();

    private final UnaryOperator<EmailId> findOriginal;
    private boolean deleted;
    private long lastUndo;

    /** Creates a mailbox with only the permanent folders, in which each email is a family. */
    public InMemoryMailbox() {
        this(UnaryOperator.identity());
    }

    /**
     * Creates a mailbox with only the permanent folders.
     *
     * @param findOriginal gives the first email of an email's family
     */
    public InMemoryMailbox(UnaryOperator<EmailId> findOriginal) {
        this.findOriginal = findOriginal;
        FolderNames.PERMANENT.forEach(this::createFolder);
    }

    /** Returns the messages in ascending order of id. */
    public List<Message> listMessages() {
        return List.copyOf(new TreeMap<>(messages).values());
    }

    public Set<String> getFolderNames() {
        return Collections.unmodifiableSet(folders.keySet());
    }

    public Set<String> getSubscriptions() {
        return Collections.unmodifiableSet(subscriptions);
    }

    public Set<EmailId> getDiscardedEmails() {
        return Collections.unmodifiableSet(discardedEmails);
    }

    @Override
    public @Nullable Message getMessage(MessageId id) {
        return messages.get(id);
    }

    @Override
    public void putMessage(Message message) {
        Set<MessageId> destination = getFolder(message.folder());
        Message previous = messages.put(message.id(), message);
        if (previous != null) {
            getFolder(previous.folder()).remove(message.id());
        }
        destination.add(message.id());
        if (message.guard() != null) {
            homes.add(message.guard().home());
        }
    }

    @Override
    public void removeMessage(MessageId id) {
        Message previous = messages.remove(id);
        if (previous == null) {
            throw new IllegalStateException("message " + id + " does not exist");
        }
        getFolder(previous.folder()).remove(id);
    }

    @Override
    public Collection<MessageId> listMessageIds(String folder) {
        return List.copyOf(getFolder(folder));
    }

    @Override
    public List<Message> listFamily(Message member) {
        EmailId original = findOriginal.apply(member.emailId());
        return messages.values().stream()
                .filter(other -> findOriginal.apply(other.emailId()).equals(original))
                .toList();
    }

    @Override
    public boolean hasMessage(EmailId id) {
        return messages.values().stream().anyMatch(message -> message.emailId().equals(id));
    }

    @Override
    public boolean hasFolder(String name) {
        return folders.containsKey(name);
    }

    @Override
    public void createFolder(String name) {
        if (folders.putIfAbsent(name, new TreeSet<>()) != null) {
            throw new IllegalStateException("folder " + name + " exists");
        }
    }

    @Override
    public void renameFolder(String source, String destination) {
        createFolder(destination);
        replaceGuards(source, guard -> guard.withHome(destination));
        mergeFolder(source, destination);
    }

    @Override
    public void removeFolder(String name) {
        if (!getFolder(name).isEmpty()) {
            throw new IllegalStateException("folder " + name + " is not empty");
        }
        folders.remove(name);
        replaceGuards(name, guard -> guard.withDeletedHome(0));
    }

    private void replaceGuards(String home, UnaryOperator<Guard> replacement) {
        if (homes.remove(home)) {
            for (Message message : List.copyOf(messages.values())) {
                if (message.guard() != null && message.guard().home().equals(home)) {
                    putMessage(message.withGuard(replacement.apply(message.guard())));
                }
            }
        }
    }

    @Override
    public boolean isSubscribed(String name) {
        return subscriptions.contains(name);
    }

    @Override
    public void setSubscribed(String name, boolean subscribed) {
        setMembership(subscriptions, name, subscribed);
    }

    @Override
    public boolean isDiscarded(EmailId id) {
        return discardedEmails.contains(id);
    }

    @Override
    public void setDiscarded(EmailId id, boolean discarded) {
        setMembership(discardedEmails, id, discarded);
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    @Override
    public void setDeleted(boolean deleted) {
        this.deleted = deleted;
    }

    @Override
    public long getLastUndo() {
        return lastUndo;
    }

    @Override
    public void setLastUndo(long undo) {
        lastUndo = undo;
    }

    private Set<MessageId> getFolder(String name) {
        Set<MessageId> ids = folders.get(name);
        if (ids == null) {
            throw new IllegalStateException("folder " + name + " does not exist");
        }
        return ids;
    }

    private static <T> void setMembership(Set<T> set, T element, boolean member) {
        if (member) {
            set.add(element);
        } else {
            set.remove(element);
        }
    }
}
