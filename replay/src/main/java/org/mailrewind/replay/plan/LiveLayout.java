package org.mailrewind.replay.plan;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.replay.LayoutEvents;
import org.mailrewind.replay.LiveMailboxView;

/** The live folders, subscriptions and existence of a mailbox, as far as the history has been planned. */
public final class LiveLayout {
    private record Deletion(long position, String name) {}

    private static final Set<String> PERMANENT_FOLDERS =
            Collections.unmodifiableSet(new HashSet<>(FolderNames.PERMANENT));

    private Set<String> folders;

    /** Whether {@link #folders} must be copied before a change. */
    private boolean sharesFolders;

    private final Map<String, Boolean> initialSubscriptions = new HashMap<>(0);

    /** For each new name, the old name by the position of the rename. */
    private final Map<String, NavigableMap<Long, String>> renamesByDestination = new HashMap<>(0);

    private Map<Long, Deletion> deletionsByFolderId = Map.of();
    private boolean isDeleted;

    /** Builds the layout at the replay's start, by inverting the events of {@code layoutIndex} on {@code live}. */
    LiveLayout(LiveMailboxView live, List<HistoryRecord> layoutIndex) {
        Collection<String> names = live.getFolderNames();
        sharesFolders = names.size() == PERMANENT_FOLDERS.size() && PERMANENT_FOLDERS.containsAll(names);
        folders = sharesFolders ? PERMANENT_FOLDERS : new HashSet<>(names);
        isDeleted = live.isDeleted();
        for (HistoryRecord entry : layoutIndex.reversed()) {
            entry.getLayoutEventsList().reversed().forEach(event -> applyEvent(LayoutEvents.invert(event)));
        }
    }

    void applyRecord(HistoryRecord record) {
        for (LayoutEvent event : record.getLayoutEventsList()) {
            applyEvent(event);
            switch (event.getKind()) {
                case LAYOUT_EVENT_KIND_FOLDER_RENAMED ->
                    renamesByDestination
                            .computeIfAbsent(event.getNewName(), _ -> new TreeMap<>())
                            .put(record.getPosition(), event.getName());
                case LAYOUT_EVENT_KIND_SUBSCRIBED -> initialSubscriptions.putIfAbsent(event.getName(), false);
                case LAYOUT_EVENT_KIND_UNSUBSCRIBED -> initialSubscriptions.putIfAbsent(event.getName(), true);
                default -> {}
            }
        }
        DeleteFolder delete = record.getVerb().getDeleteFolder();
        if (delete.getFolderId() != 0 && !delete.getPartial()) {
            deletionsByFolderId = makeMutable(deletionsByFolderId);
            deletionsByFolderId.put(delete.getFolderId(), new Deletion(record.getPosition(), delete.getName()));
        }
    }

    /** The caller must neither change nor keep the result. */
    public Set<String> getFolders() {
        return folders;
    }

    /** Returns the present folders as a set that never changes. */
    Set<String> shareFolders() {
        sharesFolders = true;
        return folders;
    }

    private Set<String> getMutableFolders() {
        if (sharesFolders) {
            folders = new HashSet<>(folders);
            sharesFolders = false;
        }
        return folders;
    }

    public boolean isDeleted() {
        return isDeleted;
    }

    /** Returns the names whose subscription has changed live. No plan can differ from the live mailbox in any other. */
    public Set<String> getResubscribedNames() {
        return initialSubscriptions.keySet();
    }

    /** Returns whether one of {@link #getResubscribedNames} was subscribed at the replay's start. */
    public boolean wasSubscribed(String name) {
        return initialSubscriptions.getOrDefault(name, false);
    }

    /** Returns the home of {@code guard}, or its last name if the planned history has deleted it. */
    public String findHomeName(Guard guard) {
        Deletion deletion = deletionsByFolderId.get(guard.deletedHomeId());
        return deletion == null ? guard.home() : deletion.name();
    }

    /** Returns {@code message} as it was before {@code startPosition}, if only folder verbs changed it from there to {@code endPosition} exclusive. */
    public Message rewindMessage(Message message, long startPosition, long endPosition) {
        Message result = message.withFolder(rewindName(message.folder(), startPosition, endPosition));
        Guard guard = message.guard();
        if (guard == null) {
            return result;
        }
        if (!guard.isHomeDeleted()) {
            return result.withGuard(guard.withHome(rewindName(guard.home(), startPosition, endPosition)));
        }
        Deletion deletion = deletionsByFolderId.get(guard.deletedHomeId());
        return deletion == null || deletion.position() < startPosition
                ? result
                : result.withGuard(guard.withHome(rewindName(deletion.name(), startPosition, deletion.position())));
    }

    private String rewindName(String name, long startPosition, long endPosition) {
        Map.Entry<Long, String> current = Map.entry(endPosition, name);
        while (true) {
            Map.Entry<Long, String> rename = renamesByDestination
                    .getOrDefault(current.getValue(), Collections.emptyNavigableMap())
                    .lowerEntry(current.getKey());
            if (rename == null || rename.getKey() < startPosition) {
                return current.getValue();
            }
            current = rename;
        }
    }

    private void applyEvent(LayoutEvent event) {
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> getMutableFolders().add(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> removeFolder(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> {
                removeFolder(event.getName());
                getMutableFolders().add(event.getNewName());
            }
            case LAYOUT_EVENT_KIND_SUBSCRIBED, LAYOUT_EVENT_KIND_UNSUBSCRIBED -> {}
            case LAYOUT_EVENT_KIND_MAILBOX_DELETED -> isDeleted = true;
            case LAYOUT_EVENT_KIND_MAILBOX_RESTORED -> isDeleted = false;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown layout event " + event.getKindValue());
        }
    }

    private void removeFolder(String name) {
        if (!getMutableFolders().remove(name)) {
            throw new IllegalStateException("the history refers to the folder '" + name + "' while it does not exist");
        }
    }
}
