package org.mailrewind.raft.disk;

import org.mailrewind.raft.proto.HeartbeatResponse;

/**
 * One sample of a node's free space.
 *
 * @param spareBytes the free space above half of the reserve, or {@link Long#MAX_VALUE} if it is unknown
 */
public record DiskState(DiskPressure pressure, long spareBytes) {
    public static final DiskState UNKNOWN = new DiskState(DiskPressure.NONE, Long.MAX_VALUE);

    static DiskState of(long spareBytes, boolean low, boolean critical) {
        if (spareBytes < 0) {
            return new DiskState(critical ? DiskPressure.CRITICAL : DiskPressure.EXHAUSTED, spareBytes);
        }
        return new DiskState(low ? DiskPressure.LOW : DiskPressure.NONE, spareBytes);
    }

    public static DiskState readFrom(HeartbeatResponse response) {
        return of(
                response.hasSpareBytes() ? response.getSpareBytes() : Long.MAX_VALUE,
                response.getDiskLow(),
                response.getDiskCritical());
    }

    public HeartbeatResponse.Builder writeTo(HeartbeatResponse.Builder response) {
        return response.setDiskLow(isLow())
                .setSpareBytes(spareBytes)
                .setDiskCritical(pressure == DiskPressure.CRITICAL);
    }

    public boolean isLow() {
        return pressure != DiskPressure.NONE;
    }
}
