package org.mailrewind.store.cutover;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.StoredEmail.Usage;
import org.mailrewind.store.StoredMailbox;

/** What a cutover does to the usage of emails. Any number of its pages can have messages of one email. */
final class CutoverEmails {
    private static final class UsageDelta implements UnaryOperator<Usage> {
        int addedCount;
        int removedCount;
        long messageIdXor;

        @Nullable
        Boolean discarded;

        long releasePosition;

        /** The email's share of {@link CutoverEmails#addedRetainedBytes}. */
        int addedRetainedBytes;

        @Override
        public Usage apply(Usage usage) {
            return new Usage(
                    usage.messageCount() + addedCount - removedCount,
                    usage.messageIdXor() ^ messageIdXor,
                    removedCount > 0 ? releasePosition : usage.releasePosition(),
                    discarded != null ? discarded : usage.discarded());
        }
    }

    private final Long2ObjectMap<UsageDelta> deltas = new Long2ObjectOpenHashMap<>(0);
    private final LongLinkedOpenHashSet dirtyIds = new LongLinkedOpenHashSet(0);
    private MailboxDiff discardMarks = MailboxDiff.getDefaultInstance();
    private long addedRetainedBytes;

    /** Counts a message that the cutover creates or removes. A {@code sign} of -1 takes that back. */
    void countMessage(long emailId, long messageId, boolean isCreated, int sign) {
        UsageDelta delta = modifyDelta(emailId);
        delta.addedCount += isCreated ? sign : 0;
        delta.removedCount += isCreated ? 0 : sign;
        delta.messageIdXor ^= messageId;
    }

    /** Replaces all discard marks with those of {@code diff}. */
    void setDiscardMarks(MailboxDiff diff) {
        if (diff.getDiscardedEmailsList().equals(discardMarks.getDiscardedEmailsList())
                && diff.getUndiscardedEmailsList().equals(discardMarks.getUndiscardedEmailsList())) {
            return;
        }
        LongSet unmarkedIds = new LongOpenHashSet(discardMarks.getDiscardedEmailsList());
        unmarkedIds.addAll(discardMarks.getUndiscardedEmailsList());
        addDiscardMarks(diff.getDiscardedEmailsList(), true, unmarkedIds);
        addDiscardMarks(diff.getUndiscardedEmailsList(), false, unmarkedIds);
        for (long emailId : unmarkedIds.toLongArray()) {
            modifyDelta(emailId).discarded = null;
        }
        discardMarks = diff;
    }

    /** Notes that a live write may have changed the email's row. */
    void invalidateEmail(long emailId) {
        if (deltas.containsKey(emailId)) {
            dirtyIds.add(emailId);
        }
    }

    boolean hasDirtyEmail() {
        return !dirtyIds.isEmpty();
    }

    /** Writes the rows of one dirty email to {@code draft}. */
    void writeDirtyEmail(StoredMailbox draft, PartQueue queue) {
        EmailId emailId = new EmailId(dirtyIds.removeFirstLong());
        UsageDelta delta = deltas.get(emailId.value());
        boolean wasWritten = delta.releasePosition != 0;
        if (wasWritten) {
            queue.withdrawRow(draft.emails.getIndexKey(emailId, draft.emails.get(emailId)));
        }
        // The undo's pin keeps the horizon from stopping between this position and that of the Cutover.
        delta.releasePosition = draft.reader.getPosition() + 1;
        addedRetainedBytes -= delta.addedRetainedBytes;
        delta.addedRetainedBytes = Math.toIntExact(draft.emails.updateUsage(emailId, delta));
        addedRetainedBytes += delta.addedRetainedBytes;
    }

    long getAddedRetainedBytes() {
        return addedRetainedBytes;
    }

    private void addDiscardMarks(List<Long> emailIds, Boolean discarded, LongSet unmarkedIds) {
        for (long emailId : emailIds) {
            if (!unmarkedIds.remove(emailId) || !discarded.equals(deltas.get(emailId).discarded)) {
                modifyDelta(emailId).discarded = discarded;
            }
        }
    }

    private UsageDelta modifyDelta(long emailId) {
        dirtyIds.add(emailId);
        return deltas.computeIfAbsent(emailId, _ -> new UsageDelta());
    }
}
