package org.mailrewind.coordinator.node;

import java.time.Duration;
import org.mailrewind.client.proto.CommittedEntries;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.fence.LogPosition;

/** A storage node's side of the {@link CommittedEntries} that each poll of the shard map carries. Thread-safe. */
final class CommitExchange {
    /** Each running front-end polls three times within it. */
    private static final Duration START_DELAY = Duration.ofSeconds(1);

    private final RaftNode raft;
    private final long readyNanos;

    CommitExchange(RaftNode raft) {
        this.raft = raft;
        boolean mayBeRestored = !raft.isDiskCurrent() && !raft.listGroups().isEmpty();
        readyNanos = System.nanoTime() + (mayBeRestored ? START_DELAY.toNanos() : 0);
    }

    /** Returns whether the replicas may start, because the front-ends have had time to show a restore. */
    boolean isReady() {
        return System.nanoTime() - readyNanos >= 0;
    }

    void acceptEntries(CommittedEntries entries, String installationId) {
        if (entries.getInstallationId().equals(installationId)) {
            entries.getEntriesByGroupIdMap()
                    .forEach((groupId, entry) ->
                            raft.addWitnessedCommit(groupId, new LogPosition(entry.getTerm(), entry.getIndex())));
        }
    }

    CommittedEntries listLedEntries(String installationId) {
        CommittedEntries.Builder entries = CommittedEntries.newBuilder().setInstallationId(installationId);
        if (!installationId.isEmpty()) {
            raft.listLedCommits()
                    .forEach((groupId, entry) -> entries.putEntriesByGroupId(
                            groupId,
                            CommittedEntries.Entry.newBuilder()
                                    .setTerm(entry.term())
                                    .setIndex(entry.index())
                                    .build()));
        }
        return entries.build();
    }
}
