package org.mailrewind.shard.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ConfirmSeenRequest;
import org.mailrewind.client.proto.ExpungeMessages;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.QuotaReservation;
import org.mailrewind.client.proto.StoreFlags;
import org.mailrewind.client.proto.StoredFlags;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ConfirmSeen;
import org.mailrewind.model.proto.Copy;
import org.mailrewind.model.proto.Expunge;
import org.mailrewind.model.proto.Fetch;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.Move;
import org.mailrewind.model.proto.Purge;
import org.mailrewind.model.proto.SetFlags;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.machine.Selector.KeywordLimit;
import org.mailrewind.shard.machine.Selector.Page;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.store.Folder;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.QuotaReservations;
import org.mailrewind.store.Selected;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidIndex;
import org.mailrewind.store.UidRedirect;

/** The writes that name existing messages. A page that names none logs no verb: it has no effect on any timeline. */
final class MessageCommands {
    private static final int MAX_RESERVATION_COUNT = 100;

    /** Bounds the response to confirm_seen, and the time that it takes. */
    private static final int MAX_UNSEEN_RANGE_COUNT = 65_536;

    private static final FlagSet NOTICE_FLAGS = Flags.parse(List.of(Flags.UNDO_NOTICE_KEYWORD));

    private final VerbLog log;
    private final MailboxWriter mailbox;
    private final long truncationUid;

    MessageCommands(VerbLog log, long truncationUid) {
        this.log = log;
        this.mailbox = log.mailbox();
        this.truncationUid = truncationUid;
    }

    MailboxResponse fetch(FetchMessages request) {
        Page page = Selector.selectPresent(
                mailbox, request.getFolderId(), UidSet.fromProto(request.getUids()), KeywordLimit.NONE);
        List<Selected> unshown = page.messages().stream()
                .filter(selected -> selected.message().shown().getNumber() < request.getShowValue())
                .toList();
        if (!unshown.isEmpty()) {
            log.apply(Verb.newBuilder().setFetch(Fetch.newBuilder().setLevel(request.getShow())), unshown);
        }
        return startResponse(page).build();
    }

    MailboxResponse storeFlags(StoreFlags request) {
        Page page =
                Selector.select(log, request.getSelection(), truncationUid, KeywordLimit.of(log, request.getFlags()));
        boolean guardsDeletion = log.isAtLevel3()
                && request.getOperation() != FlagOperation.FLAG_OPERATION_REMOVE
                && Flags.hasAny(request.getFlags(), Flags.DELETED);
        UidSet copiedUids = UidSet.fromProto(request.getSelection().getCopiedUids());
        List<Selected> named = new ArrayList<>();
        UidSet.Builder modified = new UidSet.Builder();
        for (Selected selected : page.messages()) {
            if (log.operationId() != 0
                    && !mailbox.hasRetainedAppend(selected.message().emailId())) {
                // An import confirms only the messages that another one can have stored, or that can be uploads of
                // those.
                continue;
            }
            // A cutover has changed the message behind a retired UID, whose MODSEQ belongs to another folder.
            if (request.hasUnchangedSince()
                    && Long.compareUnsigned(getModseq(selected), request.getUnchangedSince()) > 0) {
                modified.add(selected.getUid());
            } else {
                checkKeywordCount(selected.message().flags(), request);
                named.add(
                        guardsDeletion && !permitsDeletion(selected, copiedUids)
                                ? selected.withSkippedDeletion()
                                : selected);
            }
        }
        UidSet modifiedUids = modified.build().union(findModifiedDuplicates(request, page));
        StoredFlags.Builder result = StoredFlags.newBuilder();
        if (!modifiedUids.isEmpty()) {
            result.setModified(modifiedUids.toProto());
        }
        if (!named.isEmpty()) {
            boolean split = request.getSelection().getResumed() || page.resumeUid() != 0 || result.hasModified();
            SetFlags.Builder setFlags = SetFlags.newBuilder()
                    .setOperation(request.getOperation())
                    .setFlags(request.getFlags())
                    .setSplit(split);
            applySetFlags(
                    request,
                    setFlags,
                    guardsDeletion && log.isLegacy() ? log.createLegacyRules().guardDeletedFlag(named) : named);
        }
        for (Selected selected : named) {
            StoredMessage message = findAfterVerb(selected);
            UidRedirect redirect = selected.redirect();
            if (message != null && redirect == null) {
                result.addMessages(Responses.toInfo(message)
                        .setPreviousModseq(selected.message().modseq()));
                if (guardsDeletion && !Flags.hasAny(selected.message().flags(), Flags.DELETED)) {
                    mailbox.recordLocalDeletion(message);
                }
            } else if (message != null
                    && redirect != null
                    && guardsDeletion
                    && !selected.skipsDeletion()
                    && Flags.hasAny(message.flags(), Flags.DELETED)) {
                mailbox.markRedirectDeleted(request.getSelection().getFolderId(), redirect);
            }
        }
        return finishPage(page, request.getSelection().getFolderId())
                .setStoredFlags(result)
                .build();
    }

