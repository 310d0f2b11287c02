package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.ReplayMarks;
import org.mailrewind.model.RuleListener;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.replay.Layout.RepairedFolder;

/**
 * The repaired timeline, stored as its difference from the live one.
 *
 * <p>An untracked message has the same state on both, up to its folder's counterpart. The images of a history record
 * supply that state for the duration of the record, so this is a complete {@link MailboxState} for the record's verb:
 * an id that is neither tracked nor in the images exists on neither timeline.
 */
final class Divergence implements MailboxState, RuleListener {
    private static final int MIN_COLLECTED_KEYWORD_BYTES = 64 * 1024;

    final Layout layout;
    final DiscardTracker discards = new DiscardTracker();
    final ChangedVerdicts changedVerdicts = new ChangedVerdicts();

    private final Long2ObjectMap<TrackedMessage> messages = new Long2ObjectOpenHashMap<>(4);
    private final List<TrackedMessage> touchedMessages = new ArrayList<>();
    private final Map<FlagSet, FlagSet> keywordSets = new HashMap<>(0);
    private long keywordBytes;
    private long collectedKeywordBytes;
    private List<String> deliveredFolders = List.of();
    private long lastUndo;
    private boolean countsReasons;
    private boolean isDeletingFolder;

    Divergence(Layout layout) {
        this.layout = layout;
    }

    @Nullable
    TrackedMessage findTracked(long messageId) {
        return messages.get(messageId);
    }

    Collection<TrackedMessage> getTrackedMessages() {
        return messages.values();
    }

    /** Prepares for a record's verb. */
    void beginRecord(HistoryRecord record, boolean countsReasons) {
        this.countsReasons = countsReasons;
        isDeletingFolder = record.getVerb().hasDeleteFolder();
        lastUndo = record.getLastUndo();
        touchedMessages.clear();
        collectKeywordSets();
    }

    /** Tracks a message for the current record, starting from its before-image if it is untracked. */
    TrackedMessage loadBeforeImage(MessageImages images) {
        TrackedMessage message = messages.get(images.getMessageId());
        if (message == null) {
            message = track(
                    images.getMessageId(),
                    new EmailId(images.getEmailId()),
                    images.hasBefore() ? images.getBefore() : null);
        }
        touchedMessages.add(message);
        return message;
    }

    /** Tracks an untracked message whose live state is {@code image}. */
    TrackedMessage track(long messageId, EmailId emailId, @Nullable MessageImage image) {
        TrackedMessage message = new TrackedMessage(messageId, emailId);
        if (image != null) {
            setLiveImage(message, image);
            RepairedFolder counterpart = Objects.requireNonNull(message.liveFolder).counterpart;
            if (counterpart == null) {
                throw new IllegalStateException("the history does not explain message " + new MessageId(messageId));
            }
            message.setRepairedFolder(counterpart);
            message.repairedFlags = message.liveFlags;
            message.repairedInteractionFlags = message.liveInteractionFlags;
        }
        messages.put(messageId, message);
        return message;
    }

    void setLiveImage(TrackedMessage message, MessageImage image) {
        message.liveFolder = layout.getLiveFolder(image.getFolder());
        message.liveFlags = internFlags(image.getFlags());
        message.liveInteractionFlags = image.getInteractionFlags();
        message.isClientObserved |= image.getClientObserved();
    }

    /** Messages with equal keywords share one set, which can take 64 KiB. */
    private FlagSet internFlags(FlagSet flags) {
        if (flags.getKeywordsCount() == 0) {
            return Flags.intern(flags);
        }
        return keywordSets.computeIfAbsent(flags, _ -> {
            keywordBytes += Flags.estimateKeywordBytes(flags);
            return flags;
        });
    }

    /** Forgets the sets that no message has any more, each time that the sets have doubled. */
    private void collectKeywordSets() {
        if (keywordBytes > 2 * collectedKeywordBytes + MIN_COLLECTED_KEYWORD_BYTES + messages.size()) {
            keywordSets.clear();
            keywordBytes = 0;
            for (TrackedMessage message : messages.values()) {
                message.liveFlags = internFlags(message.liveFlags);
                message.repairedFlags = internFlags(message.repairedFlags);
            }
            collectedKeywordBytes = keywordBytes;
        }
    }

    /** Returns an upper bound of the heap that the keywords of the tracked messages take. */
    long getKeywordBytes() {
        return keywordBytes;
    }

    /** Returns the current record's messages: those of its images first, in order. Some may occur twice. */
    List<TrackedMessage> getTouchedMessages() {
        return touchedMessages;
    }

