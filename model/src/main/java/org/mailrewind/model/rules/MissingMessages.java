package org.mailrewind.model.rules;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.rules.FamilyVerb.Operand;
import org.mailrewind.model.rules.RuleContext.Event;

/** Rules 5 and 10: messages that the user had live, and that this timeline lacks. */
final class MissingMessages {
    private MissingMessages() {}

    /** Rule 5: supplies the operands that the family lacks, and returns {@code verb} without those that stay missing. */
    static FamilyVerb supplyOperands(FamilyTimeline timeline, FamilyVerb verb, Family live, RuleContext context) {
        Family family = timeline.family;
        boolean hasAllOperands = true;
        for (Operand operand : verb.operands()) {
            if (!family.hasMessage(operand.id())) {
                hasAllOperands = false;
                boolean isIgnored = Verbs.isRemoval(verb.verb())
                        || timeline.isRevoked(operand.emailId())
                        || (verb.verb().hasFetch() && retainsContent(timeline, operand.emailId(), context));
                if (!isIgnored) {
                    supplyMessage(timeline, operand, live, context);
                }
            }
        }
        return hasAllOperands
                ? verb
                : verb.withOperands(verb.operands().stream()
                        .filter(operand -> family.hasMessage(operand.id()))
                        .toList());
    }

    /** Returns whether a message with the bytes of {@code emailId} exists, or awaits its return. */
    private static boolean retainsContent(FamilyTimeline timeline, EmailId emailId, RuleContext context) {
        Family family = timeline.family;
        Message removed = timeline.lastRemoved;
        return family.isEmpty()
                ? family.getGuard() != null && removed != null && hasEqualBytes(removed, emailId, context)
                : hasContent(family, emailId, context);
    }

    private static void supplyMessage(FamilyTimeline timeline, Operand operand, Family live, RuleContext context) {
        Family family = timeline.family;
        if (!hasContent(family, operand.emailId(), context)) {
            Guards.returnMessage(timeline, context);
        }
        Message unmatched = findUnmatched(family, operand.emailId(), operand.observedFolder(), live, 0, context);
        if (unmatched != null) {
            replaceIds(family, unmatched.id(), operand);
            SavedImages.replaceIds(timeline, unmatched.id(), operand);
        } else if (hasContent(family, operand.emailId(), context)) {
            String folder = context.hasFolder(operand.observedFolder()) ? operand.observedFolder() : FolderNames.JUNK;
            reinstateMessage(family, operand, folder, computeSharedFlags(family, operand, live, context), context);
        } else {
            // A verb on the other bytes can end the guard, or make them the family's return.
            SavedImages.saveImages(timeline, family.listKeptUnlike(live));
            reinstateMessage(family, operand, FolderNames.JUNK, Flags.NONE, context);
        }
        restoreNoticeKeyword(family, operand.id(), live);
    }

    private static void reinstateMessage(
            Family family, Operand operand, String folder, FlagSet flags, RuleContext context) {
        family.putMessage(new Message(operand.id(), operand.emailId(), folder, flags, false, 0));
        context.reportEvent(operand.id(), Event.REINSTATED);
    }

    /** Returns the live flags of {@code operand}, other than \Deleted, that a message of {@code family} with equal bytes has too. */
    private static FlagSet computeSharedFlags(Family family, Operand operand, Family live, RuleContext context) {
        FlagSet liveFlags = Flags.remove(
                Objects.requireNonNull(live.findMessage(operand.id())).flags(), Flags.of(Flags.DELETED));
        FlagSet unshared = liveFlags;
        for (Message message : family.listMessages()) {
            if (unshared.equals(Flags.NONE)) {
                break;
            }
            if (hasEqualBytes(message, operand.emailId(), context)) {
                unshared = Flags.remove(unshared, message.flags());
            }
        }
        return context.internFlags(Flags.remove(liveFlags, unshared));
    }

