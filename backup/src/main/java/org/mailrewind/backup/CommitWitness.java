package org.mailrewind.backup;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.fence.LogPosition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the recovery fences of a starting node where the backup ends, since restored disks can look like those after a power failure. */
record CommitWitness(EncryptedStore store, String installationId, RaftNode raft) {
    private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);

    /** Mail must flow without the store. A later answer counts only for a fence that is still raised. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Blocks. Call it before the replicas start. */
    void reportCommits() {
        if (installationId.isEmpty() || raft.isDiskCurrent()) {
            return;
        }
        CompletableFuture.allOf(raft.listGroups().stream()
                        .map(groupId ->
                                CompletableFuture.runAsync(() -> reportCommit(groupId), Thread::startVirtualThread))
                        .toArray(CompletableFuture[]::new))
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    LOG.warn(
                            "Cannot compare this node's disk with the backup: {}",
                            BackupException.describeFailure(failure));
                    return null;
                })
                .join();
    }

    /** A leader writes a run only after it has committed an entry of its own term. An earlier run may be of an abandoned history. */
    private void reportCommit(String groupId) {
        List<Run> runs =
                new GroupBackup(store, installationId, groupId).readCatalog().listValidRuns();
        if (!runs.isEmpty()) {
            raft.addWitnessedCommit(
                    groupId,
                    new LogPosition(runs.getLast().getTerm(), runs.getLast().getLastIndex()));
        }
    }
}