    /** Stops tracking the current record's messages on which the timelines agree. */
    void endRecord(ReplayMarks marks) {
        for (TrackedMessage message : touchedMessages) {
            if (marks.isMarked(new MessageId(message.id))) {
                continue;
            }
            if (message.liveFolder == null && message.resolveRepairedFolder() == null) {
                // A repeat may create the id again. Whether that message is seen must not depend on what is tracked.
                message.isClientObserved = false;
            }
            if (message.isRedundant(lastUndo) && message.changedVerdict == null) {
                messages.remove(message.id);
            }
        }
    }

    @Override
    public @Nullable Message getMessage(MessageId id) {
        TrackedMessage message = messages.get(id.value());
        if (message == null) {
            return null;
        }
        RepairedFolder folder = message.resolveRepairedFolder();
        return folder == null
                ? null
                : new Message(
                        id,
                        message.emailId,
                        folder.name,
                        message.repairedFlags,
                        message.isClientObserved,
                        message.repairedInteractionFlags);
    }

    @Override
    public void putMessage(Message message) {
        TrackedMessage tracked = messages.get(message.id().value());
        if (tracked == null) {
            tracked = track(message.id().value(), message.emailId(), null);
        }
        tracked.setRepairedFolder(layout.getRepairedFolder(message.folder()));
        tracked.repairedFlags = internFlags(message.flags());
        tracked.repairedInteractionFlags = message.interactionFlags();
        touchedMessages.add(tracked);
    }

    @Override
    public void removeMessage(MessageId id) {
        TrackedMessage message = getTracked(id);
        message.setRepairedFolder(null);
        touchedMessages.add(message);
    }

    @Override
    public Collection<MessageId> listMessageIds(String folder) {
        throw new UnsupportedOperationException("replay merges folders without listing them");
    }

    @Override
    public boolean hasFolder(String name) {
        return layout.repairedFolders.containsKey(name);
    }

    @Override
    public void createFolder(String name) {
        layout.createRepairedFolder(name);
    }

    @Override
    public void renameFolder(String source, String destination) {
        layout.renameRepairedFolder(source, destination);
    }

    @Override
    public void removeFolder(String name) {
        throw new UnsupportedOperationException("a verb removes a folder only by merging it into another");
    }

    @Override
    public void mergeFolder(String source, String destination) {
        layout.mergeRepairedFolder(source, destination, isDeletingFolder && countsReasons);
    }

    @Override
    public boolean isSubscribed(String name) {
        throw new UnsupportedOperationException("no verb reads a subscription");
    }

    @Override
    public void setSubscribed(String name, boolean subscribed) {
        // The same verb gives the live timeline that state.
        layout.trackSubscription(name, subscribed);
        if (subscribed) {
            layout.repairedSubscriptions.add(name);
        } else {
            layout.repairedSubscriptions.remove(name);
        }
    }

    @Override
    public boolean isDiscarded(EmailId id) {
        return discards.isRepairedDiscarded(id.value());
    }

    @Override
    public void setDiscarded(EmailId id, boolean discarded) {
        discards.setRepairedDiscarded(id.value(), discarded);
    }

    @Override
    public boolean isDeleted() {
        return layout.repairedDeleted;
    }

    @Override
    public void setDeleted(boolean deleted) {
        layout.repairedDeleted = deleted;
    }

    @Override
    public long getLastUndo() {
        return lastUndo;
    }

    @Override
    public void setLastUndo(long undo) {
        lastUndo = undo;
    }

    /** Returns the folders of the last delivery that took effect on the repaired timeline. */
    List<String> getDeliveredFolders() {
        return deliveredFolders;
    }

    @Override
    public void onDelivered(List<String> folders) {
        deliveredFolders = folders;
    }

    @Override
    public void onReinstated(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_KEPT_SEEN);
        getTracked(id).noChangeReason = NoChangeReason.KEPT_SEEN;
    }

    @Override
    public void onReturnedByFlagging(MessageId id) {
        getTracked(id).noChangeReason = NoChangeReason.FLAGGED;
    }

    @Override
    public void onOpened(MessageId id) {
        ChangedVerdicts.recordOpening(getTracked(id));
    }

    @Override
    public void onProtected(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN);
    }

    @Override
    public void onRemovalRefused(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN);
    }

    private void setReason(MessageId id, ChangeReason reason) {
        if (countsReasons) {
            getTracked(id).ruleReason = reason;
        }
    }

    TrackedMessage getTracked(MessageId id) {
        TrackedMessage message = messages.get(id.value());
        if (message == null) {
            throw new IllegalStateException("a history record has no image of its message " + id);
        }
        return message;
    }
}
