package org.mailrewind.model.rules;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;

/** One family on the timeline being computed. It applies the rules in their order; the package's other classes hold the rules. */
public final class FamilyTimeline {
    final Family family;

    /** What rule 9 returns if the family has no message. */
    @Nullable
    Message lastRemoved;

    /** Rule 12's images, or null without any. */
    @Nullable
    Family savedImages;

    /** The images whose messages an earlier Cutover removed live beside another message, or null without any. */
    @Nullable
    Set<MessageId> removedImageIds;

    private DuplicateLimits limits = DuplicateLimits.NONE;

    /** Rule 13's emails, or null without any. */
    private @Nullable Set<EmailId> revokedIds;

    /** The kept messages of revoked emails as they were live before a cancelled verb took them from their folder, or null without any. */
    private @Nullable Family displacedMessages;

    /** The messages that rule 5 supplied for a Fetch while an email was revoked, or null without any. */
    private @Nullable Set<MessageId> fetchedIds;

    /** Takes ownership of {@code family}. */
    FamilyTimeline(Family family) {
        this.family = family;
    }

    /** Rule 3: starts a replay from the family's live state. */
    public static FamilyTimeline startReplay(Family live, RuleContext context) {
        FamilyTimeline timeline = new FamilyTimeline(live.createCopy());
        timeline.limits = DuplicateLimits.NONE.computeNext(live, live, context);
        return timeline;
    }

    public Family getFamily() {
        return family;
    }

    /** Rule 13: no later verb or rule creates a message of the email, whose import is cancelled. */
    public void revokeEmail(EmailId id) {
        if (revokedIds == null) {
            revokedIds = new HashSet<>(2);
        }
        revokedIds.add(id);
    }

    /** Rule 13: a later import that is in force has found the email, so it gets its messages of {@code live} back, less the cancelled moves and deletions. */
    public void confirmImport(EmailId id, Family live, RuleContext context) {
        if (revokedIds != null && revokedIds.remove(id)) {
            restoreMessages(id, live, context);
            removeFetchedDuplicates(id, live, context);
            if (displacedMessages != null) {
                restoreMessages(id, displacedMessages, context);
                Guards.startIfDifferent(family, new Family(), live, live);
            }
        }
    }

    /** Removes the unchanged messages that rule 5 supplied only because the bytes of {@code id} were revoked, unless {@code live} has them. */
    private void removeFetchedDuplicates(EmailId id, Family live, RuleContext context) {
        if (fetchedIds == null) {
            return;
        }
        for (MessageId fetchedId : fetchedIds) {
            Message message = family.findMessage(fetchedId);
            if (message != null
                    && !live.hasMessage(fetchedId)
                    && message.folder().equals(FolderNames.JUNK)
                    && Flags.isEmpty(message.flags())
                    && context.getContentId(message.emailId()) == context.getContentId(id)) {
                family.removeMessage(fetchedId);
            }
        }
    }

    /** Adds to {@link #fetchedIds} those of {@code missingIds} that the family now has. */
    private void trackFetchedMessages(List<MessageId> missingIds) {
        for (MessageId id : missingIds) {
            if (family.hasMessage(id)) {
                fetchedIds = fetchedIds != null ? fetchedIds : new HashSet<>(2);
                fetchedIds.add(id);
            }
        }
    }

    private void restoreMessages(EmailId id, Family source, RuleContext context) {
        for (Message message : source.listMessages()) {
            if (message.emailId().equals(id)) {
                family.putMessage(
                        context.hasFolder(message.folder()) ? message : message.withFolder(FolderNames.INBOX));
            }
        }
    }