    /** Returns the duplicates of {@code page} that fail {@code unchanged_since}. */
    private UidSet findModifiedDuplicates(StoreFlags request, Page page) {
        if (!request.hasUnchangedSince() || !log.isAtLevel3()) {
            return UidSet.EMPTY;
        }
        UidSet.Builder uids = new UidSet.Builder();
        for (Selected duplicate : page.duplicates()) {
            boolean isInFolder =
                    duplicate.message().folderId() == request.getSelection().getFolderId();
            long modseq = isInFolder ? duplicate.message().modseq() : getModseq(duplicate);
            if (Long.compareUnsigned(modseq, request.getUnchangedSince()) > 0) {
                uids.add(duplicate.getUid());
            }
        }
        return uids.build();
    }

    /**
     * A client may delete a retired UID because it believes that it has copied or downloaded the message, when that
     * command did not reach it. So forwarding adds \Deleted only to complete a move.
     */
    private boolean permitsDeletion(Selected selected, UidSet copiedUids) {
        UidRedirect redirect = selected.redirect();
        StoredMessage message = selected.message();
        if (redirect == null
                || (mailbox.getMessages().isMarkedDeleted(redirect) && Flags.hasAny(message.flags(), Flags.DELETED))) {
            return true;
        }
        boolean isCopied = copiedUids.contains(redirect.uid()) || log.hasForwardedCopy(message);
        return isCopied && mailbox.getEmails().get(message.emailId()).usage().messageCount() > 1;
    }

    /** A write that keeps $UndoNotice logs a separate verb for the messages that have it, which lists the keyword. */
    private void applySetFlags(StoreFlags request, SetFlags.Builder setFlags, List<Selected> named) {
        List<Selected> remaining = named;
        if (log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            setFlags.setBodyFetched(request.getBodyFetched() && named.size() == 1 && !setFlags.getSplit());
            if (request.getKeepNoticeKeyword() && named.stream().anyMatch(Selected::isNotice)) {
                setFlags.setSplit(setFlags.getSplit() || named.size() > 1);
                SetFlags.Builder withKeyword = setFlags.clone().setFlags(Flags.add(request.getFlags(), NOTICE_FLAGS));
                log.apply(
                        Verb.newBuilder().setSetFlags(withKeyword),
                        named.stream().filter(Selected::isNotice).toList());
                remaining = named.stream()
                        .filter(selected -> !selected.isNotice() && findAfterVerb(selected) != null)
                        .toList();
            }
        }
        if (!remaining.isEmpty()) {
            log.apply(Verb.newBuilder().setSetFlags(setFlags), remaining);
        }
    }

    /** Reads the folder's bitmap, and the rows of at most one page of excluded messages. */
    MailboxResponse confirmSeen(ConfirmSeenRequest request) {
        Folder folder = mailbox.getFolders().find(request.getFolderId());
        if (folder == null || folder.getUnseenCount() == folder.getMessageCount()) {
            return MailboxResponse.getDefaultInstance();
        }
        Page excluded = Selector.selectPresent(
                mailbox, folder.getId(), UidSet.fromProto(request.getExcludedUids()), KeywordLimit.of(log));
        UidSet.Builder unseenUids = new UidSet.Builder();
        int[] rangeCount = {0};
        mailbox.getFolders().visitUids(folder, UidIndex.UNSEEN, 1, (first, last) -> {
            unseenUids.addRange(first, last);
            return ++rangeCount[0] <= MAX_UNSEEN_RANGE_COUNT;
        });
        if (excluded.resumeUid() != 0 || rangeCount[0] > MAX_UNSEEN_RANGE_COUNT) {
            return MailboxResponse.getDefaultInstance();
        }
        ConfirmSeen.Builder confirmSeen = ConfirmSeen.newBuilder().setFolder(folder.getName());
        for (Selected selected : excluded.messages()) {
            if (Flags.hasAny(selected.message().flags(), Flags.SEEN)) {
                confirmSeen.addExcludedMessageIds(selected.message().id().value());
            }
        }
        log.apply(Verb.newBuilder().setConfirmSeen(confirmSeen));
        return MailboxResponse.newBuilder()
                .setUnseenUids(unseenUids.build().toProto())
                .build();
    }

