package org.mailrewind.replay;

import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_CREATED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_SUBSCRIBED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_UNSUBSCRIBED;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;
import org.mailrewind.model.InteractionFlags;
import org.mailrewind.model.ReplayMarks;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.replay.Layout.LiveFolder;
import org.mailrewind.replay.Layout.RepairedFolder;

/** Turns a {@link Divergence} into change records and folder records. A deleted mailbox compares as having nothing, except for what its restoration removes. */
final class DiffBuilder {
    private final Divergence divergence;
    private final Layout layout;
    private final long undo;
    private final boolean hasFilter;
    private final RulesVersion rulesVersion;
    private final ReplayMarks marks;

    DiffBuilder(Divergence divergence, ReplayPlan plan, ReplayMarks marks) {
        this.divergence = divergence;
        this.layout = divergence.layout;
        this.undo = plan.getOpenRepair().undo();
        this.hasFilter = plan.getOpenRepair().refiltersDeliveries();
        this.rulesVersion = plan.getRulesVersion();
        this.marks = marks;
    }

    /** Tracks every message of each live folder that differs as a whole. Returns whether there was such a folder. */
    boolean trackDivergentFolders(LiveMailboxView live) {
        boolean found = false;
        for (LiveFolder folder : layout.liveFolders.values()) {
            if (folder.counterpart != null && (layout.liveDeleted != layout.repairedDeleted || !folder.isAligned())) {
                live.forEachMessage(folder.name, message -> {
                    if (divergence.findTracked(message.id().value()) == null) {
                        divergence.track(message.id().value(), message.emailId(), message.toImage());
                    }
                });
                layout.removeCounterpart(folder);
                found = true;
            }
        }
        return found;
    }