    /** Follows what a record does live to the messages of revoked emails, which this timeline lacks. */
    private void trackDisplacedMessages(FamilyVerb verb, boolean isCancelled, Family before, Family after) {
        if (displacedMessages != null && verb.verb().hasCutover()) {
            for (Message image : List.copyOf(displacedMessages.listMessages())) {
                // Once a Cutover has returned the message, its live state is current and the image is stale.
                String folder = after.findKeptFolder(image.id());
                if (folder != null && !folder.equals(before.findKeptFolder(image.id()))) {
                    displacedMessages.removeMessage(image.id());
                }
            }
        }
        for (FamilyVerb.Operand operand : verb.operands()) {
            Message message = before.findMessage(operand.id());
            if (message == null || !isRevoked(message.emailId())) {
                continue;
            }
            if (!isCancelled) {
                if (displacedMessages != null) {
                    updateDisplacedImage(displacedMessages, message.id(), verb.verb(), after);
                }
            } else if (message.isKept() && !message.folder().equals(after.findKeptFolder(message.id()))) {
                displacedMessages = displacedMessages != null ? displacedMessages : new Family();
                if (!displacedMessages.hasMessage(message.id())) {
                    displacedMessages.putMessage(message);
                }
            }
        }
    }

    /** Applies the uncancelled {@code verb} to the image of {@code id}, if {@code images} has one. An image never gains \Deleted. */
    private static void updateDisplacedImage(Family images, MessageId id, Verb verb, Family liveAfter) {
        Message image = images.findMessage(id);
        if (image == null) {
            return;
        }
        if (verb.hasMove() || image.folder().equals(liveAfter.findKeptFolder(id))) {
            images.removeMessage(id);
        } else if (verb.hasSetFlags()) {
            SetFlags setFlags = verb.getSetFlags();
            FlagSet flags = Flags.apply(image.flags(), setFlags.getOperation(), setFlags.getFlags());
            images.putMessage(image.withFlags(Flags.remove(flags, Flags.of(Flags.DELETED))));
        } else if (verb.hasConfirmSeen()) {
            images.putMessage(image.withFlags(Flags.add(image.flags(), Flags.of(Flags.SEEN))));
        }
    }

    public boolean isRevoked(EmailId id) {
        return revokedIds != null && revokedIds.contains(id);
    }

    public boolean hasSavedImages() {
        return savedImages != null;
    }

    /** Visits every message that the timeline holds, including removed ones that can come back. */
    public void visitRetainedMessages(Consumer<Message> visitor) {
        family.listMessages().forEach(visitor);
        if (savedImages != null) {
            savedImages.listMessages().forEach(visitor);
        }
        if (lastRemoved != null) {
            visitor.accept(lastRemoved);
        }
    }

    /** Visits the folders and homes of {@link #visitRetainedMessages}, and the home of the guard. */
    public void visitFolders(Consumer<String> visitor) {
        family.visitFolders(visitor);
        if (savedImages != null) {
            savedImages.visitFolders(visitor);
        }
        if (lastRemoved != null) {
            new Family(List.of(lastRemoved)).visitFolders(visitor);
        }
        Guard guard = family.getGuard();
        if (guard != null) {
            visitor.accept(guard.home());
        }
    }

    /** Applies rules 4, 8 and 9 to the live family, of which {@code before} is a copy. */
    void applyLiveVerb(FamilyVerb verb, Family before, RuleContext context) {
        applyVerb(verb, before, context);
        // A staged Copy, which lists its ids, cannot move a message. The guard stays, so a later removal returns it.
        boolean isStaged = verb.verb().getCopy().getCopyIdsCount() > 0;
        if (Verbs.isRemoval(verb.verb()) || (verb.isForwarded() && !isStaged)) {
            Guards.returnMessage(this, context);
        }
    }

