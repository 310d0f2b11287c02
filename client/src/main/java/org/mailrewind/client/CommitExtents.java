package org.mailrewind.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.client.proto.StageStart;
import org.mailrewind.client.proto.UndoDirective;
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

    public static boolean contains(StageStart start, String address) {
        return !start.hasStage() || contains(start.getStage(), address);
    }

    /** Returns one start with the given time for each stage of {@code extent}, or for the whole scope. */
    public static List<StageStart> createStarts(CommitExtent extent, long startedMs, long recoveryEpoch) {
        StageStart start = StageStart.newBuilder()
                .setStartedMs(startedMs)
                .setRecoveryEpoch(recoveryEpoch)
                .build();
        return isPartial(extent)
                ? extent.getStagesList().stream()
                        .map(stage -> start.toBuilder().setStage(stage).build())
                        .toList()
                : List.of(start);
    }

    /** Returns the start of each stage that the commit {@code directive} includes. */
    public static List<StageStart> listStarts(UndoDirective directive) {
        return mergeStarts(
                directive.getStageStartsList(),
                createStarts(
                        directive.getExtent(), directive.getCommitStartedMs(), directive.getCommitRecoveryEpoch()));
    }

    /** Returns {@code first}, followed by those of {@code second} whose stage it lacks. */
    public static List<StageStart> mergeStarts(List<StageStart> first, List<StageStart> second) {
        Map<CommitStage, StageStart> startsByStage = new LinkedHashMap<>();
        Stream.concat(first.stream(), second.stream())
                .forEach(start -> startsByStage.putIfAbsent(start.getStage(), start));
        return List.copyOf(startsByStage.values());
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
