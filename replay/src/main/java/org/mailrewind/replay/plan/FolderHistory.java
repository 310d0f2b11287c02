package org.mailrewind.replay.plan;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The folders of one plan, after each planned position. */
public final class FolderHistory {
    /** Shared with other timelines until the first change. */
    private Set<String> names;

    /** The ascending positions at which each folder appeared or disappeared. */
    private Map<String, LongArrayList> changePositionsByName = Map.of();

    private final Consumer<String> changeListener;
    private long lastChangePosition;

    /** {@code initialNames} must never change. */
    FolderHistory(Set<String> initialNames, Consumer<String> changeListener) {
        this.names = initialNames;
        this.changeListener = changeListener;
    }

    /** Returns the folders after the last planned record. */
    public Set<String> getNames() {
        return Collections.unmodifiableSet(names);
    }

    public boolean hasChangedAfter(long position) {
        return lastChangePosition > position;
    }

    public boolean hasFolder(String name) {
        return names.contains(name);
    }

    int getFolderCount() {
        return names.size();
    }

    public boolean hasFolderAfter(String name, long position) {
        LongArrayList changes = changePositionsByName.get(name);
        if (changes == null) {
            return hasFolder(name);
        }
        int index = Arrays.binarySearch(changes.elements(), 0, changes.size(), position);
        int laterChangeCount = changes.size() - (index < 0 ? -index - 1 : index + 1);
        return hasFolder(name) == (laterChangeCount % 2 == 0);
    }

    void setExistence(String name, boolean exists, long position) {
        if (exists != names.contains(name)) {
            names = changePositionsByName.isEmpty() ? new HashSet<>(names) : names;
            if (exists) {
                names.add(name);
            } else {
                names.remove(name);
            }
            changePositionsByName = makeMutable(changePositionsByName);
            changePositionsByName
                    .computeIfAbsent(name, _ -> new LongArrayList(1))
                    .add(position);
            lastChangePosition = position;
            changeListener.accept(name);
        }
    }
}
