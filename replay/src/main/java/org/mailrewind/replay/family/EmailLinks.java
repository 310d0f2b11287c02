package org.mailrewind.replay.family;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.replay.LazyCollections;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.ReplaySource.ContentKey;

/**
 * Finds the emails of a family. An Append's source and a guard's family id link emails, and so do equal bytes. No digest is
 * stored, so an email's bytes are read only if another candidate has the same {@link ContentKey}.
 */
final class EmailLinks {
    private static final int ENTRY_SIZE_BYTES = 24;
    private static final int OBJECT_ENTRY_SIZE_BYTES = 96;

    private final long startPosition;
    private Long2ObjectMap<LongSet> linksByEmail = Long2ObjectMaps.emptyMap();
    private LongSet appendedIds = LongSets.EMPTY_SET;
    private IntSet appendedBodySizes = IntSets.EMPTY_SET;

    // The candidates that have not been looked up yet.
    private LongList unreadAppendedIds = LongLists.EMPTY_LIST;
    private final LongList unreadRemovedIds = new LongArrayList(0);
    private LongSet unreadFamilyIds = LongSets.EMPTY_SET;

    private LongSet indexedIds = LongSets.EMPTY_SET;
    private LongSet listedHashes = LongSets.EMPTY_SET;
    private IntSet listedAnonymousSizes = IntSets.EMPTY_SET;
    private Long2LongMap firstIdsByHash = Long2LongMaps.EMPTY_MAP;
    private LongSet sourceCheckedIds = LongSets.EMPTY_SET;
    private Map<ContentKey, Long> firstIdsByKey = Map.of();
    private Map<ByteString, Long> firstIdsByDigest = Map.of();
    private Long2LongMap contentIdsByEmail = Long2LongMaps.EMPTY_MAP;
    private boolean hasNewCandidates;
    private boolean isAllocated;

    /** @param startPosition the position after which the records are observed */
    EmailLinks(long startPosition) {
        this.startPosition = startPosition;
    }

    /** Must precede any change other than to {@link #unreadRemovedIds}. See {@link LazyCollections} for the reason. */
    private void allocateCollections() {
        if (isAllocated) {
            return;
        }
        isAllocated = true;
        linksByEmail = new Long2ObjectOpenHashMap<>(0);
        appendedIds = new LongOpenHashSet(0);
        appendedBodySizes = new IntOpenHashSet(0);
        unreadAppendedIds = new LongArrayList(0);
        unreadFamilyIds = new LongOpenHashSet(0);
        indexedIds = new LongOpenHashSet(0);
        listedHashes = new LongOpenHashSet(0);
        listedAnonymousSizes = new IntOpenHashSet(0);
        firstIdsByHash = new Long2LongOpenHashMap(0);
        sourceCheckedIds = new LongOpenHashSet(0);
        firstIdsByKey = new HashMap<>(0);
        firstIdsByDigest = new HashMap<>(0);
        contentIdsByEmail = new Long2LongOpenHashMap(0);
    }

    void observeRecord(RecordOutline outline) {
        switch (outline.getAction()) {
            case APPEND -> {
                allocateCollections();
                appendedIds.add(outline.getPosition());
                unreadAppendedIds.add(outline.getPosition());
                hasNewCandidates = true;
                addLink(outline.getPosition(), findOriginalEmailId(outline));
            }
            case EXPUNGE, PURGE, DELETE_FOLDER -> outline.visitEmailIds(unreadRemovedIds::add);
            case CUTOVER ->
                outline.parseImages().stream()
                        .filter(images -> !images.hasAfter())
                        .forEach(images -> unreadRemovedIds.add(images.getEmailId()));
            default -> {}
        }
        if (outline.getAction() == Verb.ActionCase.CUTOVER || outline.hasFamilyId()) {
            for (MessageImages images : outline.parseImages()) {
                addGuardLink(images.getEmailId(), images.getBefore().getGuard().getFamilyId());
                addGuardLink(images.getEmailId(), images.getAfter().getGuard().getFamilyId());
            }
        }
    }

    /** A cutover that restores the email removes it again beside an equal upload (rule 11), and no record then names it. */
    void addDiscardedEmail(long emailId) {
        unreadRemovedIds.add(emailId);
    }

    /** Returns the email whose family an Append joined live, or zero. */
    static long findOriginalEmailId(RecordOutline append) {
        Verb verb = append.parseRecord().getVerb();
        long messageId = FamilyVerb.hasSource(verb)
                ? verb.getMessages(0).getMessageId()
                : verb.getAppend().getEqualMessageId();
        return append.parseImages().stream()
                .filter(images -> images.getMessageId() == messageId)
                .mapToLong(MessageImages::getEmailId)
                .findAny()
                .orElse(0);
    }

    void addGuardLink(long emailId, long familyId) {
        if (familyId != 0) {
            allocateCollections();
            unreadFamilyIds.add(familyId);
            addLink(emailId, familyId);
        }
    }

    /** Returns whether a family may have gained an email since the last call. */
    boolean takeNewCandidates() {
        boolean result = hasNewCandidates;
        hasNewCandidates = false;
        return result;
    }

    /** Returns false if the email, which the observed history delivers, is certainly alone in its family. */
    boolean mayHaveRelatives(long emailId, DeliveredMessage delivered, ReplaySource source) {
        allocateCollections();
        indexAppendedEmails(source);
        return linksByEmail.containsKey(emailId)
                || appendedBodySizes.contains(delivered.sizeBytes() - delivered.headerSizeBytes());
    }

