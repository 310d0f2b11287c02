package org.mailrewind.replay.family;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.RuleContext.Event;
import org.mailrewind.replay.ReplayPlan;

/** Remembers what a message's change record needs beyond its two states. */
public final class ChangeReasons {
    private static final int ENTRY_SIZE_BYTES = 20;

    private final boolean hasFilter;
    private Long2ObjectMap<ChangeReason> ruleReasons = Long2ObjectMaps.emptyMap();
    private LongSet idsWithCancelledVerb = LongSets.EMPTY_SET;

    /** The seen messages that the live mailbox has lost. */
    private LongSet seenRemovedIds = LongSets.EMPTY_SET;

    /** The position after which rules count as reasons. */
    private long startPosition;

    ChangeReasons(ReplayPlan plan) {
        hasFilter = plan.getOpenRepair().refiltersDeliveries();
        startPosition = plan.getReasonStartPosition();
    }

    public ChangeReason chooseReason(MessageId id, ChangeKind kind) {
        ChangeReason ruleReason = ruleReasons.get(id.value());
        if (ruleReason != null && kind != ChangeKind.CHANGE_KIND_REMOVED) {
            return ruleReason;
        }
        return hasFilter && !idsWithCancelledVerb.contains(id.value())
                ? ChangeReason.CHANGE_REASON_FILTER
                : ChangeReason.CHANGE_REASON_VERB_CANCELLED;
    }

    /** Returns whether a client verb has named or created the message, whose live state is {@code live}. */
    public boolean isSeen(MessageId id, @Nullable Message live) {
        return (live != null && live.isClientObserved()) || seenRemovedIds.contains(id.value());
    }

    void recordEvent(MessageId id, Event event, long position) {
        ChangeReason reason = switch (event) {
            case REINSTATED -> ChangeReason.CHANGE_REASON_KEPT_SEEN;
            case RETURNED, DELETION_IGNORED -> ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN;
            case MOVED_BY_FOLDER_DELETION -> ChangeReason.CHANGE_REASON_FOLDER_DELETED;
            case MOVED_BY_FLAGGING -> null;
        };
        if (reason != null && position > startPosition) {
            ruleReasons = makeMutable(ruleReasons);
            ruleReasons.put(id.value(), reason);
        }
    }

    /** Announces, while planning, that the open repair cancels the verb at {@code position}. */
    void recordCancellation(long position) {
        startPosition = Math.min(startPosition, position - 1);
    }

    void recordImages(MessageImages images, Verb verb, boolean isCancelledByOpenRepair) {
        if (isCancelledByOpenRepair) {
            idsWithCancelledVerb = makeMutable(idsWithCancelledVerb);
            idsWithCancelledVerb.add(images.getMessageId());
        }
        if (!images.hasAfter()
                && !images.getUnchanged()
                && (images.getBefore().getClientObserved() || Verbs.isClientVerb(verb))) {
            seenRemovedIds = makeMutable(seenRemovedIds);
            seenRemovedIds.add(images.getMessageId());
        }
    }

    void forgetMessage(MessageId id) {
        if (!ruleReasons.isEmpty()) {
            ruleReasons.remove(id.value());
        }
        if (!idsWithCancelledVerb.isEmpty()) {
            idsWithCancelledVerb.remove(id.value());
        }
        if (!seenRemovedIds.isEmpty()) {
            seenRemovedIds.remove(id.value());
        }
    }

    long estimateSizeBytes() {
        return ENTRY_SIZE_BYTES * ((long) ruleReasons.size() + idsWithCancelledVerb.size() + seenRemovedIds.size());
    }
}
