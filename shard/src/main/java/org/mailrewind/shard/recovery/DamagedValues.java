package org.mailrewind.shard.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.shard.machine.LostValues;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.recovery.ValueRepairer.Outcome;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.LostContent;
import org.mailrewind.store.body.IntactRange;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment values of one replica that fail their checksum. The replica stays in service while each is repaired from a
 * peer or the backup, with retries. A value that only the log still holds is rebuilt from that. One that none of these holds is
 * replaced by a placeholder, through the log. Thread-safe.
 */
public final class DamagedValues implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedValues.class);
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(8);

    /** After about 30 s without an answer, a rebuild from the log is worth its interruption. */
    private static final int MAX_ATTEMPTS_BEFORE_REBUILD = 8;

    /** The scrub reports further values again. */
    private static final int MAX_PENDING_COUNT = 256;

    private static final int MAX_CHECKPOINT_ATTEMPTS = 10;

    private enum Progress {
        REPAIRING,
        UNREPAIRED,
        /** Neither a peer nor this replica's log has the value. */
        LOST,
        /** No email contains the lost value, so its row is about to be reclaimed. */
        UNUSED
    }

    private final ShardAccess replica;
    private final ValueRepairer repairer;
    private final KeptData keptData;
    private final Consumer<Throwable> rebuildReplica;
    private final Map<ValuePointer, Progress> pending = new ConcurrentHashMap<>();

    /** A replay from the checkpoint would fail at these again. */
    private final Set<ValuePointer> valuesThatEntriesRead = ConcurrentHashMap.newKeySet();

    private final Set<ValuePointer> valuesAbsentFromBackup = ConcurrentHashMap.newKeySet();

    private volatile boolean closed;

    public DamagedValues(ValueRepairer repairer, Consumer<Throwable> rebuildReplica) {
        this.replica = repairer.replica();
        this.repairer = repairer;
        this.keptData = new KeptData(repairer.resources().options.dataDirectory());
        this.rebuildReplica = rebuildReplica;
    }

    public ValueRepairer getRepairer() {
        return repairer;
    }

    public static Optional<ValuePointer> findDamagedValue(Throwable failure) {
        return Failures.findCorruption(failure).map(StorageException::getDamagedValue);
    }

    /** Starts to repair the value, unless that is under way. Does not block. */
    public void startRepair(ValuePointer pointer) {
        if (pending.size() < MAX_PENDING_COUNT && pending.putIfAbsent(pointer, Progress.REPAIRING) == null) {
            Thread.startVirtualThread(() -> {
                try {
                    repairWithRetries(pointer);
                } finally {
                    valuesAbsentFromBackup.remove(pointer);
                    pending.remove(pointer);
                }
            });
        }
    }

    public void recordFailedEntry(ValuePointer pointer) {
        valuesThatEntriesRead.add(pointer);
    }

    /** Returns whether a retry of the request that has met {@code failure} is unlikely to succeed soon. */
    public boolean isUnrepaired(Throwable failure) {
        return findDamagedValue(failure).map(pending::get).orElse(Progress.REPAIRING) != Progress.REPAIRING;
    }

    public Optional<String> findWarning() {
        long count = pending.values().stream()
                .filter(progress -> progress != Progress.REPAIRING)
                .count();
        return count == 0
                ? Optional.empty()
                : Optional.of(count + " damaged bodies or attachments of shard " + replica.getShard()
                        + " cannot be read until another replica supplies them or all replicas confirm their loss;"
                        + " check the disk");
    }

    private void repairWithRetries(ValuePointer pointer) {
        for (int attempt = 0; !closed; attempt++) {
            try {
                if (tryRepair(pointer, attempt)) {
                    new ValueOffers(repairer.resources()).deleteMarker(replica.getShard(), pointer);
                    return;
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Shard {} cannot repair {}: {}", replica.getShard(), pointer, e.toString());
                if (Failures.findCorruption(e).isPresent()) {
                    rebuildReplica.accept(e);
                    return;
                }
            }
            waitBeforeRetry(attempt);
        }
    }

    private static void waitBeforeRetry(int attempt) {
        LockSupport.parkNanos(
                Math.min(MAX_RETRY_DELAY.toNanos(), FIRST_RETRY_DELAY.toNanos() << Math.min(attempt, Byte.SIZE)));
    }

    /** Returns whether the value needs no further attempt. */
    private boolean tryRepair(ValuePointer pointer, int attempt) throws IOException {
        StorageException damage;
        try {
            if (repairer.isLive(pointer)) {
                var _ = replica.getDatabase().readSegmentValue(pointer);
            }
            return true;
        } catch (StorageException e) {
            if (e.getDamagedValue() == null) {
                throw e;
            }
            damage = e;
        }
        Outcome outcome = repairer.repairValue(
                        pointer, value -> replica.getDatabase().repairSegmentValue(pointer, value))
                .outcome();
        if (outcome == Outcome.REPAIRED) {
            return true;
        }
        // A follower's peers can have moved the value with a compaction that it has yet to apply.
        boolean isLostOnPeers = outcome == Outcome.DAMAGED_ON_PEERS
                || outcome == Outcome.DAMAGED_OR_ABSENT
                || (outcome == Outcome.ABSENT_ON_PEERS && replica.isLeading());
        if (!repairer.isDamagedInCheckpoint(pointer)) {
            boolean mayPeerSupply = outcome == Outcome.PEER_SILENT || outcome == Outcome.ABSENT_ON_PEERS;
            boolean isLeaderless = replica.getGroup().getLeader().isEmpty();
            if (isLostOnPeers || isLeaderless || attempt >= (mayPeerSupply ? MAX_ATTEMPTS_BEFORE_REBUILD : 1)) {
                rebuildReplica.accept(damage);
                return true;
            }
        } else if (isLostOnPeers && pending.get(pointer) != Progress.UNUSED) {
            if (repairer.searchLog(pointer).join()) {
                return true;
            }
            pending.put(pointer, Progress.LOST);
            return replica.isLeading()
                    && (repairFromBackup(pointer)
                            || (outcome == Outcome.DAMAGED_ON_PEERS
                                    && replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                                    && replaceLostValue(pointer)));
        }
        if (attempt >= 2) {
            pending.replace(pointer, Progress.REPAIRING, Progress.UNREPAIRED);
        }
        return attempt >= 2 && replica.isLeading() && repairFromBackup(pointer);
    }

    /** Throws while the backup's store fails, which delays the placeholder. */
    private boolean repairFromBackup(ValuePointer pointer) {
        boolean isRepaired = !valuesAbsentFromBackup.contains(pointer) && repairer.repairFromBackup(pointer);
        valuesAbsentFromBackup.add(pointer);
        return isRepaired;
    }

    private boolean replaceLostValue(ValuePointer pointer) throws IOException {
        List<LostContent.Email> emails = CompletableFuture.supplyAsync(
                        () -> replica.scan(view -> view.listEmailsContaining(pointer)), repairer.resources().scanPool)
                .join();
        if (emails.isEmpty() && replica.read(view -> view.isUploadChunk(pointer))) {
            // If an email publishes the upload first, this has no effect, and the next attempt finds that email.
            return submitReplacement(pointer, emails, List.of());
        }
        if (emails.isEmpty()) {
            pending.put(pointer, Progress.UNUSED);
            return false;
        }
        List<String> descriptions = replica.read(
                view -> emails.stream().map(email -> email.describe(view)).toList());
        byte[] damagedValue = replica.getDatabase().readUnverifiedSegmentValue(pointer);
        List<IntactRange> intactRanges = replica.read(view -> view.readIntactRanges(pointer, damagedValue));
        Map<String, byte[]> remains = new HashMap<>(Map.of("value", damagedValue));
        replica.read(view -> view.findOtherRow(pointer)).ifPresent(row -> remains.put("other-row", row));
        keptData.keepLostValue(replica.getShard(), pointer, remains, descriptions);
        return submitReplacement(pointer, emails, intactRanges);
    }

    private boolean submitReplacement(
            ValuePointer pointer, List<LostContent.Email> emails, List<IntactRange> intactRanges) {
        return replica.getProposer()
                .submit(Command.newBuilder()
                        .setReplaceLostValue(
                                LostValues.createCommand(replica.getShard(), pointer, emails, intactRanges)))
                .join()
                .equals(true);
    }

    /** Replaces the latest checkpoint, in which a lost value is still live. Does not block. */
    public void renewCheckpoint() {
        Thread.startVirtualThread(() -> {
            for (int attempt = 0; !closed && attempt < MAX_CHECKPOINT_ATTEMPTS; attempt++) {
                waitBeforeRetry(attempt);
                try {
                    replica.getGroup().writeCheckpoint().join();
                    return;
                } catch (CompletionException e) {
                    LOG.info("Shard {} has not renewed its checkpoint yet: {}", replica.getShard(), e.toString());
                }
            }
        });
    }

    /**
     * See {@link org.mailrewind.store.database.CheckpointScan.Repairer}. A value that no replica has makes no checkpoint
     * worse than the latest one, and is no reason to leave service.
     *
     * @throws StorageException of kind IO if this replica serves, and the peers' answers decide nothing
     */
    public boolean repairCheckpointValue(ValuePointer pointer, Consumer<byte[]> writer) {
        Optional<byte[]> ownValue = repairer.findOwnValue(pointer);
        if (ownValue.isPresent()) {
            writer.accept(ownValue.get());
            return true;
        }
        ValueRepairer.Result result = repairer.repairValue(pointer, writer);
        Outcome outcome = result.outcome();
        if (outcome == Outcome.REPAIRED) {
            return true;
        }
        if (valuesThatEntriesRead.contains(pointer)) {
            return false;
        }
        if (!repairer.isDamagedInCheckpoint(pointer)) {
            // Refusing a download that is as good as the leader's copy would keep the shard short of a replica.
            return result.isDamagedOnLeader() && !repairer.isLive(pointer);
        }
        startRepair(pointer);
        return switch (outcome) {
            case REPAIRED, DAMAGED_ON_PEERS, DAMAGED_OR_ABSENT -> true;
            case ABSENT_ON_PEERS, UNKNOWN, PEER_SILENT -> {
                // A replica that is out of service must report the damage, or no forced recovery could salvage it.
                // So must an elected one that cannot serve until a peer has copied this checkpoint.
                GroupStatus.Role role = replica.getGroup().getStatus().role();
                if (role == GroupStatus.Role.RECOVERING
                        || (role == GroupStatus.Role.LEADER
                                && !replica.isLeading()
                                && outcome != Outcome.PEER_SILENT)) {
                    yield false;
                }
                throw new StorageException(
                        StorageException.Kind.IO, "no peer that answers has the damaged " + pointer, null);
            }
        };
    }

    @Override
    public void close() {
        closed = true;
    }
}
