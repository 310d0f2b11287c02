package org.mailrewind.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RenewalBounds;

/**
 * Remembers each shard's highest renewal of UIDVALIDITY. The survivor of a forced recovery can be lost before another replica
 * has learned of its renewal. A client sees that renewal only after the {@link RenewalPublisher} has distributed it, and each
 * witness then makes the remaining replicas exceed it (journal/bugs/proof-5-unwitnessed-renewal.md). Thread-safe.
 */
public final class RenewalWitness {
    private static final CompletableFuture<?> PUBLISHED = CompletableFuture.completedFuture(null);

    private final Function<RenewalBounds, CompletableFuture<?>> writer;
    private volatile RenewalBounds bounds;
    private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    private volatile RenewalBounds publishedBounds = RenewalBounds.getDefaultInstance();
    private volatile CompletableFuture<?> nextPublication = new CompletableFuture<>();

    /** Creates a witness that stores nothing. */
    public RenewalWitness() {
        this(RenewalBounds.getDefaultInstance(), CompletableFuture::completedFuture);
    }

    /** {@code writer} stores each version in order. It must neither block nor fail. */
    public RenewalWitness(RenewalBounds storedBounds, Function<RenewalBounds, CompletableFuture<?>> writer) {
        this.bounds = storedBounds;
        this.writer = writer;
    }

    /** Returns whether no folder has a lower UIDVALIDITY under {@code bound} than under {@code other}. */
    public static boolean isAtLeast(RenewalBound bound, RenewalBound other) {
        return bound.getSkippedCount() >= other.getSkippedCount() && bound.getMinValue() >= other.getMinValue();
    }

    public static RenewalBound computeMaximum(RenewalBound bound, RenewalBound other) {
        return RenewalBound.newBuilder()
                .setSkippedCount(Math.max(bound.getSkippedCount(), other.getSkippedCount()))
                .setMinValue(Math.max(bound.getMinValue(), other.getMinValue()))
                .build();
    }

    /** Completes once the current bounds are stored. */
    public CompletableFuture<?> getLastWrite() {
        return lastWrite;
    }

    public RenewalBounds getBounds() {
        return bounds;
    }

    public @Nullable RenewalBound findBound(int shard) {
        return bounds.getBoundsByShardMap().get(shard);
    }

    /** Drops the bounds of any other installation. An empty {@code installationId} is unknown. */
    synchronized void setInstallationId(String installationId) {
        if (!installationId.isEmpty()) {
            bounds = (isSameInstallation(installationId) ? bounds.toBuilder() : RenewalBounds.newBuilder())
                    .setInstallationId(installationId)
                    .build();
        }
    }

    private boolean isSameInstallation(String installationId) {
        return installationId.isEmpty()
                || bounds.getInstallationId().isEmpty()
                || installationId.equals(bounds.getInstallationId());
    }

    /** Raises the bounds to those of another witness of this installation. */
    public synchronized void mergeBounds(RenewalBounds other) {
        if (!isSameInstallation(other.getInstallationId())) {
            return;
        }
        RenewalBounds.Builder builder = bounds.toBuilder();
        other.getBoundsByShardMap()
                .forEach((shard, bound) -> builder.putBoundsByShard(
                        shard, computeMaximum(bounds.getBoundsByShardOrDefault(shard, bound), bound)));
        RenewalBounds merged = builder.build();
        if (!merged.equals(bounds)) {
            // A reader of the new bounds must find this write.
            lastWrite = writer.apply(merged);
            bounds = merged;
        }
    }

    /** Completes once every renewal that {@code response} can show is stored and published. */
    CompletableFuture<?> recordResponse(int shard, MailboxResponse response) {
        if (response.hasRenewal()) {
            mergeBounds(RenewalBounds.newBuilder()
                    .putBoundsByShard(shard, response.getRenewal())
                    .build());
        }
        return awaitPublication(shard);
    }

    private CompletableFuture<?> awaitPublication(int shard) {
        // This is read first, so that a publication after the comparison completes it.
        CompletableFuture<?> publication = nextPublication;
        RenewalBound bound = findBound(shard);
        return bound == null
                        || isAtLeast(
                                publishedBounds.getBoundsByShardOrDefault(shard, RenewalBound.getDefaultInstance()),
                                bound)
                ? PUBLISHED
                : publication.thenCompose(_ -> awaitPublication(shard));
    }

    /** Releases the responses that show no renewal above {@code published}. One thread calls it. */
    void markPublished(RenewalBounds published) {
        if (!published.equals(publishedBounds)) {
            CompletableFuture<?> publication = nextPublication;
            publishedBounds = published;
            nextPublication = new CompletableFuture<>();
            publication.complete(null);
        }
    }
}
