package org.mailrewind.model;

import static org.mailrewind.model.InteractionFlags.COPIED;
import static org.mailrewind.model.InteractionFlags.GAINED_SEEN;
import static org.mailrewind.model.InteractionFlags.OPENED;
import static org.mailrewind.model.InteractionFlags.SEEN_ALONE;
import static org.mailrewind.model.InteractionFlags.UNDECIDED_SEEN;

import java.util.Map;
import java.util.Objects;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.NamedMessage;

/**
 * Maintains what decides whether rule 6 protects a message, for {@link VerbApplier}: its {@link InteractionFlags} and
 * its return folder. It writes nothing to the mailbox; the caller stores each message that a method returns.
 */
final class Protection {
    private final UndoRules rules;
    private final MailboxState state;
    private final RuleListener listener;
    private final Map<MessageId, String> returnFolders;

    // Of the current verb.
    private long timeMs;
    private RulesVersion version = RulesVersion.LATEST;
    private boolean isVersion1;

    Protection(UndoRules rules, MailboxState state, RuleListener listener, Map<MessageId, String> returnFolders) {
        this.rules = rules;
        this.state = state;
        this.listener = listener;
        this.returnFolders = returnFolders;
    }

    void beginVerb(long verbTimeMs) {
        timeMs = verbTimeMs;
    }

    void setVersion(RulesVersion messageVersion) {
        version = messageVersion;
        isVersion1 = version == RulesVersion.V1;
    }

    boolean isDisplaced(Message message, NamedMessage named) {
        return UndoRules.isOutsideObservedFolder(message, named) || returnFolders.containsKey(message.id());
    }

    /** A skip that a forwarded verb recorded holds on every timeline, because the user has been told of it. */
    boolean skipsDeletion(Message message, NamedMessage named) {
        boolean skipped = named.getSkipped() || isProtected(message, named);
        if (skipped) {
            listener.onProtected(message.id());
        }
        return skipped;
    }

    /** Rules 4 and 5: gives message {@code id} the return folder that moving {@code source} to {@code destination} gives. */
    void assignReturnFolder(MessageId id, Message source, NamedMessage named, String destination) {
        String returnFolder =
                !isVersion1 && isProtected(source, named) && !DisposalFolders.contains(destination, version)
                        ? rules.chooseReturnFolder(source, named, returnFolders.get(source.id()), destination)
                        : null;
        if (returnFolder == null) {
            returnFolders.remove(id);
        } else {
            returnFolders.put(id, returnFolder);
        }
    }

    /** Must precede {@link #recordCopy}, which ends the source's protection. */
    Message inheritFromSource(Message copy, Message source, NamedMessage named) {
        assignReturnFolder(copy.id(), source, named, copy.folder());
        return !isVersion1 && hasFlag(source, GAINED_SEEN) && Flags.hasAny(copy.flags(), Flags.SEEN)
                ? addFlag(copy, GAINED_SEEN)
                : copy;
    }

    Message recordCopy(Message source, NamedMessage named, String destination) {
        return isDisplaced(source, named) && !DisposalFolders.contains(destination, version)
                ? markHandled(source, COPIED)
                : source;
    }

    /** Rule 6: {@code source} is unhandled again, because the user has deleted its copy, which had {@code returnFolder}. */
    Message takeOverFromCopy(Message source, String returnFolder) {
        if (canTakeOver(source, returnFolder, state.getLastUndo())) {
            returnFolders.putIfAbsent(source.id(), returnFolder);
        }
        return InteractionFlags.remove(source, COPIED);
    }

    static boolean canTakeOver(Message source, String returnFolder, long lastUndo) {
        return !InteractionFlags.hasAny(source, lastUndo, OPENED)
                && !UndoRules.endsReturnFolder(returnFolder, source.folder());
    }

    /** Records a Fetch of this body alone. A client that opens a message which has \Seen does not add the flag again. */
    Message recordBodyFetchedAlone(Message message, NamedMessage named) {
        return version.isAtLeast(RulesVersion.V3) && isDisplaced(message, named)
                ? InteractionFlags.remove(message, GAINED_SEEN)
                : message;
    }

    /** Gives the message {@code flags}, and records whether it thereby gains \Seen while displaced. */
    Message replaceFlags(Message message, NamedMessage named, FlagSet flags) {
        Message result = message.withFlags(flags);
        if (!Flags.hasAny(flags, Flags.SEEN)) {
            return InteractionFlags.remove(result, GAINED_SEEN);
        }
        return !isVersion1 && !Flags.hasAny(message.flags(), Flags.SEEN) && isDisplaced(message, named)
                ? addFlag(result, GAINED_SEEN)
                : result;
    }

    Message removeGainedSeen(Message message) {
        if (isVersion1 || !hasFlag(message, GAINED_SEEN)) {
            return message;
        }
        return InteractionFlags.remove(message, GAINED_SEEN)
                .withFlags(Flags.remove(message.flags(), Flags.of(Flags.SEEN)));
    }

    /** Records a SetFlags that names the message alone, and adds \Seen and not \Deleted. */
    Message recordSeenAlone(Message message, NamedMessage named, boolean isBodyFetched) {
        if (!isDisplaced(message, named)) {
            return message;
        }
        if (isVersion1) {
            return addFlag(message, SEEN_ALONE);
        }
        if (isBodyFetched) {
            return markOpened(message);
        }
        // Reading from a cache logs the same verbs as a synchronizer that marks unread mail before deleting it.
        return version.isAtLeast(RulesVersion.V3)
                ? message
                : InteractionFlags.addUndecidedSeen(message, state.getLastUndo(), timeMs);
    }

    /** Decides whether an earlier \Seen under version 2 was an opening. Every move, copy and deletion calls this first. */
    Message decideOpening(Message message, NamedMessage named) {
        if (isVersion1 || !hasFlag(message, UNDECIDED_SEEN)) {
            return message;
        }
        return rules.confirmsOpening(named, InteractionFlags.getUndecidedDurationMs(message, timeMs))
                ? markOpened(message)
                : InteractionFlags.remove(message, UNDECIDED_SEEN);
    }

    /** Rule 4, after a verb that has moved all the messages of a folder. */
    void clearReachedReturnFolders() {
        returnFolders
                .entrySet()
                .removeIf(entry -> UndoRules.endsReturnFolder(
                        entry.getValue(),
                        Objects.requireNonNull(state.getMessage(entry.getKey())).folder()));
    }

    private boolean isProtected(Message message, NamedMessage named) {
        return isDisplaced(message, named) && rules.isProtected(message, named, state.getLastUndo());
    }

    private Message markOpened(Message message) {
        listener.onOpened(message.id());
        return markHandled(InteractionFlags.remove(message, GAINED_SEEN | UNDECIDED_SEEN), OPENED);
    }

    private Message markHandled(Message message, long flag) {
        returnFolders.remove(message.id());
        return addFlag(message, flag);
    }

    private boolean hasFlag(Message message, long flag) {
        return InteractionFlags.hasAny(message, state.getLastUndo(), flag);
    }

    private Message addFlag(Message message, long flag) {
        return InteractionFlags.add(message, state.getLastUndo(), flag);
    }
}
