package org.mailrewind.replay;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;

/**
 * The folders, subscriptions and existence of a mailbox on both timelines. Messages point to folder objects, so a
 * rename or a merge on either timeline takes constant time.
 */
final class Layout {
    /** A folder on the repaired timeline. Once merged into another, it never receives a message again. */
    static final class RepairedFolder {
        String name;

        @Nullable
        RepairedFolder mergedInto;

        /** The merge gives this folder's messages the reason {@code folder-deleted}. */
        boolean mergeIsReason;

        RepairedFolder(String name) {
            this.name = name;
        }
    }

    /** A folder on the live timeline. */
    static final class LiveFolder {
        String name;

        /** Where this folder's untracked messages are on the repaired timeline. If null, all of them are tracked. */
        @Nullable
        RepairedFolder counterpart;

        boolean wasRenamed;

        LiveFolder(String name) {
            this.name = name;
        }

        boolean isAligned() {
            return counterpart != null && counterpart.mergedInto == null && counterpart.name.equals(name);
        }
    }

    final Map<String, LiveFolder> liveFolders = new HashMap<>();
    final Map<String, RepairedFolder> repairedFolders = new HashMap<>();

    // Both sets hold only names of trackedSubscriptions. Any other name has the same state on both timelines.
    final Set<String> liveSubscriptions = new HashSet<>();
    final Set<String> repairedSubscriptions = new HashSet<>();
    private final Set<String> trackedSubscriptions = new HashSet<>();

    boolean liveDeleted;
    boolean repairedDeleted;

    /** The result of {@link #isAligned}, or null after a change of the folders. */
    private @Nullable Boolean cachedAlignment;

    /** Builds the layout at the snapshot, by inverting the events of {@code layoutIndex} on the live layout. */
    Layout(LiveMailboxView live, List<HistoryRecord> layoutIndex) {
        live.getFolderNames().forEach(this::createLiveFolder);
        liveDeleted = live.isDeleted();
        for (HistoryRecord entry : layoutIndex.reversed()) {
            entry.getLayoutEventsList().reversed().forEach(event -> applyLiveEvent(LayoutEvents.invert(event)));
        }
        liveFolders.keySet().forEach(this::createRepairedFolder);
        repairedSubscriptions.clear();
        repairedSubscriptions.addAll(liveSubscriptions);
        repairedDeleted = liveDeleted;
    }

    /** Returns whether both timelines have the same folders, and each is {@linkplain LiveFolder#isAligned aligned}. */
    boolean isAligned() {
        if (cachedAlignment == null) {
            cachedAlignment = computeAlignment();
        }
        return cachedAlignment;
    }

    private boolean computeAlignment() {
        for (LiveFolder folder : liveFolders.values()) {
            if (!folder.isAligned()) {
                return false;
            }
        }
        return liveFolders.size() == repairedFolders.size();
    }

    /** Records that every message of {@code folder} is tracked. */
    void removeCounterpart(LiveFolder folder) {
        cachedAlignment = null;
        folder.counterpart = null;
    }

    LiveFolder getLiveFolder(String name) {
        return requireFolder(liveFolders.get(name), name);
    }

    RepairedFolder getRepairedFolder(String name) {
        return requireFolder(repairedFolders.get(name), name);
    }

    void applyLiveEvent(LayoutEvent event) {
        cachedAlignment = null;
        String name = event.getName();
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> createLiveFolder(name);
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> requireFolder(liveFolders.remove(name), name);
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> {
                LiveFolder folder = requireFolder(liveFolders.remove(name), name);
                folder.name = event.getNewName();
                folder.wasRenamed = true;
                liveFolders.put(folder.name, folder);
                align(folder);
            }
            case LAYOUT_EVENT_KIND_SUBSCRIBED -> {
                trackSubscription(name, false);
                liveSubscriptions.add(name);
            }
            case LAYOUT_EVENT_KIND_UNSUBSCRIBED -> {
                trackSubscription(name, true);
                liveSubscriptions.remove(name);
            }
            case LAYOUT_EVENT_KIND_MAILBOX_DELETED -> liveDeleted = true;
            case LAYOUT_EVENT_KIND_MAILBOX_RESTORED -> liveDeleted = false;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown layout event " + event.getKindValue());
        }
    }

    /** Starts to track a name with its state on both timelines, unless it is tracked already. */
    void trackSubscription(String name, boolean isSubscribed) {
        if (trackedSubscriptions.add(name) && isSubscribed) {
            liveSubscriptions.add(name);
            repairedSubscriptions.add(name);
        }
    }

    void createRepairedFolder(String name) {
        cachedAlignment = null;
        repairedFolders.put(name, new RepairedFolder(name));
        LiveFolder liveFolder = liveFolders.get(name);
        if (liveFolder != null) {
            align(liveFolder);
        }
    }

    void renameRepairedFolder(String source, String destination) {
        cachedAlignment = null;
        RepairedFolder folder = requireFolder(repairedFolders.remove(source), source);
        folder.name = destination;
        repairedFolders.put(destination, folder);
    }

    void mergeRepairedFolder(String source, String destination, boolean isReason) {
        cachedAlignment = null;
        RepairedFolder folder = requireFolder(repairedFolders.remove(source), source);
        folder.mergedInto = getRepairedFolder(destination);
        folder.mergeIsReason = isReason;
    }

    private void createLiveFolder(String name) {
        LiveFolder folder = new LiveFolder(name);
        liveFolders.put(name, folder);
        align(folder);
    }

    /** A live folder without untracked messages can take any counterpart; its namesake lets most messages converge. */
    private void align(LiveFolder folder) {
        if (folder.counterpart == null) {
            folder.counterpart = repairedFolders.get(folder.name);
        }
    }

    private static <T> T requireFolder(@Nullable T folder, String name) {
        if (folder == null) {
            throw new IllegalStateException("the history refers to the folder '" + name + "' while it does not exist");
        }
        return folder;
    }
}
