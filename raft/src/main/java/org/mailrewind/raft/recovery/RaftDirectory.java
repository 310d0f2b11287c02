package org.mailrewind.raft.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.wal.InodeRecord;

/** A node's Raft directory. It marks all replicas as restored, copied or moved, durably, while none of them runs. */
public record RaftDirectory(Path root) {
    public Path getLogDirectory() {
        return root.resolve("log");
    }

    public Path getGroupsDirectory() {
        return root.resolve("groups");
    }

    public InodeRecord getInodeRecord() {
        return new InodeRecord(getLogDirectory());
    }

    /** Records that the directory lacks writes which the node has acknowledged. */
    public void markRestored() throws IOException {
        for (GroupDirectory group : listGroups()) {
            group.markRestored();
        }
    }

    /** Records that the directory is a copy, which counts as restored unless {@link #markMoved} follows. */
    public void markCopied() throws IOException {
        for (GroupDirectory group : listGroups()) {
            group.markCopied();
        }
    }

    /** Records an operator's declaration that the copy lacks nothing. A proven or declared restore stays in effect. */
    public void markMoved() throws IOException {
        getInodeRecord().deleteFile();
        for (GroupDirectory group : listGroups()) {
            group.clearCopiedMarker();
        }
    }

    public List<String> listGroupIds() throws IOException {
        try (Stream<Path> children = Files.list(getGroupsDirectory())) {
            return children.filter(Files::isDirectory)
                    .map(child -> child.getFileName().toString())
                    .toList();
        }
    }

    public GroupDirectory getGroup(String groupId) {
        return new GroupDirectory(getGroupsDirectory().resolve(groupId));
    }

    private List<GroupDirectory> listGroups() throws IOException {
        return listGroupIds().stream().map(this::getGroup).toList();
    }
}
