package org.mailrewind.shard.query;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.shard.machine.Points;
import org.mailrewind.store.Folder;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.HistoryTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** Decides which messages arrived in a folder early enough for a purge. A message whose arrival is in doubt stays. */
final class PurgeBounds {
    private final ShardReader shard;
    private final long lastTimeMs;
    private final long lastPosition;

    PurgeBounds(ShardReader shard, PurgeRequest request) {
        this.shard = shard;
        long startPosition = Points.resolvePurgeStart(shard, request);
        // The time index ends at the horizon, so a purge that waited beyond it has resolved too late a position.
        boolean outlivedIndex = request.hasAcceptedMs() && request.getAcceptedMs() < shard.getHorizonMs();
        lastTimeMs = Math.min(request.getReceivedBeforeMs(), outlivedIndex ? request.getAcceptedMs() : Long.MAX_VALUE);
        lastPosition = lastTimeMs >= shard.getTimeMs()
                ? startPosition
                : Math.min(startPosition, shard.getPositionBefore(lastTimeMs + 1));
    }

    /** Returns the test of whether the purge removes a message of {@code folder}, and charges its cost to {@code scan}. */
    Predicate<StoredMessage> createPredicate(StoredMailbox mailbox, Folder folder, MailboxScan scan) {
        LongSet laterIds = new LongOpenHashSet();
        if (mailbox.getVersion() > lastPosition) {
            HistoryTable history = mailbox.getHistory();
            LongList cutoverPositions = new LongArrayList();
            boolean[] isWholeFolderLater = {false};
            history.visitLayoutEntries(
                    lastPosition,
                    entry -> {
                        scan.charge(1);
                        if (entry.getVerb().hasCutover()) {
                            cutoverPositions.add(entry.getPosition());
                        }
                    },
                    event -> isWholeFolderLater[0] |= bringsWholeFolder(event, folder));
            if (isWholeFolderLater[0]) {
                return _ -> false;
            }
            // The rows of a cutover are computed before the position at which they appear.
            cutoverPositions
                    .longStream()
                    .boxed()
                    .flatMap(position -> Stream.ofNullable(history.findOutline(position)))
                    .forEach(cutover -> addArrivedIds(history, cutover, laterIds, scan));
            addUntrackedArrivals(mailbox, laterIds, scan);
        }
        boolean untrackedArrivalsKnown = lastTimeMs
                >= Math.min(
                        shard.getHorizonMs(), shard.getLastUntrackedArrival().timeMs());
        return message -> !laterIds.contains(message.id().value())
                && (message.arrival().isKnown()
                        ? message.arrival().position() <= lastPosition
                                && message.arrival().timeMs() <= lastTimeMs
                        : untrackedArrivalsKnown);
    }

    /** Renaming a folder and restoring a mailbox change no message row. */
    private static boolean bringsWholeFolder(LayoutEvent event, Folder folder) {
        return event.getKind() == LayoutEventKind.LAYOUT_EVENT_KIND_MAILBOX_RESTORED
                || event.getNewName().equals(folder.getName());
    }

    /** The rows that release 0.1.0 wrote have no arrival, but the retained history shows the recent ones. */
    private void addUntrackedArrivals(StoredMailbox mailbox, LongSet ids, MailboxScan scan) {
        try (HistoryCursor history = mailbox.getHistory().openOutlines(lastPosition)) {
            while (history.hasNext()) {
                HistoryRecord record = history.next();
                if (record.getPosition() > shard.getLastUntrackedArrival().position()) {
                    return;
                }
                addArrivedIds(mailbox.getHistory(), record, ids, scan);
            }
        }
    }

    private static void addArrivedIds(HistoryTable history, HistoryRecord record, LongSet ids, MailboxScan scan) {
        for (MessageImages images : record.getImagesList()) {
            if (images.hasAfter()
                    && !images.getAfter().getFolder().equals(images.getBefore().getFolder())) {
                ids.add(images.getMessageId());
            }
        }
        history.visitChanges(record, change -> {
            scan.charge(1);
            if (change.hasAfter() && change.getKind() != ChangeKind.CHANGE_KIND_FLAGS) {
                ids.add(change.getMessageId());
            }
        });
        scan.charge(1L + record.getImagesCount());
    }
}
