package org.mailrewind.raft.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.raft.election.Elector;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.ReplicaReport;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;

/**
 * A repair that destroys data, and therefore waits until a voter has proven an intact copy that is at least as current,
 * or that holds all committed entries.
 *
 * <p>The proof answers a request sent after this replica left service, and only a replica in service gives one. So two
 * damaged replicas cannot each discard their data on the strength of the other's.
 */
public final class PendingDiscard {
    /** The peer reads its whole copy before it answers. */
    private static final Duration PROOF_TIMEOUT = Duration.ofHours(6);

    private final LogPosition requiredEntry;
    private final LogPosition salvageableEntry;
    private final ProbeResponse report;
    private final DiskOperation discard;
    private final AtomicBoolean requestInFlight = new AtomicBoolean();
    private volatile boolean proven;

    public PendingDiscard(
            LogPosition requiredEntry, LogPosition salvageableEntry, ProbeResponse report, DiskOperation discard) {
        this.report = report;
        this.salvageableEntry = salvageableEntry;
        this.requiredEntry = requiredEntry;
        this.discard = discard;
    }

    /** Returns the last entry that a forced recovery could use. */
    public LogPosition getSalvageableEntry() {
        return salvageableEntry;
    }

    /** Returns what the replica tells its peers' fences meanwhile. */
    public ProbeResponse getReport() {
        return report;
    }

    public boolean isProven() {
        return proven;
    }

    public boolean isRequestInFlight() {
        return requestInFlight.get();
    }

    /** Asks {@code peer} for the proof, if its log, which ends at or before {@code peerEntry}, may suffice. */
    public void requestProof(
            NodeContext context,
            String groupId,
            NodeAddress peer,
            LogPosition peerEntry,
            boolean holdsAllCommittedEntries) {
        if (proven
                || !isSufficientLog(peerEntry, holdsAllCommittedEntries)
                || !requestInFlight.compareAndSet(false, true)) {
            return;
        }
        requestVerification(context, groupId, peer).whenComplete((response, _) -> {
            if (response != null && isProof(context, peer, response)) {
                proven = true;
            }
            requestInFlight.set(false);
        });
    }

    /** The response is empty unless {@code peer} has read its copy and found it intact. */
    public static CompletableFuture<ProbeResponse> requestVerification(
            NodeContext context, String groupId, NodeAddress peer) {
        ProbeRequest request = ProbeRequest.newBuilder()
                .setGroupId(groupId)
                .setSender(context.address().toString())
                .setVerifyCopy(true)
                .build();
        return context.client().call(peer, LibraryProtocol.PROBE, request, PROOF_TIMEOUT);
    }

    private boolean isProof(NodeContext context, NodeAddress peer, ProbeResponse response) {
        ReplicaReport peerReport = Elector.parseReport(response);
        boolean isSameInstallation = response.getInstallationId().equals(context.getInstallationId());
        // A learner cannot become the leader that would send its copy.
        return peerReport.voters().contains(peer)
                && isSufficientLog(
                        peerReport.lastEntry(), isSameInstallation && peerReport.holdsAllCommittedEntries(peer));
    }

    private boolean isSufficientLog(LogPosition peerEntry, boolean holdsAllCommittedEntries) {
        return peerEntry.isAtLeast(requiredEntry)
                || (holdsAllCommittedEntries
                        && Epochs.isSameEpoch(peerEntry.term(), report.getTerm())
                        && peerEntry.term() >= report.getCommittedTerm()
                        && peerEntry.index() >= report.getCommittedIndex());
    }

    /** Performs the repair, which must be {@linkplain #isProven proven}. Blocks. */
    public void discardData() throws IOException {
        if (!proven) {
            throw new IllegalStateException("no peer has proven a copy up to " + requiredEntry);
        }
        discard.run();
    }
}
