package org.mailrewind.shard.recovery;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.OverloadedException;

/** Adds the bounds that other nodes have sent to this one to each request, whose front-end may lack them. Thread-safe. */
public final class NodeRenewals {
    /** Each running witness sends its bounds four times within this time to a node that has been down. */
    static final Duration START_DELAY = Duration.ofSeconds(1);

    private final RenewalWitness witness;
    private final LongSupplier nanoClock;
    private volatile @Nullable Long startNanos;
    private volatile boolean hasDelayExpired;

    public NodeRenewals(RenewalWitness witness, LongSupplier nanoClock) {
        this.witness = witness;
        this.nanoClock = nanoClock;
    }

    /** The first call starts {@link #START_DELAY}. The node must accept bounds by then. */
    public synchronized void onReplicaStart() {
        if (startNanos == null) {
            startNanos = nanoClock.getAsLong();
        }
    }

    /**
     * Returns {@code request} with the maximum of its own bound and this node's.
     *
     * @throws OverloadedException until {@link #START_DELAY} has expired
     */
    public MailboxRequest addBound(MailboxRequest request, FeatureLevel shardLevel) {
        if (!hasDelayExpired) {
            Long start = startNanos;
            if (start == null || nanoClock.getAsLong() - start < START_DELAY.toNanos()) {
                throw new OverloadedException("the leader of shard " + request.getShard() + " has just started");
            }
            hasDelayExpired = true;
        }
        RenewalBound bound = witness.findBound(request.getShard());
        return bound == null
                        || !shardLevel.isAtLeast(FeatureLevel.RELEASE_0_4)
                        || RenewalWitness.isAtLeast(request.getWitnessedRenewal(), bound)
                ? request
                : request.toBuilder()
                        .setWitnessedRenewal(RenewalWitness.computeMaximum(request.getWitnessedRenewal(), bound))
                        .build();
    }
}
