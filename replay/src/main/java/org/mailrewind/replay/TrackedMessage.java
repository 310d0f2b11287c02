package org.mailrewind.replay;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.InteractionFlags;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.Layout.LiveFolder;
import org.mailrewind.replay.Layout.RepairedFolder;

/** A message's state on both timelines, kept while they differ. A null folder means that it is missing there. */
final class TrackedMessage {
    final long id;
    final EmailId emailId;
    boolean isClientObserved;

    @Nullable
    LiveFolder liveFolder;

    FlagSet liveFlags = Flags.NONE;
    long liveInteractionFlags;

    private @Nullable RepairedFolder repairedFolder;
    FlagSet repairedFlags = Flags.NONE;
    long repairedInteractionFlags;

    /** The last rule that affected the message since reasons began to count. */
    @Nullable
    ChangeReason ruleReason;

    /** The open repair cancels a verb that named or created the message. */
    boolean hasCancelledVerb;

    /** Set if the open repair changes the verdict of the message's email. Such a message stays tracked. */
    ChangedVerdicts.@Nullable Entry changedVerdict;

    /** The last event that can explain why both timelines agree on the message. */
    NoChangeReason noChangeReason = NoChangeReason.SAME_RESULT;

    /** The live row, while the replayed history tells all of it. */
    @Nullable
    DeliveredMessage delivered;

    TrackedMessage(long id, EmailId emailId) {
        this.id = id;
        this.emailId = emailId;
    }

    /** Returns the folder on the repaired timeline, after following the merges since the last call. */
    @Nullable
    RepairedFolder resolveRepairedFolder() {
        while (repairedFolder != null && repairedFolder.mergedInto != null) {
            if (repairedFolder.mergeIsReason) {
                ruleReason = ChangeReason.CHANGE_REASON_FOLDER_DELETED;
            }
            repairedFolder = repairedFolder.mergedInto;
        }
        return repairedFolder;
    }

    void setRepairedFolder(@Nullable RepairedFolder folder) {
        repairedFolder = folder;
    }

    /** Updates {@link #delivered} for a live verb that has images of this message. */
    void observeLiveVerb(Verb verb, MessageImages images) {
        if (delivered == null) {
            return;
        }
        boolean keepsUid = !verb.hasMove()
                && (images.getUnchanged()
                        || (images.hasAfter()
                                && images.getAfter()
                                        .getFolder()
                                        .equals(images.getBefore().getFolder())));
        if (!keepsUid) {
            delivered = null;
        } else if (verb.getFetch().getLevelValue() > delivered.shown().getNumber()) {
            delivered = new DeliveredMessage(
                    delivered.uid(),
                    verb.getFetch().getLevel(),
                    delivered.sizeBytes(),
                    delivered.headerSizeBytes(),
                    delivered.internalDateMs());
        }
    }

    /** A cutover leaves a message alone if only its keywords' spelling differs, so that spelling holds from then on. */
    void adoptLiveSpelling() {
        if (liveFolder != null && Flags.areEqual(liveFlags, repairedFlags)) {
            repairedFlags = liveFlags;
        }
    }

    /** Returns whether the before-image of a later record can restore the state and the reasons that this object holds. */
    boolean isRedundant(long lastUndo) {
        RepairedFolder folder = resolveRepairedFolder();
        if (ruleReason != null || hasCancelledVerb) {
            return false;
        }
        if (liveFolder == null || folder == null) {
            return liveFolder == null && folder == null;
        }
        return folder.equals(liveFolder.counterpart)
                && liveFlags.equals(repairedFlags)
                && InteractionFlags.getUnexpired(liveInteractionFlags, lastUndo)
                        == InteractionFlags.getUnexpired(repairedInteractionFlags, lastUndo);
    }
}
