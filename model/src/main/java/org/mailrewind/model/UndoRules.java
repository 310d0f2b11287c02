package org.mailrewind.model;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verdict;

/**
 * The decisions that arise when a verb meets another state than its client observed, numbered as in
 * docs/design/undo-rules.md. No method changes state. Tests override one method at a time to show that the property test
 * detects the loss of each rule.
 */
public class UndoRules {
    /** A client that marks a message read as part of moving or deleting it sends both commands within this time. */
    private static final long MIN_READING_TIME_MS = 2000;

    /** Rule 1: a missing target folder means INBOX, unless any target names it with {@code :create}. */
    public String resolveTarget(Target target, Verdict verdict, MailboxState state) {
        return resolveFolder(target, verdict, state::hasFolder);
    }

    /** Like {@link #resolveTarget}, for a prediction that changes no mailbox. */
    public static String resolveFolder(Target target, Verdict verdict, Predicate<String> folderExists) {
        String folder = FolderNames.normalize(target.getFolder());
        if (folderExists.test(folder)) {
            return folder;
        }
        for (Target other : verdict.getTargetsList()) {
            if (other.getCreate() && FolderNames.normalize(other.getFolder()).equals(folder)) {
                return folder;
            }
        }
        return FolderNames.INBOX;
    }

    /** Returns a new verdict, without {@code :create} for missing folders if the mailbox has too many. */
    public static Verdict limitFolderCreation(Verdict verdict, long folderCount, Predicate<String> folderExists) {
        if (folderCount < FolderNames.FILTER_FOLDER_LIMIT) {
            return verdict;
        }
        Verdict.Builder limited = verdict.toBuilder();
        for (Target.Builder target : limited.getTargetsBuilderList()) {
            target.setCreate(target.getCreate() && folderExists.test(FolderNames.normalize(target.getFolder())));
        }
        return limited.build();
    }

    /**
     * Rule 1: a folder that got a message live keeps its ordinal, so that later verbs name the same message. The
     * others take the lowest free ordinals.
     */
    public int[] assignOrdinals(List<String> folders, List<String> liveFolders) {
        int[] ordinals = new int[folders.size()];
        int freeOrdinal = 0;
        for (int index = 0; index < ordinals.length; index++) {
            ordinals[index] = liveFolders.indexOf(folders.get(index));
            if (ordinals[index] < 0) {
                while (freeOrdinal < liveFolders.size() && folders.contains(liveFolders.get(freeOrdinal))) {
                    freeOrdinal++;
                }
                ordinals[index] = freeOrdinal++;
            }
        }
        return ordinals;
    }

    /** Rule 2: a verb that does not remove messages first reinstates a missing one, because a client has seen it. */
    public boolean reinstatesMissingMessage() {
        return true;
    }

    /** Rule 3: flagging or answering a message that is displaced into Junk or Trash returns it. */
    public boolean returnsAfterSetFlags(Message message, NamedMessage named, SetFlags setFlags) {
        return addsAny(setFlags, Flags.FLAGGED | Flags.ANSWERED)
                && isOutsideObservedFolder(message, named)
                && FolderNames.isJunkOrTrash(message.folder());
    }

    /** Rule 4: the user's destination wins over the folder that the repair chose. */
    public String chooseMoveDestination(Message message, NamedMessage named, String destination) {
        return destination;
    }

    /**
     * Rule 4: returns the return folder of a protected message after a move to {@code destination}, or null. A forwarded
     * verb sets none, because the live mailbox does not store it.
     */
    public @Nullable String chooseReturnFolder(
            Message message, NamedMessage named, @Nullable String current, String destination) {
        String folder = current != null || named.getForwarded() ? current : message.folder();
        return folder == null || endsReturnFolder(folder, destination) ? null : folder;
    }

    /** Rule 4: a message that arrives in its return folder or in INBOX needs no way back. */
    static boolean endsReturnFolder(String returnFolder, String destination) {
        return destination.equals(returnFolder) || destination.equals(FolderNames.INBOX);
    }

    /**
     * Rule 5: a source that is displaced into the copy's destination returns, or that folder would hold it twice. A
     * forwarded copy leaves it, because returning it would reverse the cutover.
     */
    public boolean returnsAfterCopy(Message source, NamedMessage named, String destination) {
        return !named.getForwarded()
                && isOutsideObservedFolder(source, named)
                && source.folder().equals(destination);
    }

    /** Rule 6, for a displaced message: emptying Junk is no decision about the good mail that a fault had put there. */
    public boolean isProtected(Message message, NamedMessage named, long lastUndo) {
        return !named.getObservedFolder().equals(FolderNames.INBOX)
                && !FolderNames.isJunkOrTrash(message.folder())
                && !isHandled(message, named, lastUndo);
    }

    /** Rule 6: a user who has copied or opened the displaced message since the last cutover has decided about it. */
    public boolean isHandled(Message message, NamedMessage named, long lastUndo) {
        return InteractionFlags.hasAny(message, lastUndo, InteractionFlags.COPIED | InteractionFlags.OPENED)
                || (named.getBodyShown() && InteractionFlags.hasAny(message, lastUndo, InteractionFlags.SEEN_ALONE));
    }

    /** Rule 6 in version 2: whether adding \Seen was an opening, given the next move, copy or deletion {@code elapsedMs} later. */
    public boolean confirmsOpening(NamedMessage named, long elapsedMs) {
        return elapsedMs >= MIN_READING_TIME_MS && named.getBodyShown();
    }

    /** Rule 7: an expunge removes only a message that has \Deleted on this timeline. */
    public boolean isExpunged(FlagSet flags) {
        return Flags.hasAny(flags, Flags.DELETED);
    }

    /** Rule 8: where the messages go that are in a deleted folder without the user's knowledge. */
    public String getOrphanDestination() {
        return FolderNames.INBOX;
    }

    /** Rule 9: returns the folder for a message that must go to {@code destination}; a missing one is then created. */
    public String resolveDestination(String destination, MailboxState state) {
        return destination;
    }

    /** Rule 10: a retention run removes only the messages that are still in the folder that it examined. */
    public boolean isPurged(boolean isDisplaced) {
        return !isDisplaced;
    }

    public static boolean isOutsideObservedFolder(Message message, NamedMessage named) {
        return !message.folder().equals(named.getObservedFolder());
    }

    /** A replacing write counts as adding each flag that it lists. */
    public static boolean addsAny(SetFlags setFlags, int systemBits) {
        return setFlags.getOperation() != FlagOperation.FLAG_OPERATION_REMOVE
                && Flags.hasAny(setFlags.getFlags(), systemBits);
    }
}
