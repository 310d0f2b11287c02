package org.mailrewind.replay.plan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The folders of one plan, after each planned position. */
public final class FolderHistory {
    private final Set<String> names;

    /** The ascending positions at which each folder appeared or disappeared. */
    private final Map<String, LongArrayList> changePositionsByName = new HashMap<>(0);

    private final Consumer<String> changeListener;
    private long lastChangePosition;

    FolderHistory(Set<String> initialNames, Consumer<String> changeListener) {
        this.names = new HashSet<>(initialNames);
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
        if (exists ? names.add(name) : names.remove(name)) {
            changePositionsByName
                    .computeIfAbsent(name, _ -> new LongArrayList(1))
                    .add(position);
            lastChangePosition = position;
            changeListener.accept(name);
        }
    }
}
