package org.mailrewind.model.legacy;

import static org.mailrewind.model.legacy.InteractionFlags.COPIED;
import static org.mailrewind.model.legacy.InteractionFlags.GAINED_SEEN;
import static org.mailrewind.model.legacy.InteractionFlags.OPENED;
import static org.mailrewind.model.legacy.InteractionFlags.OPENED_WITH_RETIRED_UID;
import static org.mailrewind.model.legacy.InteractionFlags.SEEN_ALONE;
import static org.mailrewind.model.legacy.InteractionFlags.UNDECIDED_SEEN;

import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.NamedMessage;

/** Maintains, for one verb, the {@link InteractionFlags} that decide whether rule 6 protects a message. The caller stores the results. */
record Protection(RulesVersion version, long lastUndo, long timeMs) {
    /** A client that marks a message read as part of moving or deleting it sends both commands within this time. */
    private static final long MIN_READING_TIME_MS = 2000;

    static boolean isDisplaced(Message message, NamedMessage named) {
        return !message.folder().equals(named.getObservedFolder());
    }

    boolean isProtected(Message message, NamedMessage named) {
        boolean isHandled = hasFlag(message, COPIED | OPENED) || (named.getBodyShown() && hasFlag(message, SEEN_ALONE));
        return isDisplaced(message, named)
                && !named.getObservedFolder().equals(FolderNames.INBOX)
                && !FolderNames.isJunkOrTrash(message.folder())
                && !isHandled;
    }

    Message inheritFromSource(Message copy, Message source) {
        return !isVersion1() && hasFlag(source, GAINED_SEEN) && Flags.hasAny(copy.flags(), Flags.SEEN)
                ? addFlag(copy, GAINED_SEEN)
                : copy;
    }

    Message recordCopy(Message source, NamedMessage named, String destination) {
        return isDisplaced(source, named) && !DisposalFolders.contains(destination, version)
                ? addFlag(source, COPIED)
                : source;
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
        return !isVersion1() && !Flags.hasAny(message.flags(), Flags.SEEN) && isDisplaced(message, named)
                ? addFlag(result, GAINED_SEEN)
                : result;
    }

    Message removeGainedSeen(Message message) {
        if (isVersion1() || !hasFlag(message, GAINED_SEEN)) {
            return message;
        }
        return InteractionFlags.remove(message, GAINED_SEEN)
                .withFlags(Flags.remove(message.flags(), Flags.of(Flags.SEEN)));
    }

    /** Applies the effects that an opening has whether or not {@code message} is displaced. */
    Message recordOpening(Message message, NamedMessage named) {
        Message opened = named.getUnderVersion3() ? InteractionFlags.remove(message, GAINED_SEEN) : message;
        return named.getHasRetiredUid() ? addFlag(opened, OPENED_WITH_RETIRED_UID) : opened;
    }

    /** Records a SetFlags that names the message alone, and adds \Seen and not \Deleted. */
    Message recordSeenAlone(Message message, NamedMessage named, boolean isBodyFetched) {
        if (!isDisplaced(message, named)) {
            return message;
        }
        if (isVersion1()) {
            return addFlag(message, SEEN_ALONE);
        }
        if (isBodyFetched) {
            return markOpened(message);
        }
        return version.isAtLeast(RulesVersion.V3)
                ? message
                : InteractionFlags.addUndecidedSeen(message, lastUndo, timeMs);
    }

    /** Decides whether an earlier \Seen under version 2 was an opening. Every move, copy and deletion calls this first. */
    Message decideOpening(Message message, NamedMessage named) {
        if (isVersion1() || !hasFlag(message, UNDECIDED_SEEN)) {
            return message;
        }
        return named.getBodyShown() && InteractionFlags.getUndecidedDurationMs(message, timeMs) >= MIN_READING_TIME_MS
                ? markOpened(message)
                : InteractionFlags.remove(message, UNDECIDED_SEEN);
    }

    private Message markOpened(Message message) {
        return addFlag(InteractionFlags.remove(message, GAINED_SEEN | UNDECIDED_SEEN), OPENED);
    }

    private boolean isVersion1() {
        return version == RulesVersion.V1;
    }

    private boolean hasFlag(Message message, long flag) {
        return InteractionFlags.hasAny(message, lastUndo, flag);
    }

    private Message addFlag(Message message, long flag) {
        return InteractionFlags.add(message, lastUndo, flag);
    }
}
