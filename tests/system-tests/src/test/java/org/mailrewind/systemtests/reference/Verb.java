package org.mailrewind.systemtests.reference;

import java.util.Map;
import java.util.Set;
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
     * @param liveOrdinals by folder, filled in when the verb first applies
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
            Map<String, Integer> liveOrdinals)
            implements Verb {}

    record Append(String folder, Set<String> flags) implements Verb {}

    record Fetch(boolean includesBody) implements Verb {}

    /**
     * A change of flags.
     *
     * @param bodyFetched the session had just fetched the body of the one named message
     * @param split the command selected further messages
     */
    record SetFlags(FlagOperation operation, Set<String> flags, boolean bodyFetched, boolean split) implements Verb {
        public SetFlags(FlagOperation operation, Set<String> flags, boolean bodyFetched) {
            this(operation, flags, bodyFetched, false);
        }

        boolean isOpening() {
            return bodyFetched
                    && operation != FlagOperation.REMOVE
                    && flags.contains(Placement.SEEN)
                    && !flags.contains(Placement.DELETED);
        }
    }

    record Copy(String destination) implements Verb {}

    record Move(String destination) implements Verb {}

    record Expunge() implements Verb {}

    record CreateFolder(String name) implements Verb {}

    record RenameFolder(String source, String destination) implements Verb {}

    record DeleteFolder(String name) implements Verb {}

    record Subscribe(String name, boolean subscribed) implements Verb {}

    record Purge() implements Verb {}

    record DeleteMailbox() implements Verb {}

    /**
     * The end of an undo.
     *
     * @param returningMessages the return folders on the repaired timeline
     * @param openedMessages those that it moved and that were opened while displaced on the repaired timeline
     * @param liveMessages those that the live mailbox had afterwards
     * @param placedMessages those with a change record that does not remove them
     */
    record Cutover(
            long undo,
            boolean hasNotice,
            int rulesVersion,
            Map<MessageKey, String> returningMessages,
            Set<MessageKey> openedMessages,
            Set<MessageKey> liveMessages,
            Map<MessageKey, Placement> placedMessages)
            implements Verb {}

    record FollowUp(@Nullable MessageKey previousNotice) implements Verb {}

    default String getName() {
        return getClass().getSimpleName();
    }
}
