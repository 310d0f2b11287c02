package org.mailrewind.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RenewalBounds;

/**
 * Remembers each shard's highest renewal of UIDVALIDITY. The survivor of a forced recovery can be lost before another replica
 * has learned of its renewal. A client can have seen that renewal only through a witness, whose requests then make the
 * remaining replicas exceed it (journal/bugs/proof-5-unwitnessed-renewal.md). Thread-safe.
 */
public final class RenewalWitness {
    private final Function<RenewalBounds, CompletableFuture<?>> writer;
    private volatile RenewalBounds bounds;
    private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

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

    public RenewalBounds getBounds() {
        return bounds;
    }

    @Nullable
    RenewalBound findBound(int shard) {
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
        other.getBoundsByShardMap().forEach((shard, bound) -> {
            RenewalBound known = bounds.getBoundsByShardOrDefault(shard, bound);
            builder.putBoundsByShard(
                    shard,
                    RenewalBound.newBuilder()
                            .setSkippedCount(Math.max(known.getSkippedCount(), bound.getSkippedCount()))
                            .setMinValue(Math.max(known.getMinValue(), bound.getMinValue()))
                            .build());
        });
        RenewalBounds merged = builder.build();
        if (!merged.equals(bounds)) {
            // A request that carries the new bound must find this write when its response arrives.
            lastWrite = writer.apply(merged);
            bounds = merged;
        }
    }

    /** Completes once every renewal that {@code response} can show is stored. */
    CompletableFuture<?> recordResponse(int shard, MailboxResponse response) {
        if (response.hasRenewal()) {
            mergeBounds(RenewalBounds.newBuilder()
                    .putBoundsByShard(shard, response.getRenewal())
                    .build());
        }
        return lastWrite;
    }
}
