package org.mailrewind.shard.machine;

import static org.mailrewind.client.MailboxClient.PAGE_MESSAGE_COUNT;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UidRanges;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.shard.machine.legacy.ReplacementFinder;
import org.mailrewind.store.Folder;
import org.mailrewind.store.Selected;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidIndex;
import org.mailrewind.store.UidRedirect;

/** Resolves the UIDs of one request, retired ones included, to one page of messages. */
public final class Selector {

    /** Bounds the search for a gap in an unlisted range. A longer range without a gap so far is a compressed list. */
    private static final int MAX_CHECKED_REDIRECT_COUNT = 4 * PAGE_MESSAGE_COUNT;

    /**
     * @param duplicates the UIDs whose messages the command selects through another UID
     * @param replacementIds the messages that are selected instead of one that a cutover removed
     * @param commandUids the UIDs that the command lists, in this page or another
     * @param spannedUids the selection's {@code spanned_uids} that it does not name
     * @param resumeUid the first UID that the page does not cover, or zero
     * @param lacksMessage whether a UID names a message that a cutover removed or, with {@code require_all}, no message
     * @param rejectsResumedRange whether {@code resumeUid} lies in an unlisted range that is no compressed list
     */
    record Page(
            List<Selected> messages,
            List<Selected> duplicates,
            Set<MessageId> replacementIds,
            UidSet commandUids,
            UidSet spannedUids,
            long resumeUid,
            boolean lacksMessage,
            boolean rejectsResumedRange) {
        /** A client relies on the copy of each message that it names, and may delete the email's others next. */
        void checkComplete() {
            if (lacksMessage) {
                throw new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_EMAIL, "a message no longer exists");
            }
        }

