package org.mailrewind.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** Undo rule 1: turns a verdict into folders and flags. Log entries of every feature level depend on these results. */
public final class Deliveries {
    /** A folder that gets one message of a delivery. */
    public record Placement(String folder, FlagSet flags) {}

    /** The verdicts with one permanent folder and no flags. Comparing shared instances takes no time. */
    private static final Map<String, Verdict> PLAIN_VERDICTS = FolderNames.PERMANENT.stream()
            .collect(Collectors.toMap(
                    folder -> folder,
                    folder -> Verdict.newBuilder()
                            .addTargets(Target.newBuilder().setFolder(folder))
                            .build()));

    /** The verdict of a filter without actions. */
    public static final Verdict KEEP = Objects.requireNonNull(findPlainVerdict(FolderNames.INBOX));

    private Deliveries() {}

    /** Returns the shared verdict whose only target is {@code folder} without flags, or null unless that is permanent. */
    public static @Nullable Verdict findPlainVerdict(String folder) {
        return PLAIN_VERDICTS.get(folder);
    }

    /** Returns a shared instance that equals {@code verdict}, or else {@code verdict}. */
    public static Verdict internVerdict(Verdict verdict) {
        Verdict shared = verdict.getTargetsCount() == 0
                ? Verdict.getDefaultInstance()
                : findPlainVerdict(verdict.getTargets(0).getFolder());
        return shared != null && shared.equals(verdict) ? shared : verdict;
    }

    /** A missing target folder means INBOX, unless any target names it with {@code :create}. */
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

    /** Returns each resulting folder, in the order of its first target, with the flags of its last one. */
    public static List<Placement> resolvePlacements(Verdict verdict, Predicate<String> folderExists) {
        List<Placement> placements = new ArrayList<>(verdict.getTargetsCount());
        for (Target target : verdict.getTargetsList()) {
            Placement placement = new Placement(
                    resolveFolder(target, verdict, folderExists),
                    Flags.remove(target.getFlags(), HistoryRecords.NOTICE_FLAGS));
            int index = findIndex(placements, placement.folder());
            if (index < 0) {
                placements.add(placement);
            } else {
                placements.set(index, placement);
            }
        }
        return placements;
    }

    /** Returns the index of the placement in {@code folder}, or -1. */
    public static int findIndex(List<Placement> placements, String folder) {
        for (int index = 0; index < placements.size(); index++) {
            if (placements.get(index).folder().equals(folder)) {
                return index;
            }
        }
        return -1;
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
     * Applies the live delivery at {@code position}, and returns its verb with the results.
     *
     * @param createsMessages false for a repeat whose email already has a message
     */
    public static Verb applyLive(MailboxState state, long position, Deliver deliver, boolean createsMessages) {
        EmailId emailId = Verbs.getEmailId(position, deliver);
        Deliver.Builder completed = deliver.toBuilder();
        boolean isRepeat = deliver.getRepeatOf() != 0;
        if (isRepeat && !state.isDiscarded(emailId)) {
            return Verb.newBuilder().setDeliver(completed.setDuplicate(true)).build();
        }
        List<Placement> placements = resolvePlacements(deliver.getVerdict(), state::hasFolder);
        for (int ordinal = 0; ordinal < placements.size(); ordinal++) {
            Placement placement = placements.get(ordinal);
            completed.addFolders(placement.folder());
            state.ensureFolder(placement.folder());
            if (createsMessages) {
                state.putMessage(new Message(
                        MessageId.of(emailId.value(), ordinal),
                        emailId,
                        placement.folder(),
                        placement.flags(),
                        false,
                        0));
            }
        }
        if (placements.isEmpty() != isRepeat) {
            state.setDiscarded(emailId, placements.isEmpty());
        }
        return Verb.newBuilder().setDeliver(completed).build();
    }

    /** Returns the site filter's part of a recorded verdict. */
    public static Verdict getSiteVerdict(Deliver deliver) {
        return deliver.hasUserFilter() ? getSiteVerdict(deliver.getUserFilter()) : deliver.getVerdict();
    }

    public static Verdict getSiteVerdict(UserFilterRun run) {
        return run.hasSiteVerdict() ? run.getSiteVerdict() : KEEP;
    }

    /** Returns the site filter's verdict as the user's script got it. */
    public static Verdict getResolvedSiteVerdict(UserFilterRun run) {
        return run.hasResolvedSiteVerdict() ? run.getResolvedSiteVerdict() : getSiteVerdict(run);
    }

    /** Returns {@code verdict} with one INBOX target in place of those that stand for INBOX, or itself if no folder is missing. */
    public static Verdict resolveMissingFolders(Verdict verdict, long folderCount, Predicate<String> folderExists) {
        if (KEEP.equals(verdict)) {
            return verdict;
        }
        Verdict limited = limitFolderCreation(verdict, folderCount, folderExists);
        Verdict.Builder resolved = Verdict.newBuilder();
        Target.Builder inbox = null;
        boolean hasMissingFolder = false;
        for (Target target : limited.getTargetsList()) {
            if (resolveFolder(target, limited, folderExists).equals(FolderNames.INBOX)) {
                hasMissingFolder |= !target.getFolder().equals(FolderNames.INBOX);
                inbox = inbox == null ? resolved.addTargetsBuilder() : inbox;
                inbox.clear().mergeFrom(target).setFolder(FolderNames.INBOX);
            } else {
                resolved.addTargets(target);
            }
        }
        return hasMissingFolder ? resolved.build() : verdict;
    }
}
