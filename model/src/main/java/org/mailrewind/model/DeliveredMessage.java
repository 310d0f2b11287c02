package org.mailrewind.model;

import org.mailrewind.model.proto.ShownLevel;

/**
 * What the history tells about the stored row of a message that is still where its delivery filed it, and that no
 * cutover has changed. With these values a cutover needs no read of that row.
 */
public record DeliveredMessage(long uid, ShownLevel shown, int sizeBytes, int headerSizeBytes, long internalDateMs) {
    /** Returns this message after a Fetch of {@code level}, which never lowers {@link #shown}. */
    public DeliveredMessage withShown(ShownLevel level) {
        return level.getNumber() > shown.getNumber()
                ? new DeliveredMessage(uid, level, sizeBytes, headerSizeBytes, internalDateMs)
                : this;
    }
}
