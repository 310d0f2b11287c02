package org.mailrewind.bench.session;

import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.mailrewind.client.proto.RequestId;

/**
 * Allocates request ids that outlive the shard client's own retries, so that a write whose outcome was unknown can be
 * repeated and still applies once. One sequence serves all shards. Thread-safe.
 */
final class RequestIds {
    private final long clientId = new SecureRandom().nextLong();
    private final SequencedSet<Long> pendingSequences = new LinkedHashSet<>();
    private long lastSequence;

    synchronized RequestId allocateId() {
        pendingSequences.add(++lastSequence);
        return RequestId.newBuilder()
                .setClient(clientId)
                .setSequence(lastSequence)
                .setCompletedBelow(pendingSequences.getFirst())
                .build();
    }

    synchronized void releaseId(RequestId id) {
        pendingSequences.remove(id.getSequence());
    }
}
