package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;

/**
 * The part of a live mailbox that a comparison of timelines needs: the messages of every email that some records or a
 * diff name, and the newest other messages of each folder. Those others stay together on every timeline, so one of them
 * carries the count of the omitted ones.
 */
public final class SampledMailbox implements LiveMailboxView {
    private final LiveMailboxView live;
    private final LongSet namedEmailIds = new LongOpenHashSet();
    private final Map<String, List<Message>> messagesByFolder = new HashMap<>();
    private final Map<MessageId, Integer> omittedCounts = new HashMap<>();

    /** Scans {@code live} once, and keeps {@code sampleSize} (at least 1) unnamed messages per folder. */
    public SampledMailbox(LiveMailboxView live, List<HistoryRecord> records, MailboxDiff diff, int sampleSize) {
        this.live = live;
        records.forEach(record -> LiveImages.list(record).forEach(images -> namedEmailIds.add(images.getEmailId())));
        diff.getChangesList().forEach(change -> namedEmailIds.add(change.getEmailId()));
        diff.getHiddenChangesList().forEach(change -> namedEmailIds.add(change.getEmailId()));
        live.getFolderNames().forEach(folder -> messagesByFolder.put(folder, sampleFolder(folder, sampleSize)));
    }

    private List<Message> sampleFolder(String folder, int sampleSize) {
        List<Message> kept = new ArrayList<>();
        PriorityQueue<Message> newest = new PriorityQueue<>(Comparator.comparing(Message::emailId));
        int[] omittedCount = {0};
        live.forEachMessage(folder, message -> {
            (namedEmailIds.contains(message.emailId().value()) ? kept : newest).add(message);
            if (newest.size() > sampleSize) {
                newest.remove();
                omittedCount[0]++;
            }
        });
        if (omittedCount[0] > 0) {
            omittedCounts.put(newest.element().id(), omittedCount[0]);
        }
        kept.addAll(newest);
        return kept;
    }

    /** Returns the full size of a folder that holds {@code messages} on a timeline derived from this sample. */
    public int countMessages(List<Message> messages) {
        return messages.stream()
                .mapToInt(message -> 1 + omittedCounts.getOrDefault(message.id(), 0))
                .sum();
    }

    @Override
    public Collection<String> getFolderNames() {
        return live.getFolderNames();
    }

    @Override
    public Collection<String> getSubscriptions() {
        return live.getSubscriptions();
    }

    @Override
    public boolean isDeleted() {
        return live.isDeleted();
    }

    @Override
    public void forEachMessage(String folder, Consumer<Message> visitor) {
        Objects.requireNonNull(messagesByFolder.get(folder)).forEach(visitor);
    }
}
