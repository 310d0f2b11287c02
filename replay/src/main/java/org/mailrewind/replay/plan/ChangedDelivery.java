package org.mailrewind.replay.plan;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.NoChangeReason;

/**
 * A delivery whose recorded verdict the open repair changes, or cannot evaluate.
 *
 * @param oldFolder the first folder that it filed the email into, or empty for discard
 * @param newFolder the same in the new plan
 * @param failure why the repair could not evaluate the delivery, or null
 */
public record ChangedDelivery(
        String oldFolder, String newFolder, @Nullable NoChangeReason failure) {}