        long getSizeBytes() {
            return messages.stream()
                    .mapToLong(selected -> selected.message().sizeBytes())
                    .sum();
        }
    }

    /**
     * Ends a page early if its messages have many keywords, which a write holds in rows, history and its response.
     *
     * @param addedBytes what the write may add to each message
     */
    record KeywordLimit(long maxPageBytes, int addedBytes) {
        static final KeywordLimit NONE = new KeywordLimit(Long.MAX_VALUE, 0);
        private static final int MAX_PAGE_BYTES = 1 << 20;

        static KeywordLimit of(VerbLog log) {
            return of(log, Flags.NONE);
        }

        static KeywordLimit of(VerbLog log, FlagSet addedFlags) {
            return log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)
                    ? new KeywordLimit(MAX_PAGE_BYTES, addedFlags.getSerializedSize())
                    : NONE;
        }
    }

    private final KeywordLimit keywordLimit;
    private final StoredMailbox mailbox;
    private final long folderId;
    private final @Nullable Folder folder;
    /** A null value is a retired UID that selects nothing, and counts against the page so that the work is bounded. */
    private final NavigableMap<Long, @Nullable Selected> candidates = new TreeMap<>();

    /** Whether the UID of a message that a cutover removed selects another message of its email. */
    private boolean replacesRemovedMessage;

    private UidSet commandUids = UidSet.EMPTY;
    private UidSet requiredUids = UidSet.EMPTY;
    private UidSet spannedUids = UidSet.EMPTY;
    private UidSet rejectedRanges = UidSet.EMPTY;

    /** The UIDs that take precedence over a retired UID of the same message, even from a later page. */
    private UidSet preferredUids = UidSet.EMPTY;

    /** The named UIDs whose messages a cutover has, or may have, removed, in ascending order. */
    private final List<UidRedirect> removedRedirects = new ArrayList<>();

    private final Set<MessageId> replacementIds = new HashSet<>();

    private long keywordBytes;

    /** The first UID that the keyword limit leaves for the next page. */
    private long keywordLimitUid = Long.MAX_VALUE;

    private Selector(StoredMailbox mailbox, long folderId, KeywordLimit keywordLimit) {
        this.keywordLimit = keywordLimit;
        this.mailbox = mailbox;
        this.folderId = folderId;
        this.folder = mailbox.getFolders().find(folderId);
    }

    /** Answers {@code measure_messages}. */
    public static void measurePage(StoredMailbox mailbox, Selection selection, MailboxResponse.Builder response) {
        Page page = new Selector(mailbox, selection.getFolderId(), new KeywordLimit(KeywordLimit.MAX_PAGE_BYTES, 0))
                .selectPage(selection, 0);
        page.checkComplete();
        response.setSizeBytes(page.getSizeBytes()).setResumeUid((int) page.resumeUid());
    }

    /** Selects messages by their own UIDs only. */
    static Page selectPresent(StoredMailbox mailbox, long folderId, UidSet uids, KeywordLimit limit) {
        Selector selector = new Selector(mailbox, folderId, limit);
        selector.addPresent(uids);
        return selector.createPage(0);
    }

    static Page select(VerbLog log, Selection selection, long truncationUid, KeywordLimit limit) {
        return new Selector(log.mailbox(), selection.getFolderId(), limit).selectPage(selection, truncationUid);
    }

    /** A COPY that has begun cannot be refused, so its later pages copy the email of a removed message from another one. */
    static Page selectCopySources(VerbLog log, Selection selection, long truncationUid) {
        Selector selector = new Selector(log.mailbox(), selection.getFolderId(), KeywordLimit.of(log));
        selector.replacesRemovedMessage = log.isAtLevel3() && selection.getResumed();
        return selector.selectPage(selection, truncationUid);
    }

    private Page selectPage(Selection selection, long truncationUid) {
        UidSet uids = getNamedUids(selection);
        addPresent(uids);
        addForwarded(uids, (_, _) -> true);
        if (replacesRemovedMessage) {
            replaceRemovedMessages();
        }
        preferLiveUids(selection, UidSet.EMPTY);
        commandUids = preferredUids.union(UidSet.fromProto(selection.getCompletedUids()));
        requiredUids = selection.getRequireAll() ? uids : UidSet.EMPTY;
        spannedUids = UidSet.fromProto(selection.getSpannedUids()).subtract(uids);
        if (!selection.getResumed() || !selection.hasSpannedUids()) {
            checkFolderKnown();
        }
        return createPage(truncationUid);
    }

    /** Selects messages by their retired UIDs only. */
    static Page selectForwarded(VerbLog log, long folderId, UidSet uids) {
        Selector selector = new Selector(log.mailbox(), folderId, KeywordLimit.of(log));
        selector.addForwarded(uids, (_, _) -> true);
        return selector.createPage(0);
    }

    /**
     * Selects the messages with \Deleted among the selection and, if {@code firstUid} is nonzero, from it on. From level
     * 3 on, a retired UID does not select a message that got the flag in its new folder.
     */
    static Page selectDeleted(VerbLog log, Selection selection, long firstUid, long truncationUid) {
        Selector selector = new Selector(log.mailbox(), selection.getFolderId(), KeywordLimit.of(log));
        UidSet uids = selector.getNamedUids(selection);
        UidSet trailingUids = firstUid == 0 ? UidSet.EMPTY : UidSet.ALL.startingAt(firstUid);
        selector.addDeleted(uids.union(trailingUids));
        selector.preferLiveUids(selection, trailingUids);
        selector.addForwarded(
                uids,
                (redirect, message) -> Flags.hasAny(message.flags(), Flags.DELETED)
                        && (!log.isAtLevel3() || log.mailbox().getMessages().isMarkedDeleted(redirect)));
        selector.checkFolderKnown();
        boolean coversTruncatedUids = firstUid != 0 && firstUid <= truncationUid && !selector.mayHaveRedirects();
        return selector.createPage(coversTruncatedUids ? 0 : truncationUid);
    }

    private void preferLiveUids(Selection selection, UidSet trailingUids) {
        if (mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            preferredUids = UidSet.fromProto(selection.getUids())
                    .union(UidSet.fromProto(selection.getSupersedingUids()))
                    .union(trailingUids);
        }
    }

    private boolean isSupersededByLiveUid(Selected selected) {
        return selected.redirect() != null
                && !replacementIds.contains(selected.message().id())
                && selected.message().folderId() == folderId
                && preferredUids.contains(selected.message().uid());
    }

    /** A folder that a cutover removed still forwards its UIDs. */
    private boolean mayHaveRedirects() {
        return folder == null || folder.hasRedirects();
    }

    private void checkFolderKnown() {
        if (candidates.isEmpty()) {
            Refusals.requireFolder(folder);
        }
    }

    private UidSet getNamedUids(Selection selection) {
        UidSet uids = UidSet.fromProto(selection.getUids());
        if (!mayHaveRedirects()) {
            return uids;
        }
        // Read bound by bound: a UidSet would merge adjacent ranges, which the rule judges separately.
        UidRanges ranges = selection.getUnlistedRanges();
        UidSet.Builder compressedLists = new UidSet.Builder();
        for (int i = 0; i + 1 < ranges.getBoundsCount(); i += 2) {
            long first = Integer.toUnsignedLong(ranges.getBounds(i));
            long last = Integer.toUnsignedLong(ranges.getBounds(i + 1));
            if (isCompressedList(first, last, selection.getListedModseq())) {
                compressedLists.addRange(first, last);
            }
        }
        rejectedRanges = UidSet.fromProto(ranges).subtract(compressedLists.build());
        return uids.union(compressedLists.build());
    }

    /** Returns whether every UID is present, or was forwarded after the session had listed the folder. */
    private boolean isCompressedList(long first, long last, long listedModseq) {
        if (folder != null && last >= folder.getUidNext()) {
            return false;
        }
        List<UidRedirect> redirects = new ArrayList<>();
        boolean complete = mailbox.getMessages()
                .visitRedirects(
                        folderId,
                        first,
                        last,
                        redirect -> redirects.add(redirect) && redirects.size() < MAX_CHECKED_REDIRECT_COUNT);
        if (redirects.isEmpty()) {
            return false;
        }
        long checkedLast = complete ? last : redirects.getLast().uid();
        return redirects.size() + countPresent(first, checkedLast) == checkedLast - first + 1
                && redirects.stream()
                        .allMatch(redirect -> redirect.modseq() > listedModseq && follow(redirect) != null);
    }

    private long countPresent(long first, long last) {
        long[] count = {0};
        if (folder != null) {
            mailbox.getFolders().visitUids(folder, UidIndex.PRESENT, first, (rangeFirst, rangeLast) -> {
                count[0] += Math.max(0, Math.min(last, rangeLast) - rangeFirst + 1);
                return rangeLast < last;
            });
        }
        return count[0];
    }

    private void addPresent(UidSet uids) {
        if (folder == null) {
            return;
        }
        String name = folder.getName();
        for (int i = 0;
                i < uids.getRangeCount()
                        && candidates.size() <= PAGE_MESSAGE_COUNT
                        && uids.getFirst(i) < keywordLimitUid;
                i++) {
            mailbox.getMessages().visit(folderId, uids.getFirst(i), uids.getLast(i), message -> {
                candidates.put(message.uid(), new Selected(message, null, name));
                return countKeywords(message.uid(), message) && candidates.size() <= PAGE_MESSAGE_COUNT;
            });
        }
    }

    private void addDeleted(UidSet uids) {
        if (folder == null || folder.getDeletedCount() == 0 || uids.isEmpty()) {
            return;
        }
        long lastUid = uids.getLast(uids.getRangeCount() - 1);
        UidSet.Builder deleted = new UidSet.Builder();
        int[] remainingCount = {Math.min(folder.getDeletedCount(), PAGE_MESSAGE_COUNT + 1)};
        mailbox.getFolders().visitUids(folder, UidIndex.DELETED, uids.getFirst(0), (first, last) -> {
            for (long uid = first; uid <= last && remainingCount[0] > 0; uid++) {
                if (uids.contains(uid)) {
                    deleted.add(uid);
                    remainingCount[0]--;
                }
            }
            return remainingCount[0] > 0 && last < lastUid;
        });
        addPresent(deleted.build());
    }

    private void addForwarded(UidSet uids, BiPredicate<UidRedirect, StoredMessage> isSelected) {
        if (!mayHaveRedirects()) {
            return;
        }
        int maxCount = candidates.size() + PAGE_MESSAGE_COUNT + 1;
        BooleanSupplier hasCapacity = () -> candidates.size() < maxCount;
        for (int i = 0;
                i < uids.getRangeCount() && hasCapacity.getAsBoolean() && uids.getFirst(i) < keywordLimitUid;
                i++) {
            if (uids.getFirst(i) == uids.getLast(i) && candidates.containsKey(uids.getFirst(i))) {
                continue;
            }
            mailbox.getMessages().visitRedirects(folderId, uids.getFirst(i), uids.getLast(i), redirect -> {
                StoredMessage message = follow(redirect);
                if (message == null && mayBeRemovedByCutover(redirect)) {
                    removedRedirects.add(redirect);
                }
                String observedFolder = folder != null ? folder.getName() : redirect.folder();
                candidates.put(
                        redirect.uid(),
                        message != null && isSelected.test(redirect, message)
                                ? new Selected(message, redirect, observedFolder)
                                : null);
                return (message == null || countKeywords(redirect.uid(), message)) && hasCapacity.getAsBoolean();
            });
        }
    }

    /** Lets each of {@code removedRedirects} select another message of its email, or nothing if the email has none. */
    private void replaceRemovedMessages() {
        Map<MessageId, StoredMessage> replacements = new ReplacementFinder(mailbox)
                .findReplacements(
                        removedRedirects.stream().map(UidRedirect::messageId).toList());
        for (UidRedirect redirect : removedRedirects) {
            StoredMessage replacement = replacements.get(redirect.messageId());
            if (replacement != null) {
                String observedFolder =
                        mailbox.getFolders().get(replacement.folderId()).getName();
                candidates.put(redirect.uid(), new Selected(replacement, redirect, observedFolder));
                replacementIds.add(replacement.id());
                countKeywords(redirect.uid(), replacement);
            }
        }
        removedRedirects.clear();
    }

    /** Nothing records whether a later cutover or a verb removed a message that an earlier cutover had moved. */
    private boolean mayBeRemovedByCutover(UidRedirect redirect) {
        return redirect.state() == UidRedirect.State.REMOVED
                || (redirect.cutover() < mailbox.getLastCutover()
                        && mailbox.getMessages().find(redirect.messageId()) == null);
    }

    /** Returns false if the page must end after {@code uid}. */
    private boolean countKeywords(long uid, StoredMessage message) {
        keywordBytes += (long) message.flags().getSerializedSize() + keywordLimit.addedBytes();
        if (keywordBytes <= keywordLimit.maxPageBytes()) {
            return true;
        }
        keywordLimitUid = Math.min(keywordLimitUid, uid + 1);
        return false;
    }

    private @Nullable StoredMessage follow(UidRedirect redirect) {
        StoredMessage message = mailbox.getMessages().find(redirect.messageId());
        return message != null && redirect.leadsTo(message) ? message : null;
    }

    /** Returns the ids of those of {@code messages} that a retired UID from {@code resumeUid} on selects again. */
    private Set<MessageId> findIdsForwardedInLaterPages(List<Selected> messages, long resumeUid) {
        if (resumeUid > UidSet.MAX_UID || !mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return Set.of();
        }
        Set<MessageId> unresolvedIds = new HashSet<>();
        for (Selected selected : messages) {
            // A second retired UID in this folder takes two more cutovers: one into the folder and one out of it.
            if (selected.redirect() != null
                    && selected.redirect().cutover() + 2 <= mailbox.getLastCutover()
                    && !replacementIds.contains(selected.message().id())) {
                unresolvedIds.add(selected.message().id());
            }
        }
        Set<MessageId> foundIds = new HashSet<>();
        UidSet laterUids = commandUids.startingAt(resumeUid);
        for (int i = 0; i < laterUids.getRangeCount() && !unresolvedIds.isEmpty(); i++) {
            mailbox.getMessages().visitRedirects(folderId, laterUids.getFirst(i), laterUids.getLast(i), redirect -> {
                if (redirect.state() != UidRedirect.State.REMOVED && unresolvedIds.remove(redirect.messageId())) {
                    foundIds.add(redirect.messageId());
                }
                return !unresolvedIds.isEmpty();
            });
        }
        return foundIds;
    }

    private Page createPage(long truncationUid) {
        long endUid = truncationUid == 0 ? keywordLimitUid : Math.min(truncationUid, keywordLimitUid);
        List<Selected> messages = new ArrayList<>();
        List<Selected> duplicates = new ArrayList<>();
        Set<MessageId> ids = new HashSet<>();
        int count = 0;
        int foundCount = 0;
        for (Map.Entry<Long, @Nullable Selected> candidate : candidates.entrySet()) {
            if (candidate.getKey() >= endUid) {
                break;
            }
            if (count++ == PAGE_MESSAGE_COUNT) {
                endUid = candidate.getKey();
                break;
            }
            Selected selected = candidate.getValue();
            if (selected != null) {
                foundCount++;
                if (!isSupersededByLiveUid(selected)
                        && ids.add(selected.message().id())) {
                    messages.add(selected);
                } else {
                    duplicates.add(selected);
                }
            }
        }
        Set<MessageId> deferredIds = findIdsForwardedInLaterPages(messages, endUid);
        if (!deferredIds.isEmpty()) {
            Predicate<Selected> isDeferred =
                    selected -> deferredIds.contains(selected.message().id());
            messages.stream().filter(isDeferred).forEach(duplicates::add);
            messages.removeIf(isDeferred);
        }
        return new Page(
                messages,
                duplicates,
                replacementIds,
                commandUids,
                spannedUids,
                endUid == Long.MAX_VALUE ? 0 : endUid,
                (!removedRedirects.isEmpty() && removedRedirects.getFirst().uid() < endUid)
                        || foundCount < requiredUids.between(1, endUid - 1).size(),
                rejectedRanges.contains(endUid));
    }
}
