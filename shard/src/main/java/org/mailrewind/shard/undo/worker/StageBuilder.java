package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.DiffUpdate;
import org.mailrewind.replay.Diffs;
import org.mailrewind.replay.PagedNotice;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.proto.NoticePage;
import org.mailrewind.shard.proto.StageCutover;
import org.mailrewind.store.StoredMailbox;

/** Turns a large diff and its later updates into the commands of one stage. One thread uses it at a time. */
public final class StageBuilder {
    /** Staging this many records occupies the apply thread for about 2 ms. */
    private static final int PART_RECORD_COUNT = 128;

    private static final int PART_SIZE_BYTES = 24 * 1024;

    private enum DiscardMark {
        DISCARDED,
        UNDISCARDED
    }

    private final long undo;
    private final MailboxReplayer replayer;
    private final long stageId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final PagedNotice notice;
    private final ChangeTally tally = new ChangeTally();
    private final Long2ObjectMap<ChangeRecord> changes = new Long2ObjectOpenHashMap<>();
    private final LongSet touchedMessageIds = new LongOpenHashSet();
    private final Deque<StageCutover.Builder> unsentParts = new ArrayDeque<>();
    private final Deque<Integer> unsentPages = new ArrayDeque<>();
    private MailboxDiff rest = MailboxDiff.getDefaultInstance();
    private Long2ObjectMap<DiscardMark> discardMarks = new Long2ObjectOpenHashMap<>();
    private int sentPageCount;
    private int lastPartRecordCount;
    private int lastPartSizeBytes;
    private boolean layoutChanged;

    /** Queues the whole diff of a replayer that has caught up with {@code mailbox}. */
    public StageBuilder(long undo, long timeMs, MailboxReplayer replayer, StoredMailbox mailbox) {
        this.undo = undo;
        this.replayer = replayer;
        notice = new PagedNotice(undo, replayer.getAddress(), timeMs, EmailUploader.CHUNK_SIZE_BYTES);
        MailboxDiff diff = replayer.computeBaseDiff(mailbox);
        queueUpdate(new DiffUpdate(diff, List.of()), mailbox);
        diff.getHiddenChangesList()
                .forEach(change ->
                        getPart(change.getSerializedSize()).getPartBuilder().addHiddenChanges(change));
        // An empty diff still needs a stage to publish.
        getPart(0);
    }

    /** Must see every record that the replayer accepts after the constructor. */
    public void observe(HistoryRecord record) {
        layoutChanged |= record.getLayoutEventsCount() > 0;
        record.getImagesList().forEach(images -> touchedMessageIds.add(images.getMessageId()));
    }

    /** Queues what the observed records have changed. Returns false if only a new stage can express that. */
    public boolean update(StoredMailbox mailbox) {
        if (layoutChanged) {
            return false;
        }
        queueUpdate(replayer.computeUpdate(mailbox), mailbox);
        // A message can get a new UID or shown level and keep its change record. Its staged rows are stale then too.
        for (long messageId : touchedMessageIds.toLongArray()) {
            ChangeRecord change = changes.get(messageId);
            if (change != null) {
                queueChange(change);
            }
        }
        touchedMessageIds.clear();
        return true;
    }

    public int getUnsentCommandCount() {
        return unsentParts.size() + unsentPages.size();
    }

    /** Removes and returns up to {@code maxCount} commands that may apply in any order: one part, and pages. */
    public List<StageCutover> takeCommands(StoredMailbox mailbox, int maxCount) {
        List<StageCutover> commands = new ArrayList<>();
        if (!unsentParts.isEmpty()) {
            StageCutover.Builder command = unsentParts.removeFirst();
            commands.add(command.build());
        }
        while (commands.size() < maxCount && !unsentPages.isEmpty()) {
            commands.add(createPageCommand(unsentPages.removeFirst(), mailbox));
        }
        return commands;
    }

    private StageCutover createPageCommand(int index, StoredMailbox mailbox) {
        ByteString data = index < notice.getPageCount()
                ? notice.renderPage(index, replayer.getSubjects(mailbox))
                : ByteString.EMPTY;
        return createCommand()
                .setNoticePage(NoticePage.newBuilder().setIndex(index).setData(data))
                .build();
    }

