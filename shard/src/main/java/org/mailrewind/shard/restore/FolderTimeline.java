package org.mailrewind.shard.restore;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Removal;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.LayoutEvent;

/** Follows the names of a mailbox's folders through its history, without the verbs that a repair in force cancels. */
final class FolderTimeline {
    private static final int ENTRY_SIZE_BYTES = 200;

    /** The present name of a folder, or of a deleted one under its parent's present name. */
    static final class FolderName {
        String value;

        /** The deletion of a folder that has not returned since. */
        private @Nullable Removal deletion;

        /** The position of the Cutover that cancels its creation, or zero. A folder with messages outlasts that. */
        private long cancellingCutoverPosition;

        FolderName(String value) {
            this.value = value;
        }
    }

    /** A folder whose live name differs until the Cutover at {@code endPosition}. */
    private record Alias(FolderName folder, long endPosition) {}

    private final MemoryMeter memory;
    private final Map<String, FolderName> existingByValue = new HashMap<>();
    private final NavigableMap<String, List<FolderName>> deletedByValue = new TreeMap<>();

    /** The folders that have another name live, until a cutover takes their rename back. */
    private final Map<String, Alias> renamedByLiveName = new HashMap<>();

    private final Set<String> recreatedNames = new HashSet<>();

    FolderTimeline(MemoryMeter memory) {
        this.memory = memory;
    }

    /** Returns the folder that has {@code liveName} at the present record. */
    FolderName getFolder(String liveName) {
        Alias renamed = renamedByLiveName.get(liveName);
        return renamed != null
                ? renamed.folder()
                : existingByValue.computeIfAbsent(liveName, name -> {
                    memory.accept(ENTRY_SIZE_BYTES + (long) Character.BYTES * name.length());
                    return new FolderName(name);
                });
    }

    /** Returns the last deletion of each folder that has not returned, by name. */
    Map<String, Removal> listDeletedFolders() {
        Map<String, Removal> deletions = new TreeMap<>();
        deletedByValue.forEach((name, folders) -> {
            for (FolderName folder : folders) {
                if (folder.deletion != null && !recreatedNames.contains(name)) {
                    deletions.merge(
                            name,
                            folder.deletion,
                            BinaryOperator.maxBy(Comparator.comparingLong(Removal::getPosition)));
                }
            }
        });
        return deletions;
    }

    /** Records that {@code deletion} is about to remove the folder. */
    void addDeletion(String liveName, Removal deletion) {
        FolderName folder = getFolder(liveName);
        if (deletion.getPosition() > folder.cancellingCutoverPosition && !renamedByLiveName.containsKey(liveName)) {
            folder.deletion = deletion;
            recreatedNames.remove(liveName);
        }
    }

    /** Follows an event that the Cutover at {@code cutoverPosition} takes back. */
    void followCancelledEvent(LayoutEvent event, long cutoverPosition) {
        String name = event.getName();
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> {
                // A folder that is followed already has outlasted a cancelled deletion or rename.
                if (!existingByValue.containsKey(name)) {
                    getFolder(name).cancellingCutoverPosition = cutoverPosition;
                }
            }
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> {
                getFolder(name);
                renamedByLiveName.remove(name);
            }
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> {
                FolderName folder = getFolder(name);
                renamedByLiveName.remove(name);
                renamedByLiveName.put(event.getNewName(), new Alias(folder, cutoverPosition));
            }
            default -> {}
        }
    }

    /** Ends the aliases of the Cutover at {@code position}, which logs no event for a name on both timelines. */
    void removeAliases(long position) {
        renamedByLiveName.values().removeIf(alias -> alias.endPosition() <= position);
    }

    /** A cutover logs a rename that it takes back as a removal and a creation. */
    void followCutoverEvent(LayoutEvent event) {
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> recreatedNames.add(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> {
                renamedByLiveName.remove(event.getName());
                recreatedNames.remove(event.getName());
            }
            default -> {}
        }
    }

    void followEvent(LayoutEvent event) {
        String name = event.getName();
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> {
                recreatedNames.add(name);
                existingByValue.computeIfPresent(
                        name, (_, folder) -> folder.cancellingCutoverPosition != 0 ? null : folder);
            }
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> {
                FolderName folder = renamedByLiveName.remove(name) == null ? existingByValue.remove(name) : null;
                if (folder != null) {
                    addDeleted(folder);
                }
            }
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> followRename(name, event.getNewName());
            default -> {}
        }
    }

    private void followRename(String source, String destination) {
        recreatedNames.add(destination);
        Alias renamed = renamedByLiveName.remove(source);
        if (renamed != null) {
            // Without the cancelled rename, this one finds no source.
            if (!destination.equals(renamed.folder().value)) {
                renamedByLiveName.put(destination, renamed);
            }
            return;
        }
        FolderName folder = existingByValue.remove(source);
        if (folder != null) {
            folder.value = destination;
            existingByValue.put(destination, folder);
        }
        Map<String, List<FolderName>> descendants =
                deletedByValue.subMap(source + FolderNames.DELIMITER, source + (char) (FolderNames.DELIMITER + 1));
        List<FolderName> moved =
                descendants.values().stream().flatMap(List::stream).toList();
        descendants.clear();
        for (FolderName descendant : moved) {
            if (recreatedNames.contains(descendant.value)) {
                descendant.deletion = null;
            }
            try {
                descendant.value = FolderNames.validate(destination + descendant.value.substring(source.length()));
            } catch (IllegalArgumentException _) {
                // The new name would be too long or too deep, so the folder returns under its old parent.
            }
            addDeleted(descendant);
        }
    }

    private void addDeleted(FolderName folder) {
        deletedByValue.computeIfAbsent(folder.value, _ -> new ArrayList<>(1)).add(folder);
    }
}