    /**
     * Replays a record, around which the live family was {@code before} and {@code after}.
     *
     * @param deletesEdition whether rule 10 applies because {@code verb} deletes another edition
     */
    public void replayRecord(
            FamilyVerb verb,
            boolean isCancelled,
            boolean deletesEdition,
            Family before,
            Family after,
            RuleContext context) {
        Verb action = verb.verb();
        if (revokedIds != null) {
            trackDisplacedMessages(verb, isCancelled, before, after);
        }
        boolean canStartGuard = isCancelled || action.hasCutover() || action.hasDeliver();
        Family previous = canStartGuard ? family.createCopy() : null;
        boolean hadKeptMessage = deletesEdition || family.hasKeptMessage();
        if (action.hasCutover()) {
            SavedImages.restoreImages(this, context);
            limits.removeExcess(family, before, context);
            SavedImages.dropEqualImages(this, after);
        }
        if (!isCancelled) {
            List<MessageId> missingIds = revokedIds != null && action.hasFetch()
                    ? verb.operands().stream()
                            .map(FamilyVerb.Operand::id)
                            .filter(id -> !family.hasMessage(id))
                            .toList()
                    : List.of();
            applyVerb(verb, before, context);
            trackFetchedMessages(missingIds);
        }
        if (previous != null) {
            List<Message> differing = Guards.startIfDifferent(family, previous, before, after);
            if (!differing.isEmpty()) {
                SavedImages.saveDiffering(this, differing, isCancelled, action.hasCutover(), before, after);
            }
        }
        if (after.hasKeptMessage()) {
            Guards.returnMessage(this, context);
        }
        if (!isCancelled && (deletesEdition || !verb.operands().isEmpty()) && Verbs.isDeletion(action)) {
            MissingMessages.reinstateReliedMessage(this, verb, before, after, hadKeptMessage, context);
        }
        limits = limits.computeNext(family, after, context);
    }

    /**
     * Replays an uncancelled {@code verb} in time that is independent of the family's size, if it changes at most the flags
     * of its operands, here and in the cutover's result. Otherwise it does nothing, and returns false.
     */
    public boolean tryReplayLocally(FamilyVerb verb, Family live, RuleContext context) {
        Verb action = verb.verb();
        if (!FamilyVerb.isPlainFlagVerb(action)
                || verb.isForwarded()
                || (family.getGuard() != null && !family.hasKeptMessage())
                || (Verbs.isOpening(action)
                        && (family.getGuard() != null || live.getGuard() != null || savedImages != null))) {
            return false;
        }
        for (FamilyVerb.Operand operand : verb.operands()) {
            Message message = family.findMessage(operand.id());
            if (message == null || VerbEffects.isMovedByFlagging(action.getSetFlags(), operand, message)) {
                return false;
            }
        }
        new VerbEffects(this, verb, live, context).applyVerb();
        return true;
    }

    /** Returns the family after the new cutover, without changing this timeline. The caller must not change the result. */
    public Family computeCutoverResult(Family live, RuleContext context) {
        boolean canReturn = family.getGuard() != null && !family.hasKeptMessage();
        if (savedImages == null && family.getMessageCount() <= 1 && !canReturn) {
            return family;
        }
        FamilyTimeline result = new FamilyTimeline(family.createCopy());
        result.lastRemoved = lastRemoved;
        result.savedImages = savedImages;
        SavedImages.restoreImages(result, context);
        limits.removeExcess(result.family, live, context);
        if (!result.family.hasSameState(live)) {
            Guards.returnMessage(result, context);
        }
        return result.family;
    }

    private void applyVerb(FamilyVerb recorded, Family live, RuleContext context) {
        FamilyVerb verb = MissingMessages.supplyOperands(this, recorded, live, context);
        Guards.startAtForwardedDeletion(family, verb);
        boolean namesAllKept = family.getGuard() != null && Guards.namesAllKept(verb, family, live);
        SavedImages.dropHandledImages(this, verb);
        new VerbEffects(this, verb, live, context).applyVerb();
        if (savedImages != null && Verbs.isRemoval(verb.verb())) {
            SavedImages.transferImages(this, verb, context);
        }
        if (Guards.isEndedBy(verb, family, live, namesAllKept)) {
            family.setGuard(null);
        }
        VerbEffects.followFolderVerb(this, verb.verb(), context);
    }
}