    /** Returns the cutover that publishes the stage, once every command has applied. */
    public MailboxCutover buildCutover() {
        MailboxCutover.Builder cutover = MailboxCutover.newBuilder()
                .setMailbox(replayer.getId().value())
                .setVersion(replayer.getVersion())
                .setStageId(stageId)
                .setDiff(rest)
                .setTotals(replayer.getTotals(tally, rest.getFoldersCount()));
        if (!changes.isEmpty() || Diffs.needsNotice(rest)) {
            cutover.getNoticeBuilder()
                    .setContent(EmailContent.newBuilder().setUploadId(stageId).setSizeBytes(notice.getSizeBytes()));
        }
        return cutover.build();
    }

    private void queueUpdate(DiffUpdate update, StoredMailbox mailbox) {
        MailboxDiff diff = update.diff();
        rest = diff.toBuilder()
                .clearChanges()
                .clearHiddenChanges()
                .clearDiscardedEmails()
                .clearUndiscardedEmails()
                .build();
        for (long messageId : update.withdrawnMessageIds()) {
            tally.remove(changes.remove(messageId));
            getPart(Long.BYTES).addWithdrawnMessageIds(messageId);
        }
        for (ChangeRecord change : diff.getChangesList()) {
            ChangeRecord previous = changes.put(change.getMessageId(), change);
            if (previous != null) {
                tally.remove(previous);
            }
            tally.add(change);
            touchedMessageIds.remove(change.getMessageId());
            queueChange(change);
        }
        queueDiscardMarks(diff);

        notice.apply(update, replayer.getSubjects(mailbox));
        Arrays.stream(notice.takeDirtyPages()).forEach(unsentPages::add);
        IntStream.range(notice.getPageCount(), sentPageCount).forEach(unsentPages::add);
        sentPageCount = notice.getPageCount();
    }

    /** A diff always lists all of its marks, so this queues the difference from the previous one. */
    private void queueDiscardMarks(MailboxDiff diff) {
        Long2ObjectMap<DiscardMark> staged = discardMarks;
        discardMarks = new Long2ObjectOpenHashMap<>(staged.size());
        for (long emailId : diff.getDiscardedEmailsList()) {
            discardMarks.put(emailId, DiscardMark.DISCARDED);
            if (!staged.remove(emailId, DiscardMark.DISCARDED)) {
                getPart(Long.BYTES).getPartBuilder().addDiscardedEmails(emailId);
            }
        }
        for (long emailId : diff.getUndiscardedEmailsList()) {
            discardMarks.put(emailId, DiscardMark.UNDISCARDED);
            if (!staged.remove(emailId, DiscardMark.UNDISCARDED)) {
                getPart(Long.BYTES).getPartBuilder().addUndiscardedEmails(emailId);
            }
        }
        for (long emailId : staged.keySet().toLongArray()) {
            if (!discardMarks.containsKey(emailId)) {
                getPart(Long.BYTES).addWithdrawnEmailIds(emailId);
            }
        }
    }

    private void queueChange(ChangeRecord change) {
        getPart(change.getSerializedSize()).getPartBuilder().addChanges(change);
    }

    /** Returns a queued command with room for one more record. */
    private StageCutover.Builder getPart(int recordSizeBytes) {
        if (unsentParts.isEmpty() || lastPartRecordCount >= PART_RECORD_COUNT || lastPartSizeBytes >= PART_SIZE_BYTES) {
            unsentParts.add(createCommand().setPart(MailboxDiff.newBuilder().setDeleted(rest.getDeleted())));
            lastPartRecordCount = 0;
            lastPartSizeBytes = 0;
        }
        lastPartRecordCount++;
        lastPartSizeBytes += recordSizeBytes;
        return unsentParts.getLast();
    }

    private StageCutover.Builder createCommand() {
        return StageCutover.newBuilder()
                .setUndo(undo)
                .setMailbox(replayer.getId().value())
                .setStageId(stageId);
    }
}
