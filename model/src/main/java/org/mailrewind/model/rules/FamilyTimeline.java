package org.mailrewind.model.rules;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.Verb;

/** One family on the timeline being computed. It applies the rules in their order; the package's other classes hold the rules. */
public final class FamilyTimeline {
    /** The context of {@link #unrevokedTimeline}, whose events are not those of the replay. */
    private record UnreportedContext(RuleContext context) implements RuleContext {
        @Override
        public boolean hasFolder(String name) {
            return context.hasFolder(name);
        }

        @Override
        public long getContentId(EmailId emailId) {
            return context.getContentId(emailId);
        }

        @Override
        public void reportEvent(MessageId id, Event event) {}

        @Override
        public FlagSet internFlags(FlagSet flags) {
            return context.internFlags(flags);
        }
    }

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

    /** The timeline on which the imports of {@link #revokedIds} apply, or null without any. A confirmation adopts its state. */
    private @Nullable FamilyTimeline unrevokedTimeline;

    /** The emails that clients have appended while an email was revoked, or null without any. */
    private @Nullable Set<EmailId> uploadedIds;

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
            unrevokedTimeline = createCopy();
        }
        revokedIds.add(id);
    }

    /** Must be called for each email that a client appends. */
    public void recordUpload(EmailId id) {
        if (revokedIds != null) {
            uploadedIds = uploadedIds != null ? uploadedIds : new HashSet<>(2);
            uploadedIds.add(id);
        }
    }

    /**
     * Rule 13: a later import that is in force has found the email, so it gets the messages that it has without the revocation.
     * A client's upload stands for the revoked emails with its bytes.
     */
    public void confirmImport(EmailId id, RuleContext context) {
        boolean isUpload = uploadedIds != null && uploadedIds.contains(id);
        if (revokedIds == null
                || !(isUpload
                        ? revokedIds.removeIf(other -> context.getContentId(other) == context.getContentId(id))
                        : revokedIds.remove(id))) {
            return;
        }
        List<Message> ownMessages = family.listMessages();
        copyState(Objects.requireNonNull(unrevokedTimeline));
        if (revokedIds.isEmpty()) {
            revokedIds = null;
            unrevokedTimeline = null;
        } else {
            removeRevokedMessages();
            // A message of an email that is still revoked may have replaced one of these.
            family.putMessages(ownMessages.stream()
                    .filter(message -> !family.hasMessage(message.id()))
                    .toList());
        }
        replaceMissingFolders(context);
    }

    /** Returns a copy without revoked emails. */
    private FamilyTimeline createCopy() {
        FamilyTimeline copy = new FamilyTimeline(new Family());
        copy.copyState(this);
        return copy;
    }

    private void copyState(FamilyTimeline source) {
        family.replaceMessages(source.family.listMessages());
        family.setGuard(source.family.getGuard());
        lastRemoved = source.lastRemoved;
        savedImages = source.savedImages == null ? null : source.savedImages.createCopy();
        removedImageIds = source.removedImageIds == null ? null : new HashSet<>(source.removedImageIds);
        limits = source.limits;
    }

    private void removeRevokedMessages() {
        family.replaceMessages(listMessages(family, false));
        if (savedImages != null) {
            savedImages.replaceMessages(listMessages(savedImages, false));
        }
        if (lastRemoved != null && isRevoked(lastRemoved.emailId())) {
            lastRemoved = null;
        }
    }

    /** Moves to INBOX whatever is in a folder that only a cancelled import has created. */
    private void replaceMissingFolders(RuleContext context) {
        Set<String> folders = new HashSet<>();
        visitFolders(folders::add);
        folders.removeIf(context::hasFolder);
        for (String folder : folders) {
            family.renameFolder(folder, FolderNames.INBOX);
            if (savedImages != null) {
                savedImages.renameFolder(folder, FolderNames.INBOX);
            }
        }
    }

    /** Returns the messages of {@code source} whose emails are revoked, or with {@code areRevoked} false the others. */
    private List<Message> listMessages(Family source, boolean areRevoked) {
        return source.listMessages().stream()
                .filter(message -> isRevoked(message.emailId()) == areRevoked)
                .toList();
    }

    private Set<EmailId> collectRevokedIds(Family source) {
        return listMessages(source, true).stream().map(Message::emailId).collect(Collectors.toSet());
    }

    /**
     * Restarts {@link #unrevokedTimeline} from {@code live} if a Cutover has left the two with different revoked emails, as the
     * cancellation of their import and its revert do.
     */
    private void restartUnrevokedTimeline(Family live) {
        if (unrevokedTimeline != null
                && !collectRevokedIds(unrevokedTimeline.family).equals(collectRevokedIds(live))) {
            unrevokedTimeline = createCopy();
            unrevokedTimeline.family.putMessages(listMessages(live, true));
            if (family.getGuard() == null) {
                unrevokedTimeline.family.setGuard(live.getGuard());
            }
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

    /** Visits the folders and homes of {@link #visitRetainedMessages} and of revoked messages, and the home of the guard. */
    public void visitFolders(Consumer<String> visitor) {
        if (unrevokedTimeline != null) {
            unrevokedTimeline.visitFolders(visitor);
        }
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
        if (unrevokedTimeline != null) {
            boolean isRevokedImport = action.hasAppend() && isRevoked(new EmailId(verb.position()));
            unrevokedTimeline.replayRecord(
                    verb,
                    isCancelled && !isRevokedImport,
                    deletesEdition,
                    before,
                    after,
                    new UnreportedContext(context));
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
            applyVerb(verb, before, context);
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
        if (action.hasCutover()) {
            restartUnrevokedTimeline(after);
        }
    }

    /**
     * Replays {@code verb} in time that is independent of the family's size, if it changes at most the flags
     * of its operands, here and in the cutover's result. Otherwise it does nothing, and returns false.
     */
    public boolean tryReplayLocally(FamilyVerb verb, boolean isCancelled, Family live, RuleContext context) {
        Verb action = verb.verb();
        if (!FamilyVerb.isPlainFlagVerb(action)
                || verb.isForwarded()
                || unrevokedTimeline != null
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
        if (!isCancelled) {
            new VerbEffects(this, verb, live, context).applyVerb();
        }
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
