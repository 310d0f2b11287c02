package org.mailrewind.coordinator.driver;

import java.time.Instant;
import java.util.BitSet;
import java.util.Optional;
import org.mailrewind.client.proto.UndoProgress;

/** Tells the operator that a lossy recovery has ended the ranges of a commit. */
final class ShortenedRanges {
    private ShortenedRanges() {}

    static Optional<String> describe(UndoProgress[] progressByShard) {
        BitSet shards = new BitSet();
        for (int shard = 0; shard < progressByShard.length; shard++) {
            shards.set(shard, progressByShard[shard].getRangeEndMs() != 0);
        }
        return shards.stream()
                .mapToObj(shard -> Instant.ofEpochMilli(progressByShard[shard].getRangeEndMs()))
                .min(Instant::compareTo)
                .map(end -> "shards " + shards + " were recovered or restored at " + end
                        + ", so the part of the commit that was requested earlier leaves out later deliveries and writes;"
                        + " repair those with a new undo");
    }
}
