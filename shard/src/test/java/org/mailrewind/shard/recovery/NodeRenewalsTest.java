package org.mailrewind.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RenewalBounds;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.OverloadedException;

class NodeRenewalsTest {
    private long nowNanos;

    @Test
    void requestWaitsForTheBoundsThatAStartedNodeHasMissed() {
        RenewalWitness witness = new RenewalWitness();
        NodeRenewals renewals = new NodeRenewals(witness, () -> nowNanos);
        MailboxRequest request = MailboxRequest.newBuilder()
                .setWitnessedRenewal(createBound(7, 10))
                .build();
        renewals.onReplicaStart();

        assertThatThrownBy(() -> renewals.addBound(request, FeatureLevel.RELEASE_0_4))
                .isInstanceOf(OverloadedException.class);
        witness.mergeBounds(RenewalBounds.newBuilder()
                .putBoundsByShard(0, createBound(5, 20))
                .build());
        nowNanos += NodeRenewals.START_DELAY.toNanos();

        assertThat(renewals.addBound(request, FeatureLevel.RELEASE_0_4).getWitnessedRenewal())
                .isEqualTo(createBound(7, 20));
        assertThat(renewals.addBound(request, FeatureLevel.RELEASE_0_3)).isEqualTo(request);
    }

    private static RenewalBound createBound(long skippedCount, long minValue) {
        return RenewalBound.newBuilder()
                .setSkippedCount(skippedCount)
                .setMinValue(minValue)
                .build();
    }
}
