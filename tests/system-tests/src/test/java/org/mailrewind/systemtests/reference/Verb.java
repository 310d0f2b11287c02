package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A logged action, without the messages that it names. The simple class names are those of the specification. */
public sealed interface Verb {
    enum FlagOperation {
        ADD,
        REMOVE,
        REPLACE
    }

    /**
     * A delivery, or a repeat of one.
     *
     * @param firstEmailId the email that this delivery repeats, or zero
     * @param correctingUndo the undo through which the original tracked the header's thread, or zero
     * @param originalPosition the delivery that tracked that thread on the live timeline, or zero
     * @param foldersByOrdinal the resulting folders on the live timeline
     */
    record Deliver(
            long firstEmailId,
            Filter.Header header,
            long filterVersion,
            Filter filter,
            Filter.Result liveResult,
            Set<String> liveFolders,
            long correctingUndo,
            long originalPosition,
            List<String> foldersByOrdinal)
            implements Verb {}

    /** A verb that puts messages into a folder. An {@code Append} transfers only its source, if it names one. */
    sealed interface Transfer extends Verb {
        String destination();
    }

    record Append(String destination, Set<String> flags) implements Transfer {}

    record Fetch(boolean includesBody) implements Verb {}

    /**
     * A change of flags.
     *
     * @param bodyFetched the session had just fetched the body of the one named message
     */
    record SetFlags(FlagOperation operation, Set<String> flags, boolean bodyFetched) implements Verb {
        @Override
        public boolean addsFlag(String flag) {
            return operation != FlagOperation.REMOVE && flags.contains(flag);
        }

        Set<String> applyTo(Set<String> oldFlags) {
            Set<String> result = new TreeSet<>(operation == FlagOperation.REPLACE ? Set.of() : oldFlags);
            if (operation == FlagOperation.REMOVE) {
                result.removeAll(flags);
            } else {
                result.addAll(flags);
            }
            return result;
        }
    }

    record Copy(String destination) implements Transfer {}

    record Move(String destination) implements Transfer {}

    record Expunge() implements Verb {}

    record CreateFolder(String name) implements Verb {}

    record RenameFolder(String source, String destination) implements Verb {}

    record DeleteFolder(String name) implements Verb {}

    record Subscribe(String name, boolean subscribed) implements Verb {}

    record Purge() implements Verb {}

    record DeleteMailbox() implements Verb {}

    record Cutover(boolean hasNotice) implements Verb {}

    record FollowUp(@Nullable MessageKey previousNotice) implements Verb {}

    default boolean addsFlag(String flag) {
        return false;
    }

    default boolean isOpening() {
        return this instanceof SetFlags setFlags
                && setFlags.bodyFetched()
                && addsFlag(Placement.SEEN)
                && !addsFlag(Placement.DELETED);
    }

    default boolean isRemoval() {
        return this instanceof Expunge || this instanceof Purge || this instanceof DeleteFolder;
    }

    default boolean isDeletion() {
        return isRemoval()
                || addsFlag(Placement.DELETED)
                || (this instanceof Move(String destination) && Folders.DISPOSAL.contains(destination));
    }

    default String getName() {
        return getClass().getSimpleName();
    }
}