    /** Returns the ids of the messages that have a change record, reported or hidden, in ascending order. */
    long[] listChangedIds() {
        LongArrayList ids = new LongArrayList();
        for (TrackedMessage message : divergence.getTrackedMessages()) {
            if (classify(message) != null || isStoredInRestoredMailbox(message)) {
                ids.add(message.id);
            }
        }
        long[] sorted = ids.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    /** Returns a diff with only {@code deleted} and the change records of {@code messageIds}. */
    MailboxDiff buildChanges(long[] messageIds) {
        MailboxDiff.Builder diff = MailboxDiff.newBuilder().setDeleted(layout.repairedDeleted);
        for (long id : messageIds) {
            TrackedMessage message = divergence.findTracked(id);
            if (message == null) {
                continue;
            }
            ChangeKind kind = classify(message);
            if (kind != null) {
                diff.addChanges(createRecord(message, kind));
            } else if (isStoredInRestoredMailbox(message)) {
                diff.addHiddenChanges(createRecord(message, ChangeKind.CHANGE_KIND_REMOVED));
            }
        }
        return diff.build();
    }

    /** Returns the diff without its change records. */
    MailboxDiff buildLayoutDiff(LiveMailboxView live) {
        trackSubscriptions(live);
        MailboxDiff.Builder diff = MailboxDiff.newBuilder().setDeleted(layout.repairedDeleted);
        addLayoutRecords(diff);
        return diff.build();
    }

    /** The stored subscriptions cost a scan, and matter only if the mailbox is deleted on one timeline. */
    private void trackSubscriptions(LiveMailboxView live) {
        if (layout.liveDeleted != layout.repairedDeleted) {
            live.getSubscriptions().forEach(name -> layout.trackSubscription(name, true));
        }
    }

    private boolean restoresMailbox() {
        return layout.liveDeleted && !layout.repairedDeleted;
    }

    /** Returns whether the diff reports what a restored mailbox had stored and loses. Earlier versions hide that. */
    private boolean reportsStoredContents() {
        return rulesVersion.isAtLeast(RulesVersion.V3);
    }

    private boolean isStoredInRestoredMailbox(TrackedMessage message) {
        return restoresMailbox() && message.liveFolder != null;
    }

    private void addLayoutRecords(MailboxDiff.Builder diff) {
        Set<String> foldersBefore = layout.liveDeleted ? Set.of() : layout.liveFolders.keySet();
        Set<String> foldersAfter = layout.repairedDeleted ? Set.of() : layout.repairedFolders.keySet();
        Set<String> subscriptionsBefore = layout.liveDeleted ? Set.of() : layout.liveSubscriptions;
        Set<String> subscriptionsAfter = layout.repairedDeleted ? Set.of() : layout.repairedSubscriptions;
        addDifference(foldersAfter, foldersBefore, FOLDER_CHANGE_KIND_CREATED, diff::addFolders);
        addDifference(foldersBefore, foldersAfter, FOLDER_CHANGE_KIND_REMOVED, diff::addFolders);
        addDifference(subscriptionsAfter, subscriptionsBefore, FOLDER_CHANGE_KIND_SUBSCRIBED, diff::addFolders);
        addDifference(subscriptionsBefore, subscriptionsAfter, FOLDER_CHANGE_KIND_UNSUBSCRIBED, diff::addFolders);
        if (restoresMailbox()) {
            Consumer<FolderRecord> output = reportsStoredContents() ? diff::addFolders : diff::addHiddenFolders;
            addDifference(layout.liveFolders.keySet(), foldersAfter, FOLDER_CHANGE_KIND_REMOVED, output);
            addDifference(layout.liveSubscriptions, subscriptionsAfter, FOLDER_CHANGE_KIND_UNSUBSCRIBED, output);
        }
        if (!layout.repairedDeleted) {
            divergence.discards.addDifferences(diff);
        }
        if (rulesVersion != RulesVersion.V1) {
            diff.setRulesVersion(rulesVersion.getStoredNumber())
                    .addAllReturnFolderMessageIds(marks.listReturnFolderMessageIds());
        }
        if (rulesVersion.isAtLeast(RulesVersion.V3)) {
            marks.addReturnFolders(diff);
        }
    }

    /** Returns the kind of the message's change record, or null if it has none. */
    @Nullable
    ChangeKind classify(TrackedMessage message) {
        LiveFolder before = layout.liveDeleted ? null : message.liveFolder;
        RepairedFolder after = layout.repairedDeleted ? null : message.resolveRepairedFolder();
        if (before == null) {
            if (after != null) {
                return ChangeKind.CHANGE_KIND_RESTORED;
            }
            return reportsStoredContents() && isStoredInRestoredMailbox(message)
                    ? ChangeKind.CHANGE_KIND_REMOVED
                    : null;
        }
        if (after == null) {
            return ChangeKind.CHANGE_KIND_REMOVED;
        }
        if (!before.name.equals(after.name)) {
            return ChangeKind.CHANGE_KIND_MOVED;
        }
        return Flags.areEqual(message.liveFlags, message.repairedFlags) ? null : ChangeKind.CHANGE_KIND_FLAGS;
    }

    private ChangeRecord createRecord(TrackedMessage message, ChangeKind kind) {
        ChangeRecord.Builder change = ChangeRecord.newBuilder()
                .setMessageId(message.id)
                .setEmailId(message.emailId.value())
                .setKind(kind)
                .setReason(chooseReason(message, kind))
                .setCompensation(message.isClientObserved);
        if (message.liveFolder != null) {
            change.setBefore(createImage(message.liveFolder.name, message.liveFlags, message.isClientObserved, 0));
        }
        if (kind != ChangeKind.CHANGE_KIND_REMOVED) {
            String folder = Objects.requireNonNull(message.resolveRepairedFolder()).name;
            long interactionFlags = kind == ChangeKind.CHANGE_KIND_MOVED && rulesVersion.isAtLeast(RulesVersion.V3)
                    ? InteractionFlags.computeAfterMove(
                            message.repairedInteractionFlags, divergence.getLastUndo(), undo)
                    : 0;
            change.setAfter(createImage(folder, message.repairedFlags, message.isClientObserved, interactionFlags));
        }
        return change.build();
    }

    private ChangeReason chooseReason(TrackedMessage message, ChangeKind kind) {
        if (message.ruleReason != null && kind != ChangeKind.CHANGE_KIND_REMOVED) {
            return message.ruleReason;
        }
        return hasFilter && !message.hasCancelledVerb
                ? ChangeReason.CHANGE_REASON_FILTER
                : ChangeReason.CHANGE_REASON_VERB_CANCELLED;
    }

    /** @param interactionFlags only those that the cutover does not expire */
    private static MessageImage createImage(
            String folder, FlagSet flags, boolean isClientObserved, long interactionFlags) {
        MessageImage.Builder image = MessageImage.newBuilder()
                .setFolder(folder)
                .setClientObserved(isClientObserved)
                .setInteractionFlags(interactionFlags);
        if (!Flags.isEmpty(flags)) {
            image.setFlags(flags);
        }
        return image.build();
    }

    private static void addDifference(
            Set<String> names, Set<String> excludedNames, FolderChangeKind kind, Consumer<FolderRecord> output) {
        if (!excludedNames.containsAll(names)) {
            names.stream()
                    .filter(name -> !excludedNames.contains(name))
                    .sorted()
                    .forEach(name -> output.accept(FolderRecord.newBuilder()
                            .setName(name)
                            .setKind(kind)
                            .build()));
        }
    }
}
