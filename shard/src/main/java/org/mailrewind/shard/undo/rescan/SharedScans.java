package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.ScanClaim;
import org.mailrewind.shard.proto.ScanLocation;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.worker.ShardContext;

/** One job's claims in the {@link ScanDirectory}, and its emails that other shards scan. Only the job's dispatcher uses it. */
final class SharedScans {
    private static final int RECORD_HASH_BYTES = 16;

    private final @Nullable ScanDirectory directory;
    private final long rescanId;
    private final ScanDirectory.Source source;
    private final List<PendingEmail> waitingEmails = new ArrayList<>();
    private final List<ScanClaim> winningClaims = new ArrayList<>();

    /** Without a {@code directory}, the job scans every email itself. */
    SharedScans(@Nullable ScanDirectory directory, ShardContext shard, long rescanId) {
        this.directory = directory;
        this.rescanId = rescanId;
        source = new ScanDirectory.Source(shard, ConcurrentHashMap.newKeySet());
    }

    /** Returns those of {@code emails} that this job must scan. The others wait for {@link #fetchAnswers}. */
    List<PendingEmail> claimEmails(List<PendingEmail> emails) {
        List<NodeAddress> nodes = directory == null ? List.of() : directory.listNodes();
        if (directory == null || nodes.isEmpty()) {
            return emails;
        }
        directory.registerSource(rescanId, source);
        List<PendingEmail> ownEmails = new ArrayList<>();
        List<PendingEmail> recordedEmails = new ArrayList<>();
        emails.forEach(email -> (email.recorded() == null ? ownEmails : recordedEmails).add(email));
        recordedEmails.forEach(email -> source.pendingIds().add(email.getFirstId()));
        List<ScanClaim> winners = directory.callNodes(
                ScanDirectory.CLAIM,
                rescanId,
                recordedEmails.stream().map(this::createClaim).toList(),
                claim -> nodes.get(Math.floorMod(
                        claim.getRecordHash().asReadOnlyByteBuffer().getInt(), nodes.size())));
        for (int index = 0; index < winners.size(); index++) {
            PendingEmail email = recordedEmails.get(index);
            if (winners.get(index).getLocation().getShard() == source.shard().getShard()) {
                ownEmails.add(email);
            } else {
                source.pendingIds().remove(email.getFirstId());
                waitingEmails.add(email);
                winningClaims.add(winners.get(index));
            }
        }
        return ownEmails;
    }

    /** Passes on the answers that other shards have logged. Returns the emails that this job must scan after all. */
    List<PendingEmail> fetchAnswers(Consumer<ScannedEmail> onAnswer) {
        List<PendingEmail> emails = List.copyOf(waitingEmails);
        List<ScanClaim> results = Objects.requireNonNull(directory)
                .callNodes(
                        ScanDirectory.FETCH,
                        rescanId,
                        winningClaims,
                        claim -> NodeAddress.parse(claim.getLocation().getNode()));
        waitingEmails.clear();
        winningClaims.clear();
        List<PendingEmail> ownEmails = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            ScanClaim result = results.get(index);
            if (result.hasAnswer()) {
                onAnswer.accept(PendingEmail.assignAnswer(emails.get(index).members(), result.getAnswer()));
            } else if (result.getIsPending()) {
                waitingEmails.add(emails.get(index));
                winningClaims.add(result.toBuilder().clearIsPending().build());
            } else {
                ownEmails.add(emails.get(index));
            }
        }
        return ownEmails;
    }

    int getWaitingCount() {
        return waitingEmails.size();
    }

    /** Tells other shards that this job will log no further answer for its claims so far. */
    void releaseClaims() {
        source.pendingIds().clear();
    }

    private ScanClaim createClaim(PendingEmail email) {
        return ScanClaim.newBuilder()
                .setRecordHash(ByteString.copyFrom(
                        DigestUtils.sha256(email.encryptedRecord().toByteArray()), 0, RECORD_HASH_BYTES))
                .setLocation(ScanLocation.newBuilder()
                        .setNode(source.shard().getNodeAddress().toString())
                        .setShard(source.shard().getShard())
                        .setEmailId(email.getFirstId()))
                .build();
    }
}