    /** Adds the links of the email's family. A later call for another email can add to that family. */
    void lookUpFamily(long emailId, ReplaySource source) {
        allocateCollections();
        followLinks(emailId, memberId -> lookUpRelatives(memberId, source));
    }

    /** Returns the emails of a family that has been looked up, with {@code emailId} first. */
    LongList listLinkedEmails(long emailId) {
        return followLinks(emailId, _ -> {});
    }

    private LongList followLinks(long emailId, LongConsumer visitor) {
        LongList emailIds = LongArrayList.of(emailId);
        LongSet visitedIds = new LongOpenHashSet(emailIds);
        for (int index = 0; index < emailIds.size(); index++) {
            visitor.accept(emailIds.getLong(index));
            for (long linkedId : linksByEmail.getOrDefault(emailIds.getLong(index), LongSets.EMPTY_SET)) {
                if (visitedIds.add(linkedId)) {
                    emailIds.add(linkedId);
                }
            }
        }
        return emailIds;
    }

    /** Makes {@link #getContentId} valid for the email. */
    void indexEmail(long emailId, ReplaySource source) {
        allocateCollections();
        ContentKey key = indexedIds.add(emailId) ? source.findContentKey(new EmailId(emailId)) : null;
        if (key == null) {
            return;
        }
        if (appendedIds.contains(emailId)) {
            appendedBodySizes.add(key.bodySizeBytes());
            // An earlier catch-up has listed only the emails of its time.
            listedHashes.remove(key.messageIdHash());
            if (key.messageIdHash() == 0) {
                listedAnonymousSizes.remove(key.bodySizeBytes());
            }
        }
        long otherId = key.messageIdHash() == 0 || emailId > startPosition
                ? 0
                : firstIdsByHash.putIfAbsent(key.messageIdHash(), emailId);
        if (otherId != 0) {
            linkEarlierSources(otherId, source);
            linkEarlierSources(emailId, source);
        }
        Long firstId = firstIdsByKey.putIfAbsent(key, emailId);
        if (firstId != null) {
            assignContentId(firstId, source);
            assignContentId(emailId, source);
        }
    }

    /** Adds the links of the Appends before the observed records, so that a family does not depend on where those start. */
    private void linkEarlierSources(long emailId, ReplaySource source) {
        long id = emailId;
        while (sourceCheckedIds.add(id)) {
            EmailId sourceId = source.findSourceId(new EmailId(id));
            if (sourceId != null) {
                addLink(id, sourceId.value());
                id = sourceId.value();
            }
        }
    }

    /** Implements {@link RuleContext#getContentId}. */
    long getContentId(long emailId) {
        return contentIdsByEmail.getOrDefault(emailId, emailId);
    }

    long estimateSizeBytes() {
        return ENTRY_SIZE_BYTES
                        * ((long) appendedIds.size()
                                + unreadFamilyIds.size()
                                + indexedIds.size()
                                + listedHashes.size()
                                + firstIdsByHash.size()
                                + sourceCheckedIds.size())
                + (long) Long.BYTES * unreadRemovedIds.size()
                + OBJECT_ENTRY_SIZE_BYTES
                        * ((long) linksByEmail.size() + firstIdsByKey.size() + contentIdsByEmail.size());
    }

    /** Only an appended email joins a family, so a delivery in the observed history can equal only the observed Appends. */
    private void lookUpRelatives(long emailId, ReplaySource source) {
        if (unreadFamilyIds.remove(emailId)) {
            source.listGuardedMessages(emailId)
                    .forEach(message -> addLink(emailId, message.emailId().value()));
        }
        if (appendedIds.isEmpty() && !mayBeAppended(emailId)) {
            return;
        }
        indexAppendedEmails(source);
        indexEmail(emailId, source);
        if (mayBeAppended(emailId)) {
            unreadRemovedIds.forEach(removedId -> indexEmail(removedId, source));
            unreadRemovedIds.clear();
            ContentKey key = source.findContentKey(new EmailId(emailId));
            if (key != null && key.messageIdHash() != 0 && listedHashes.add(key.messageIdHash())) {
                source.listLiveEmails(key.messageIdHash()).forEach(id -> indexEmail(id.value(), source));
            } else if (key != null && key.messageIdHash() == 0 && listedAnonymousSizes.add(key.bodySizeBytes())) {
                source.listAnonymousEmails(key.bodySizeBytes()).forEach(id -> indexEmail(id.value(), source));
            }
        }
    }

    private void indexAppendedEmails(ReplaySource source) {
        unreadAppendedIds.forEach(emailId -> indexEmail(emailId, source));
        unreadAppendedIds.clear();
    }

    private void assignContentId(long emailId, ReplaySource source) {
        if (!contentIdsByEmail.containsKey(emailId)) {
            long contentId =
                    firstIdsByDigest.computeIfAbsent(source.computeContentDigest(new EmailId(emailId)), _ -> emailId);
            contentIdsByEmail.put(emailId, contentId);
            if (mayBeAppended(Math.max(emailId, contentId))) {
                addLink(emailId, contentId);
            }
        }
    }

    private boolean mayBeAppended(long emailId) {
        return emailId <= startPosition || appendedIds.contains(emailId);
    }

    private void addLink(long emailId, long otherId) {
        if (otherId != 0 && otherId != emailId) {
            hasNewCandidates |= linksByEmail
                    .computeIfAbsent(emailId, _ -> new LongOpenHashSet(1))
                    .add(otherId);
            linksByEmail.computeIfAbsent(otherId, _ -> new LongOpenHashSet(1)).add(emailId);
        }
    }
}
