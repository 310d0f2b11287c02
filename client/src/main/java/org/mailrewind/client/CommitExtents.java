package org.mailrewind.client;

import java.util.stream.Stream;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;

/** The predicate of a staged commit. It depends only on an address, so no mailbox needs a row for it. */
public final class CommitExtents {
    public static final int MAX_PERCENT = 100;

    private CommitExtents() {}

    /** Returns whether {@code extent} leaves out a part of the undo's scope. */
    public static boolean isPartial(CommitExtent extent) {
        return extent.getStagesCount() > 0;
    }

    public static boolean contains(CommitExtent extent, String address) {
        return !isPartial(extent) || extent.getStagesList().stream().anyMatch(stage -> contains(stage, address));
    }

    /** The low digits of an id are independent of its shard, and a higher percentage includes a lower one. */
    private static boolean contains(CommitStage stage, String address) {
        return UndoScopes.contains(stage.getScope(), address)
                && Long.remainderUnsigned(MailboxId.of(new Address(address)).value(), MAX_PERCENT) < stage.getPercent();
    }

    /** Returns the union of both extents, which is open only if both are. It equals {@code first} if that needs no change. */
    public static CommitExtent merge(CommitExtent first, CommitExtent second) {
        if (!isPartial(first) || !isPartial(second)) {
            return CommitExtent.getDefaultInstance();
        }
        return CommitExtent.newBuilder()
                .addAllStages(Stream.concat(first.getStagesList().stream(), second.getStagesList().stream())
                        .distinct()
                        .toList())
                .setKeepsOpen(first.getKeepsOpen() && second.getKeepsOpen())
                .build();
    }
}
