package org.mailrewind.shard.maintenance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.DigestRange;
import org.mailrewind.store.database.CopyMarker;
import org.mailrewind.store.database.RangeDigest;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.kv.Family;

/** One replica's digest for the latest {@link DigestRange} command of its log. Thread-safe. */
public final class ReplicaDigests {
    private record Job(DigestRange range, CopyMarker copyMarker, CompletableFuture<RangeDigest> result) {}

    private final Scrubber.Target replica;
    private final Executor executor;
    private volatile @Nullable Job latest;
    private volatile RangeDigest.Start nextStart = RangeDigest.Start.FIRST;

    public ReplicaDigests(Scrubber.Target replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    /** Call it on the apply thread, when the committed rows are exactly those after the command's entry. */
    public void startDigest(DigestRange range) {
        Snapshot snapshot = replica.getDatabase().openBulkSnapshot();
        Job job = new Job(range, new CopyMarker(snapshot.getDirectory()), new CompletableFuture<>());
        discardDigest();
        latest = job;
        executor.execute(() -> computeDigest(snapshot, range, job.result()));
    }

    private void computeDigest(Snapshot snapshot, DigestRange range, CompletableFuture<RangeDigest> result) {
        try (snapshot) {
            // A replica that catches up applies many such commands, and no leader waits for the earlier ones.
            if (!result.isCancelled()) {
                RangeDigest digest = RangeDigest.compute(snapshot, getStart(range), range.getMaxBytes());
                nextStart = Objects.requireNonNullElse(digest.next(), RangeDigest.Start.FIRST);
                result.complete(digest);
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
            replica.reportIfCorrupt(e);
        }
    }

    /** Call it on the apply thread before the rows are replaced, so that no verdict on the old rows hits the new ones. */
    public void discardDigest() {
        Job previous = latest;
        latest = null;
        if (previous != null) {
            previous.result().cancel(false);
        }
    }

    /** Returns empty bytes unless command {@code id} is the latest and its digest is complete. */
    ByteString getDigest(long id) {
        Job job = findCompleteJob(id);
        return job == null ? ByteString.EMPTY : job.result().resultNow().digest();
    }

    /** Returns whether the digest of command {@code id} is a vote of its own, and not possibly a copy of a peer's error. */
    boolean isIndependent(long id) {
        Job job = findCompleteJob(id);
        return job != null
                && job.copyMarker().isConfirmed(job.result().resultNow().next());
    }

    /** Records that all voters have the same digest for command {@code id}. */
    synchronized void confirmDigest(long id) {
        Job job = findCompleteJob(id);
        if (job != null) {
            try {
                job.copyMarker()
                        .confirmRange(
                                getStart(job.range()), job.result().resultNow().next());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private @Nullable Job findCompleteJob(long id) {
        Job job = latest;
        return job != null && job.range().getId() == id && job.result().state() == Future.State.SUCCESS ? job : null;
    }

    private static RangeDigest.Start getStart(DigestRange range) {
        return new RangeDigest.Start(Family.valueOf(range.getFamily()), range.getKey());
    }

    /** Followers track this too, so a new leader continues its predecessor's pass. */
    RangeDigest.Start getNextStart() {
        return nextStart;
    }
}
