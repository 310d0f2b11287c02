package org.mailrewind.model.rules;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb.Operand;
import org.mailrewind.model.rules.RuleContext.Event;

/** Rules 7 to 9: when a guard starts and ends, and which message it returns. */
final class Guards {
    private Guards() {}

    /**
     * Rule 7, after a delivery, a cancelled verb or an earlier Cutover.
     *
     * @param previous this timeline's family before the record
     * @return the kept messages that differ, or none if the rule does not apply
     */
    static List<Message> startIfDifferent(Family family, Family previous, Family liveBefore, Family liveAfter) {
        List<Message> differing = family.listKeptUnlike(liveAfter);
        if (differing.isEmpty()
                || (!family.hasMessageMissingFrom(previous) && keepSameMessages(liveBefore, liveAfter))) {
            return List.of();
        }
        if (family.getGuard() == null) {
            family.setGuard(Guard.startAt(differing.getFirst(), false));
        }
        return differing;
    }

    /** Rule 7: a client that deletes through an old UID has not seen where the message is now. */
    static void startAtForwardedDeletion(Family family, FamilyVerb verb) {
        for (Operand operand : verb.operands()) {
            if (operand.isForwarded() && family.getGuard() == null && Verbs.isDeletion(verb.verb())) {
                Message message = Objects.requireNonNull(family.findMessage(operand.id()));
                family.setGuard(message.isKept() ? Guard.startAt(message, true) : null);
            }
        }
    }

    /** Returns whether {@code verb} names every message that is kept before it, live or on this timeline. */
    static boolean namesAllKept(FamilyVerb verb, Family family, Family live) {
        Set<MessageId> namedIds = verb.collectNamedIds();
        return containsAllKept(namedIds, family) && containsAllKept(namedIds, live);
    }

    /** Rule 8: returns whether {@code verb}, which has been applied to {@code family}, shows that the user knows the email. */
    static boolean isEndedBy(FamilyVerb verb, Family family, Family liveBefore, boolean namesAllKept) {
        Guard guard = family.getGuard();
        Verb action = verb.verb();
        if (guard == null || verb.operands().isEmpty() || verb.isForwarded()) {
            return false;
        }
        if (Verbs.isOpening(action)) {
            return family.hasKeptMessage();
        }
        String destination = Verbs.findDestination(action);
        if (destination != null && isInboxOrHome(destination, guard)) {
            return verb.operands().stream()
                    .anyMatch(operand -> !Objects.requireNonNull(family.findMessage(operand.id()))
                            .hasDeletedFlag());
        }
        boolean isDisposal = destination != null && DisposalFolders.contains(destination);
        if (!namesAllKept || action.hasExpunge() || (isDisposal && action.hasAppend())) {
            return false;
        }
        String observedFolder = verb.operands().getFirst().observedFolder();
        if (action.hasPurge()) {
            return observedFolder.equals(guard.resolveHome());
        }
        // An Append's observed folder is only the server's guess at where the client found the email.
        if (action.hasAppend()
                && !isInboxOrHome(
                        Objects.requireNonNull(family.findMessage(
                                        verb.operands().getFirst().id()))
                                .folder(),
                        guard)) {
            return false;
        }
        if (isInboxOrHome(observedFolder, guard)) {
            return destination != null || Verbs.isDeletion(action);
        }
        return isDisposal && guard.hasSameHome(liveBefore.getGuard());
    }

    /** Rule 9: if the family is guarded and has no kept message, one goes home. */
    static void returnMessage(FamilyTimeline timeline, RuleContext context) {
        Family family = timeline.family;
        Guard guard = family.getGuard();
        if (guard == null || family.hasKeptMessage()) {
            return;
        }
        String home = guard.resolveHome();
        Message message = family.isEmpty() ? timeline.lastRemoved : findOldest(family, home);
        SavedImages.restoreImages(timeline, context);
        if (message != null && !family.hasKeptMessage()) {
            FlagSet clearedFlags = Flags.of(guard.hadSeenFlag() ? Flags.DELETED : Flags.DELETED | Flags.SEEN);
            family.putMessage(message.withFolder(home).withFlags(Flags.remove(message.flags(), clearedFlags)));
            context.reportEvent(message.id(), Event.RETURNED);
        }
    }

    /** Returns the oldest message in {@code preferredFolder}, or else the oldest. */
    private static Message findOldest(Family family, String preferredFolder) {
        List<Message> messages = family.listMessages();
        for (Message message : messages) {
            if (message.folder().equals(preferredFolder)) {
                return message;
            }
        }
        return messages.getFirst();
    }

    static boolean isInboxOrHome(String folder, Guard guard) {
        return folder.equals(FolderNames.INBOX) || folder.equals(guard.resolveHome());
    }

    private static boolean keepSameMessages(Family first, Family second) {
        return first.listKeptUnlike(second).isEmpty()
                && second.listKeptUnlike(first).isEmpty();
    }

    private static boolean containsAllKept(Set<MessageId> ids, Family family) {
        int keptCount = 0;
        for (MessageId id : ids) {
            keptCount += family.findKeptFolder(id) != null ? 1 : 0;
        }
        return keptCount == family.countKeptMessages();
    }
}