    /** No client can add the keyword again, and a notice without it appears forged. */
    private static void restoreNoticeKeyword(Family family, MessageId id, Family live) {
        Message supplied = family.findMessage(id);
        Message liveMessage = live.findMessage(id);
        if (supplied != null
                && liveMessage != null
                && Flags.hasKeyword(liveMessage.flags(), Flags.UNDO_NOTICE_KEYWORD)) {
            family.putMessage(supplied.withFlags(Flags.add(supplied.flags(), HistoryRecords.NOTICE_FLAGS)));
        }
    }

    /**
     * Returns a message with the bytes of {@code emailId} that {@code live} lacks: one in {@code folder} if possible, and then the oldest.
     *
     * @param excludedPosition the verb whose own messages are no candidates, or zero
     */
    static @Nullable Message findUnmatched(
            Family family, EmailId emailId, String folder, Family live, long excludedPosition, RuleContext context) {
        Message oldest = null;
        for (Message message : family.listMessages()) {
            if (!live.hasMessage(message.id())
                    && message.id().getPosition() != excludedPosition
                    && hasEqualBytes(message, emailId, context)) {
                if (message.folder().equals(folder)) {
                    return message;
                }
                oldest = oldest == null ? message : oldest;
            }
        }
        return oldest;
    }

    /**
     * Rule 10: a user who deletes one message may be relying on another.
     *
     * @param hadKeptMessage whether {@code timeline} had a kept message before {@code deletion}
     */
    static void reinstateReliedMessage(
            FamilyTimeline timeline,
            FamilyVerb deletion,
            Family liveBefore,
            Family liveAfter,
            boolean hadKeptMessage,
            RuleContext context) {
        Family family = timeline.family;
        if (liveAfter.isEmpty()) {
            return;
        }
        if (family.getGuard() == null && !family.hasKeptMessage()) {
            reinstateLiveMessage(
                    timeline,
                    deletion,
                    liveAfter,
                    message -> !family.hasMessage(message.id())
                            || (hadKeptMessage && message.isKept() && liveBefore.findKeptFolder(message.id()) != null),
                    context);
        }
        Set<EmailId> testedIds = new HashSet<>(0);
        for (Operand operand : deletion.operands()) {
            if (!family.isEmpty()
                    && !hasContent(family, operand.emailId(), context)
                    && testedIds.add(operand.emailId())) {
                reinstateLiveMessage(
                        timeline,
                        deletion,
                        liveAfter,
                        message -> hasEqualBytes(message, operand.emailId(), context),
                        context);
            }
        }
    }

    /** Reinstates one message that {@code deletion} does not name: a kept one if possible, and then the oldest. */
    private static void reinstateLiveMessage(
            FamilyTimeline timeline,
            FamilyVerb deletion,
            Family live,
            Predicate<Message> isLacking,
            RuleContext context) {
        Set<MessageId> namedIds = deletion.collectNamedIds();
        live.listMessages().stream()
                .filter(message -> !namedIds.contains(message.id())
                        && !timeline.isRevoked(message.emailId())
                        && isLacking.test(message))
                .min(Comparator.comparing((Message message) -> !message.isKept())
                        .thenComparing(Message::id))
                .ifPresent(message -> {
                    timeline.family.putMessage(
                            context.hasFolder(message.folder()) ? message : message.withFolder(FolderNames.JUNK));
                    context.reportEvent(message.id(), Event.REINSTATED);
                });
    }

    private static boolean hasContent(Family family, EmailId emailId, RuleContext context) {
        return family.hasMatchingMessage(message -> hasEqualBytes(message, emailId, context));
    }

    private static boolean hasEqualBytes(Message message, EmailId emailId, RuleContext context) {
        return message.emailId().equals(emailId)
                || context.getContentId(message.emailId()) == context.getContentId(emailId);
    }

    static void replaceIds(Family family, MessageId oldId, Operand operand) {
        Message message = family.findMessage(oldId);
        if (message != null) {
            family.removeMessage(oldId);
            family.putMessage(
                    new Message(operand.id(), operand.emailId(), message.folder(), message.flags(), false, 0));
        }
    }
}