    private static long getModseq(Selected selected) {
        return selected.redirect() != null
                ? selected.redirect().modseq()
                : selected.message().modseq();
    }

    private static void checkKeywordCount(FlagSet current, StoreFlags request) {
        if (current.getKeywordsCount() + request.getFlags().getKeywordsCount() > Flags.MAX_KEYWORD_COUNT) {
            int count = Flags.apply(current, request.getOperation(), request.getFlags())
                    .getKeywordsCount();
            Refusals.checkLimit(
                    count, Math.max(Flags.MAX_KEYWORD_COUNT, current.getKeywordsCount()), "keywords of a message");
        }
    }

    MailboxResponse copy(TransferMessages request) {
        Folder destination = Refusals.requireDestination(mailbox, request.getDestination(), request.getDestinationId());
        Page page = requireComplete(Selector.selectCopySources(log, request.getSelection(), truncationUid));
        return copy(request, page, destination);
    }

    MailboxResponse copy(TransferMessages request, Page page, Folder destination) {
        Refusals.checkFamilySizes(mailbox, page.messages());
        Placed.Builder placed = Placed.newBuilder().setUidValidity((int) destination.getUidValidity());
        // A later page has no reservation if the mailbox had no quota when its COPY began.
        if (mailbox.getQuotaBytes() != 0
                && (request.hasReservation() || !request.getSelection().getResumed())) {
            chargeQuota(request, page);
        }
        if (!page.messages().isEmpty()) {
            Verb.Builder verb = Verb.newBuilder().setCopy(Copy.newBuilder().setDestination(destination.getName()));
            long position = log.apply(verb, page.messages()).getPosition();
            List<Selected> deletedCopies = new ArrayList<>();
            for (int ordinal = 0; ordinal < page.messages().size(); ordinal++) {
                Selected source = page.messages().get(ordinal);
                StoredMessage copy = getMessage(MessageId.of(position, ordinal));
                placed.addSourceUids((int) source.getUid()).addUids((int) copy.uid());
                if (page.replacementIds().contains(source.message().id())
                        && Flags.hasAny(copy.flags(), Flags.DELETED)) {
                    deletedCopies.add(new Selected(copy, null, destination.getName()));
                }
            }
            clearDeletedFlag(deletedCopies);
        }
        return finishTransfer(page, request.getSelection().getFolderId(), destination, placed);
    }

    /** The client relies on these copies, and did not name the replacements from which they inherited \Deleted. */
    private void clearDeletedFlag(List<Selected> copies) {
        if (!copies.isEmpty()) {
            SetFlags.Builder setFlags = SetFlags.newBuilder()
                    .setOperation(FlagOperation.FLAG_OPERATION_REMOVE)
                    .setFlags(Flags.of(Flags.DELETED))
                    .setSplit(true);
            log.apply(Verb.newBuilder().setSetFlags(setFlags), copies);
        }
    }

    private Page requireComplete(Page page) {
        if (log.isAtLevel3()) {
            page.checkComplete();
        }
        return page;
    }

    private MailboxResponse finishTransfer(Page page, long sourceId, Folder destination, Placed.Builder placed) {
        MailboxResponse.Builder response = finishPage(page, sourceId);
        boolean continues = page.resumeUid() != 0 || response.hasRemainingSpannedUids();
        return response.setPlaced(placed)
                .setFolderId(log.isAtLevel3() && continues ? destination.getId() : 0)
                .build();
    }

