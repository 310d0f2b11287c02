package org.mailrewind.shard;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.DigestRange;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RangeDigest;
import org.mailrewind.store.kv.Snapshot;

/** One replica's digest for the latest {@link DigestRange} command of its log. Thread-safe. */
final class ReplicaDigests {
    private record Job(long id, CompletableFuture<RangeDigest> result) {}

    private final Scrubber.Target replica;
    private final Executor executor;
    private volatile @Nullable Job latest;
    private volatile RangeDigest.Start nextStart = RangeDigest.Start.FIRST;

    ReplicaDigests(Scrubber.Target replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    /** Call it on the apply thread, when the committed rows are exactly those after the command's entry. */
    void startDigest(DigestRange range) {
        Snapshot snapshot = replica.getDatabase().openBulkSnapshot();
        Job job = new Job(range.getId(), new CompletableFuture<>());
        discardDigest();
        latest = job;
        executor.execute(() -> computeDigest(snapshot, range, job.result()));
    }

    private void computeDigest(Snapshot snapshot, DigestRange range, CompletableFuture<RangeDigest> result) {
        try (snapshot) {
            // A replica that catches up applies many such commands, and no leader waits for the earlier ones.
            if (!result.isCancelled()) {
                RangeDigest.Start start = new RangeDigest.Start(Family.valueOf(range.getFamily()), range.getKey());
                RangeDigest digest = RangeDigest.compute(snapshot, start, range.getMaxBytes());
                nextStart = Objects.requireNonNullElse(digest.next(), RangeDigest.Start.FIRST);
                result.complete(digest);
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
            replica.reportIfCorrupt(e);
        }
    }

    /** Call it on the apply thread before the rows are replaced, so that no verdict on the old rows hits the new ones. */
    void discardDigest() {
        Job previous = latest;
        latest = null;
        if (previous != null) {
            previous.result().cancel(false);
        }
    }

    /** Returns empty bytes unless command {@code id} is the latest and its digest is complete. */
    ByteString getDigest(long id) {
        Job job = latest;
        return job != null && job.id() == id && job.result().state() == Future.State.SUCCESS
                ? job.result().resultNow().digest()
                : ByteString.EMPTY;
    }

    /** Followers track this too, so a new leader continues its predecessor's pass. */
    RangeDigest.Start getNextStart() {
        return nextStart;
    }
}
