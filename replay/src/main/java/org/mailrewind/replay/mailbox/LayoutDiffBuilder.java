package org.mailrewind.replay.mailbox;

import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_CREATED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_SUBSCRIBED;
import static org.mailrewind.model.proto.FolderChangeKind.FOLDER_CHANGE_KIND_UNSUBSCRIBED;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.family.Families;
import org.mailrewind.replay.plan.LiveLayout;
import org.mailrewind.replay.plan.Plan;
import org.mailrewind.replay.plan.Planner;

/** Rule 2: applies to the live mailbox what the two plans differ in, other than messages. Each instance builds one diff. */
final class LayoutDiffBuilder {
    private final Plan oldPlan;
    private final Plan newPlan;
    private final LiveLayout layout;
    private final Families families;
    private final ReplaySource live;
    private final MailboxDiff.Builder diff = MailboxDiff.newBuilder();

    /** Whether the new plan holds even where the old one agrees with it. */
    private final boolean ignoresOldPlan;

    LayoutDiffBuilder(Planner planner, Families families, ReplaySource live, boolean isVerification) {
        this.oldPlan = planner.getOldPlan();
        this.newPlan = planner.getNewPlan();
        this.layout = planner.getLiveLayout();
        this.families = families;
        this.live = live;
        this.ignoresOldPlan = families.restoresOutdatedMailbox()
                || (isVerification && !planner.getSpans().hasSpanOfEarlierRelease());
    }

    /** Returns the diff without its change records. */
    MailboxDiff build() {
        diff.setDeleted(newPlan.isDeleted()).setRulesVersion(RulesVersion.LATEST.getStoredNumber());
        Set<String> liveFolders = layout.getFolders();
        addRecords(liveFolders, computeFolders(liveFolders), FOLDER_CHANGE_KIND_CREATED, FOLDER_CHANGE_KIND_REMOVED);
        // The stored subscriptions cost a scan.
        if (ignoresOldPlan
                || layout.isDeleted() != newPlan.isDeleted()
                || !oldPlan.getSubscriptions().equals(newPlan.getSubscriptions())) {
            Set<String> subscriptions = new HashSet<>(live.getSubscriptions());
            addRecords(
                    subscriptions,
                    computeSubscriptions(subscriptions),
                    FOLDER_CHANGE_KIND_SUBSCRIBED,
                    FOLDER_CHANGE_KIND_UNSUBSCRIBED);
        }
        if (!newPlan.isDeleted()) {
            addDiscards();
        }
        return diff.build();
    }

    private Set<String> computeFolders(Set<String> liveFolders) {
        Set<String> newFolders = newPlan.getFolders().getNames();
        if (ignoresOldPlan || newFolders.equals(liveFolders)) {
            return newFolders;
        }
        Set<String> oldFolders = oldPlan.getFolders().getNames();
        Set<String> folders = new HashSet<>(liveFolders);
        folders.removeIf(name -> oldFolders.contains(name) && !newFolders.contains(name));
        newFolders.stream().filter(name -> !oldFolders.contains(name)).forEach(folders::add);
        // An undo of an earlier release can have left out a folder that both plans have.
        if (!folders.containsAll(newFolders)) {
            families.visitResults(result -> {
                result.repaired().listMessages().forEach(message -> folders.add(message.folder()));
                if (result.storedGuard() != null) {
                    folders.add(result.storedGuard().home());
                }
            });
        }
        return folders;
    }

    private Set<String> computeSubscriptions(Set<String> liveSubscriptions) {
        Set<String> subscriptions = new HashSet<>(liveSubscriptions);
        for (String name : layout.getResubscribedNames()) {
            boolean initial = layout.wasSubscribed(name);
            boolean isSubscribed = newPlan.getSubscriptions().getOrDefault(name, initial);
            if (ignoresOldPlan || isSubscribed != oldPlan.getSubscriptions().getOrDefault(name, initial)) {
                if (isSubscribed) {
                    subscriptions.add(name);
                } else {
                    subscriptions.remove(name);
                }
            }
        }
        return subscriptions;
    }

    private void addDiscards() {
        LongList emailIds = new LongArrayList(newPlan.getDiscardCandidateIds());
        for (long emailId : oldPlan.getDiscardCandidateIds()) {
            if (!newPlan.getDiscardCandidateIds().contains(emailId)) {
                emailIds.add(emailId);
            }
        }
        emailIds.sort(null);
        for (long emailId : emailIds) {
            boolean wasDiscarded =
                    ignoresOldPlan ? live.isDiscarded(new EmailId(emailId)) : oldPlan.isDiscarded(emailId);
            if (newPlan.isDiscarded(emailId) && !wasDiscarded) {
                diff.addDiscardedEmails(emailId);
            } else if (!newPlan.isDiscarded(emailId) && wasDiscarded) {
                diff.addUndiscardedEmails(emailId);
            }
        }
    }

    /** A mailbox that returns gets all of {@code repaired}, and loses the rest of what it has {@code stored}. */
    private void addRecords(
            Set<String> stored, Set<String> repaired, FolderChangeKind addition, FolderChangeKind removal) {
        Set<String> after = newPlan.isDeleted() ? Set.of() : repaired;
        addDifference(after, layout.isDeleted() ? Set.of() : stored, addition);
        addDifference(layout.isDeleted() && newPlan.isDeleted() ? Set.of() : stored, after, removal);
    }

    private void addDifference(Set<String> names, Set<String> excludedNames, FolderChangeKind kind) {
        if (!excludedNames.containsAll(names)) {
            names.stream()
                    .filter(name -> !excludedNames.contains(name))
                    .sorted()
                    .forEach(name -> diff.addFolders(
                            FolderRecord.newBuilder().setName(name).setKind(kind)));
        }
    }
}
