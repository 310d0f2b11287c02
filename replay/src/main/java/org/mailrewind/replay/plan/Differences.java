package org.mailrewind.replay.plan;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.model.proto.RenameFolder;

/** Rule 2: the emails and folders on which the two plans differ, each with the first position to replay (rule 3). */
public final class Differences {
    private record Rename(long position, String otherName) {}

    private final Spans spans;
    private Map<String, Long> startsByFolder = Map.of();
    private Map<String, Long> startsByCoveredFolder = Map.of();
    private Map<String, List<Rename>> renamesByFolder = Map.of();
    private Long2LongMap startsByEmail = Long2LongMaps.EMPTY_MAP;

    private Long2LongMap deletionsByEmail = Long2LongMaps.EMPTY_MAP;

    Differences(Spans spans) {
        this.spans = spans;
    }

    /** Makes the email's family affected by a difference at {@code position}. */
    public void addEmail(long emailId, long position) {
        startsByEmail = makeMutable(startsByEmail);
        startsByEmail.mergeLong(emailId, spans.findStart(position), Math::min);
    }

    /** Returns the start of each email that was added since the last call. */
    public Long2LongMap takeEmailStarts() {
        Long2LongMap starts = startsByEmail;
        startsByEmail = Long2LongMaps.EMPTY_MAP;
        return starts;
    }

    /** Returns the start of each folder whose existence, renaming or deletion differs, and of those that renames link to it. */
    public Map<String, Long> computeFolderStarts() {
        return addRenamedFolders(startsByFolder);
    }

    /** Like {@link #computeFolderStarts}, for the folders of each ConfirmSeen that only one plan cancels. */
    public Map<String, Long> computeCoveredFolderStarts() {
        return addRenamedFolders(startsByCoveredFolder);
    }

    /** Returns the first position of each email's {@link #addDeletion} since the last call. */
    public Long2LongMap takeDeletions() {
        Long2LongMap deletions = deletionsByEmail;
        deletionsByEmail = Long2LongMaps.EMPTY_MAP;
        return deletions;
    }

    /** Announces that only one plan deletes a kept message of the email. */
    void addDeletion(long emailId, long position) {
        deletionsByEmail = makeMutable(deletionsByEmail);
        deletionsByEmail.putIfAbsent(emailId, position);
    }

    void addFolder(String name, long position) {
        startsByFolder = makeMutable(startsByFolder);
        startsByFolder.putIfAbsent(name, spans.findStart(position));
    }

    void addCoveredFolder(String name, long position) {
        startsByCoveredFolder = makeMutable(startsByCoveredFolder);
        startsByCoveredFolder.putIfAbsent(name, spans.findStart(position));
    }

    void addRename(RenameFolder rename, long position) {
        renamesByFolder = makeMutable(renamesByFolder);
        renamesByFolder
                .computeIfAbsent(rename.getSource(), _ -> new ArrayList<>())
                .add(new Rename(position, rename.getDestination()));
        renamesByFolder
                .computeIfAbsent(rename.getDestination(), _ -> new ArrayList<>())
                .add(new Rename(position, rename.getSource()));
    }

    boolean hasFolders() {
        return !startsByFolder.isEmpty();
    }

    int getEmailCount() {
        return startsByEmail.size() + deletionsByEmail.size();
    }

    private Map<String, Long> addRenamedFolders(Map<String, Long> starts) {
        if (starts.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> result = new HashMap<>();
        // An earlier start follows more renames, so a folder's first visit gives its result.
        for (Map.Entry<String, Long> entry :
                starts.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
            long start = entry.getValue();
            Deque<String> pending = new ArrayDeque<>(List.of(entry.getKey()));
            while (!pending.isEmpty()) {
                String name = pending.remove();
                if (result.putIfAbsent(name, start) == null) {
                    renamesByFolder.getOrDefault(name, List.of()).stream()
                            .filter(rename -> rename.position() >= start)
                            .forEach(rename -> pending.add(rename.otherName()));
                }
            }
        }
        return result;
    }
}
