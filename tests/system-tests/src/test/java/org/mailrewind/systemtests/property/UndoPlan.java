package org.mailrewind.systemtests.property;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;

/** An operator's arguments for one undo. */
record UndoPlan(
        KnownPoint rewindPoint,
        UndoScope scope,
        @Nullable Filter filter,
        @Nullable KnownPoint since,
        @Nullable KnownPoint until,
        Set<Long> cancelledOperations,
        Set<String> cancelledClients,
        List<Repair> revertedRepairs) {

    /** A point, and the position of the last verb before it. */
    record KnownPoint(Point point, long position) {}

    static UndoPlan ofFilter(KnownPoint rewindPoint, UndoScope scope, @Nullable Filter filter) {
        return new UndoPlan(rewindPoint, scope, filter, null, null, Set.of(), Set.of(), List.of());
    }

    boolean isInScope(String address) {
        return scope.equals(UndoScope.getDefaultInstance())
                || scope.getAddressesList().contains(address)
                || scope.getDomainsList().stream().anyMatch(domain -> address.endsWith("@" + domain));
    }

    /** Returns the same repair from an earlier rewind point. Its operations must follow the present one. */
    UndoPlan withEarlierRewindPoint(KnownPoint earlierPoint) {
        KnownPoint rangeStart = since == null || since.position() < rewindPoint.position() ? rewindPoint : since;
        return new UndoPlan(
                earlierPoint, scope, filter, rangeStart, until, cancelledOperations, cancelledClients, revertedRepairs);
    }

    Repair toModel(long undo, long lastFilterVersion) {
        return new Repair(
                undo,
                rewindPoint.position(),
                since == null ? 0 : since.position(),
                until == null ? Long.MAX_VALUE : until.position(),
                filter,
                lastFilterVersion,
                cancelledOperations,
                cancelledClients,
                revertedRepairs);
    }

    UndoDirective.Builder toDirective(long undo) {
        UndoDirective.Builder directive = UndoDirective.newBuilder()
                .setUndo(undo)
                .setRewindPoint(rewindPoint.point())
                .setScope(scope);
        var repair = directive
                .getRepairBuilder()
                .addAllCancelledOperations(cancelledOperations)
                .addAllCancelledClients(cancelledClients)
                .addAllRevertedUndos(revertedRepairs.stream().map(Repair::undo).toList());
        if (filter != null) {
            repair.setFilterSource(filter.toSieve());
        }
        if (since != null) {
            repair.setSince(since.point());
        }
        if (until != null) {
            repair.setUntil(until.point());
        }
        return directive;
    }
}
