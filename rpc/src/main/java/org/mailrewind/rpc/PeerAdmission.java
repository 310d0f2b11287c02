package org.mailrewind.rpc;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mailrewind.model.FeatureLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses peers whose release is too old for the cluster. Thread-safe. */
final class PeerAdmission {
    static final String REFUSAL =
            "the peer runs a release that is too old for this node or for the cluster's feature level;"
                    + " upgrade it. A cluster of release 0.3.0 or earlier upgrades by a full stop or through 0.4.0";

    private static final Logger LOG = LoggerFactory.getLogger(PeerAdmission.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Counter refusals;
    private volatile Supplier<FeatureLevel> requiredLevel = () -> FeatureLevel.RELEASE_0_1;
    private long nextWarningNanos = System.nanoTime();

    PeerAdmission(MeterRegistry registry) {
        refusals = Counter.builder("mailrewind.rpc.outdated.peers")
                .description("Connections that were closed because the peer's release is too old")
                .register(registry);
    }

    void setRequiredLevel(Supplier<FeatureLevel> level) {
        requiredLevel = level;
    }

    /** The required level can rise while a connection is open, so call this for every request. Records a refusal. */
    boolean admitPeer(int supportedLevel, Channel channel) {
        if (requiredLevel.get().isSupportedBy(supportedLevel)) {
            return true;
        }
        recordRefusal(channel);
        return false;
    }

    private synchronized void recordRefusal(Channel channel) {
        refusals.increment();
        if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
            LOG.warn("Closing the RPC connection with {}: {}", channel.remoteAddress(), REFUSAL);
        }
    }
}