    /** A COPY must not stop halfway (RFC 9051 6.4.7), so its first page reserves the quota for the later ones. */
    private void chargeQuota(TransferMessages request, Page page) {
        long pageBytes = page.getSizeBytes();
        QuotaReservations reservations = new QuotaReservations(log.shard(), mailbox.getId());
        QuotaReservation reservation = request.getReservation();
        long ownBytes = reservations.getBytes(reservation.getId());
        long requiredBytes =
                Math.max(pageBytes, request.getSelection().getResumed() ? ownBytes : reservation.getTotalBytes());
        if (requiredBytes > ownBytes) {
            Refusals.checkQuota(mailbox, requiredBytes, reservations.getTotalBytes() - ownBytes);
        }
        reservations.setBytes(reservation.getId(), requiredBytes - pageBytes);
        Refusals.checkLimit(reservations.getCount(), MAX_RESERVATION_COUNT, "large COPY commands that run at once");
    }

    MailboxResponse move(TransferMessages request) {
        Folder destination = Refusals.requireDestination(mailbox, request.getDestination(), request.getDestinationId());
        Page page = Selector.select(log, request.getSelection(), truncationUid, KeywordLimit.of(log));
        return move(requireComplete(page), request.getSelection().getFolderId(), destination);
    }

    MailboxResponse move(Page page, long sourceId, Folder destination) {
        Placed.Builder placed = Placed.newBuilder().setUidValidity((int) destination.getUidValidity());
        if (!page.messages().isEmpty()) {
            log.apply(
                    Verb.newBuilder().setMove(Move.newBuilder().setDestination(destination.getName())),
                    log.isLegacy()
                            ? log.createLegacyRules().guardMove(page.messages(), destination.getName())
                            : page.messages());
        }
        for (Selected selected : page.messages()) {
            StoredMessage moved = findAfterVerb(selected);
            if (moved != null && moved.folderId() == destination.getId()) {
                placed.addSourceUids((int) selected.getUid()).addUids((int) moved.uid());
            }
        }
        return finishTransfer(page, sourceId, destination, placed);
    }

    MailboxResponse expunge(ExpungeMessages request) {
        Page page = Selector.selectDeleted(
                log, request.getSelection(), Integer.toUnsignedLong(request.getFirstUid()), truncationUid);
        log.applyRemoval(Verb.newBuilder().setExpunge(Expunge.getDefaultInstance()), page.messages());
        return startResponse(page).build();
    }

    /** Returns the number of removed messages. */
    int purge(PurgeMessages command) {
        Page page = Selector.selectPresent(
                mailbox, command.getFolderId(), UidSet.fromProto(command.getUids()), KeywordLimit.NONE);
        return log.applyRemoval(Verb.newBuilder().setPurge(Purge.getDefaultInstance()), page.messages());
    }

    /** Returns null for a follow-up notice that the verb both named and, by skipping another message, replaced. */
    private @Nullable StoredMessage findAfterVerb(Selected selected) {
        return mailbox.findMessage(selected.message().id());
    }

    private StoredMessage getMessage(MessageId id) {
        return Objects.requireNonNull(mailbox.findMessage(id));
    }

    /** Reports the messages that the page's write did not reach. It may replace a follow-up notice, so it comes last. */
    MailboxResponse.Builder finishPage(Page page, long folderId) {
        if (!log.isAtLevel3()) {
            return startResponse(page);
        }
        MailboxResponse.Builder response = startResponse(page).setUnlistedRangeRejected(page.rejectsResumedRange());
        if (page.spannedUids().isEmpty()) {
            return response;
        }
        // A later page may name the UIDs from `truncationUid` on.
        long endUid = truncationUid == 0 ? UidSet.MAX_UID + 1 : truncationUid;
        Page spanned =
                Selector.selectForwarded(log, folderId, page.spannedUids().between(1, endUid - 1));
        Set<MessageId> namedIds = page.messages().stream()
                .map(selected -> selected.message().id())
                .collect(Collectors.toSet());
        FollowUps.reportUnforwarded(
                log.shard(),
                mailbox,
                spanned.messages().stream()
                        .filter(selected ->
                                !namedIds.contains(selected.message().id()))
                        .filter(selected -> selected.message().folderId() != folderId
                                || !page.commandUids()
                                        .contains(selected.message().uid()))
                        .toList());
        UidSet remainingUids = page.spannedUids().startingAt(spanned.resumeUid() == 0 ? endUid : spanned.resumeUid());
        return remainingUids.isEmpty() ? response : response.setRemainingSpannedUids(remainingUids.toProto());
    }

    private static MailboxResponse.Builder startResponse(Page page) {
        return MailboxResponse.newBuilder().setResumeUid((int) page.resumeUid());
    }
}
