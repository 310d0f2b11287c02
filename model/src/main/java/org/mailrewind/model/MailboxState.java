package org.mailrewind.model;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The logical state of one mailbox on one timeline, as a verb reads and changes it. UIDs, MODSEQs, shown
 * levels and quota are the store's concern. Reads reflect all earlier writes. One thread uses an instance at a time.
 *
 * <p>Callers guarantee each stated precondition, so an implementation need not check it.
 */
public interface MailboxState {
    @Nullable
    Message getMessage(MessageId id);

    /**
     * Creates or replaces a message, in an existing folder. Clients must notice nothing unless the folder or the flags
     * ({@link Flags#areEqual}) differ.
     */
    void putMessage(Message message);

    /** Removes an existing message. */
    void removeMessage(MessageId id);

    /** Returns a copy of the ids in an existing folder. Live, it is called only for a folder that is being removed. */
    Collection<MessageId> listMessageIds(String folder);

    /**
     * Returns the messages of the family of {@code member}, including it, in any order. For an unguarded message this can
     * take a scan, so only a forwarded deletion asks about one.
     */
    List<Message> listFamily(Message member);

    /** Tests the messages of {@link #listFamily} until one satisfies {@code predicate}. {@code member} has a family id. */
    default boolean hasFamilyMember(Message member, Predicate<Message> predicate) {
        return listFamily(member).stream().anyMatch(predicate);
    }

    boolean hasMessage(EmailId id);

    boolean hasFolder(String name);

    default void ensureFolder(String name) {
        if (!hasFolder(name)) {
            createFolder(name);
        }
    }

    /** Creates a missing folder, and not its parents. */
    void createFolder(String name);

    /** Gives an existing folder, and not its children, an unused name. The homes of guards follow it. */
    void renameFolder(String source, String destination);

    /** Removes an existing, empty folder. Guards whose home it was have a deleted home from then on. */
    void removeFolder(String name);

    /** Moves all messages of an existing folder to another existing folder, and removes the first. */
    default void mergeFolder(String source, String destination) {
        for (MessageId id : listMessageIds(source)) {
            Message message = getMessage(id);
            if (message != null) {
                putMessage(message.withFolder(destination));
            }
        }
        removeFolder(source);
    }

    /** Applies a RenameFolder: {@code destination} exists afterwards, with any messages of {@code source}. */
    default void renameOrMergeFolder(String source, String destination) {
        if (!hasFolder(source)) {
            ensureFolder(destination);
        } else if (!hasFolder(destination)) {
            renameFolder(source, destination);
        } else if (!source.equals(destination)) {
            mergeFolder(source, destination);
        }
    }

    boolean isSubscribed(String name);

    void setSubscribed(String name, boolean subscribed);

    /**
     * Returns whether the filter discarded the email and it has had no message since. This decides what a repeated
     * delivery does, so a store may forget it together with the delivery's duplicate record.
     */
    boolean isDiscarded(EmailId id);

    void setDiscarded(EmailId id, boolean discarded);

    boolean isDeleted();

    /** Hides the mailbox from clients, or shows it again. Its contents stay, and every other method ignores this. */
    void setDeleted(boolean deleted);

    /** Returns the number of the last undo that cut this mailbox over, or zero. */
    long getLastUndo();

    /** Returns the version of the rules with which live verbs apply. */
    default RulesVersion getRulesVersion() {
        return RulesVersion.LATEST;
    }

    void setLastUndo(long undo);
}
