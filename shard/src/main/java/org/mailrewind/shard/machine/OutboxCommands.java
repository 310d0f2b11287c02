package org.mailrewind.shard.machine;

import java.util.List;
import java.util.Objects;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.OutgoingActions;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.OutboxTable;

/** The transitions of an outbox entry, other than a cutover's. */
final class OutboxCommands {
    private final VerbLog log;
    private final OutboxTable outbox;

    OutboxCommands(VerbLog log) {
        this.log = log;
        outbox = new OutboxTable(log.mailbox());
    }

    /** Returns the run of the user's script in {@code command}, as its Deliver records it. */
    UserFilterRun completeRun(MailboxCommand command) {
        UserFilterRun run = command.getUserFilter();
        if ((run.getReadsMailbox() || run.getTrackedIdHashesCount() > 0)
                && FilterUsage.isAtLimit(log.mailbox(), FilterUsage.Kind.TRACKED_IDS)) {
            run = run.toBuilder()
                    .clearTrackedIdHashes()
                    .setIsTrackingDisabled(true)
                    .build();
        }
        return run.getActionsCount() == 0 || !isAtLevel5()
                ? run
                : run.toBuilder()
                        .clearActions()
                        .addAllActions(command.getOutgoingMailList().stream()
                                .map(OutgoingActions::addDigest)
                                .toList())
                        .build();
    }

    /** Queues the outgoing mail of {@code deliver}, which has just been logged. It can log further verbs. */
    void queueMail(EmailId emailId, Deliver deliver, List<OutgoingMail> mails) {
        long position = log.shard().getPosition();
        OutboxEntry refused = null;
        for (OutgoingMail mail : mails) {
            OutboxEntry.Builder entry = OutboxEntry.newBuilder()
                    .setEmailId(emailId.value())
                    .setMail(mail)
                    .setDeliveryPosition(position);
            if (isAtLevel5()) {
                OutgoingAction action = OutgoingActions.addDigest(mail);
                entry.getMailBuilder().setAction(action);
                entry.setFallback(OutgoingActions.computeFallback(
                        Deliveries.getResolvedSiteVerdict(deliver.getUserFilter()),
                        deliver.getVerdict(),
                        List.of(action)));
                OutboxEntry earlier = deliver.getRepeatOf() == 0 ? null : outbox.findEntry(emailId.value(), action);
                if (earlier != null
                        && earlier.getState() == OutboxState.OUTBOX_STATE_REFUSED
                        && OutgoingActions.replacesCopy(action)) {
                    refused = entry.build();
                }
            }
            outbox.queueMail(entry.build(), position);
        }
        // A sender's repeat sends no mail again, so it shares the result of the first attempt.
        if (refused != null) {
            keepEmail(refused);
        }
    }

    MailboxResponse applyUpdate(UpdateOutbox update) {
        OutboxEntry entry = outbox.findEntry(update.getEmailId(), update.getAction());
        boolean isClaim = update.getEvent() == OutboxEvent.OUTBOX_EVENT_CLAIM;
        if (entry == null || (isClaim && isAtLevel5() && !maySend(entry, update))) {
            return MailboxResponse.getDefaultInstance();
        }
        OutboxEntry updated = isClaim ? claimEntry(entry, update) : endAttempt(entry, update);
        if (!updated.equals(entry)) {
            outbox.putEntry(updated);
            // A cutover that was computed from the earlier entry must not apply.
            log.shard().putHead(log.mailbox().getId(), log.mailbox().head);
            if (isQueued(entry) && needsFallback(updated, update)) {
                keepEmail(entry.hasFallback() || !isAtLevel5() ? entry : deriveFallback(entry));
            }
        }
        return MailboxResponse.newBuilder()
                .setIsClaimed(isQueued(updated) && updated.getAttemptId() == update.getAttemptId())
                .build();
    }

    /** An attempt can have begun before a mailbox deletion, or with the text of an entry that was withdrawn and queued anew. */
    private boolean maySend(OutboxEntry entry, UpdateOutbox claim) {
        return entry.getAttemptId() == claim.getAttemptId()
                || (!log.mailbox().head.deleted
                        && !precedesLoss(entry)
                        && entry.getMail().getAction().equals(claim.getAction()));
    }

    private boolean needsFallback(OutboxEntry updated, UpdateOutbox update) {
        boolean isRefused = updated.getState() == OutboxState.OUTBOX_STATE_REFUSED;
        return isAtLevel5()
                ? (isRefused || update.getIsAltered()) && OutgoingActions.replacesCopy(update.getAction())
                : isRefused && update.getAction().getKind() == OutgoingKind.OUTGOING_KIND_FORWARD;
    }

    private OutboxEntry claimEntry(OutboxEntry entry, UpdateOutbox update) {
        boolean isRenewal = entry.getAttemptId() == update.getAttemptId();
        if (!isQueued(entry) || (!isRenewal && entry.getClaimCount() != update.getClaimCount())) {
            return entry;
        }
        if (entry.getMail().getAliasCandidatesCount() > 0 && !outbox.tryRecordReply(entry)) {
            return entry.toBuilder().setState(OutboxState.OUTBOX_STATE_REFUSED).build();
        }
        return entry.toBuilder()
                .setMail(entry.getMail().toBuilder().clearAliasCandidates())
                .setHasLostAnswer(isRenewal ? entry.getHasLostAnswer() : OutboxTable.mayBeSent(entry))
                .setAttemptId(update.getAttemptId())
                .setClaimCount(entry.getClaimCount() + 1)
                .build();
    }

    private OutboxEntry endAttempt(OutboxEntry entry, UpdateOutbox update) {
        OutboxEntry.Builder updated = entry.toBuilder();
        if (entry.getAttemptId() == update.getAttemptId()) {
            updated.clearAttemptId();
        }
        if (isAtLevel5() && isQueued(entry) && precedesLoss(entry)) {
            updated.setHasLostAnswer(true);
        }
        switch (update.getEvent()) {
            case OUTBOX_EVENT_SENT -> updated.setState(OutboxState.OUTBOX_STATE_SENT);
            case OUTBOX_EVENT_REFUSED ->
                updated.setState(isQueued(entry) ? OutboxState.OUTBOX_STATE_REFUSED : entry.getState());
            case OUTBOX_EVENT_ANSWER_LOST -> updated.setHasLostAnswer(true);
            case OUTBOX_EVENT_DEFERRED -> {}
            case OUTBOX_EVENT_CLAIM, UNRECOGNIZED ->
                throw new IllegalArgumentException(update.getEvent() + " ends no attempt");
        }
        return updated.build();
    }

    /**
     * Gives an entry from below feature level 5 the fallback of its recorded delivery, if that still holds. A cutover at that level stores
     * the fallback that it changes, but an earlier one has not.
     */
    private OutboxEntry deriveFallback(OutboxEntry entry) {
        long position = entry.getDeliveryPosition();
        HistoryRecord record = position == entry.getQueuePosition()
                        && position > log.mailbox().getHorizon().position()
                ? log.mailbox().getHistory().findOutline(position)
                : null;
        if (record == null || record.getLastUndo() != findLastUndoBelowLevel5()) {
            return entry;
        }
        Deliver deliver = record.getVerb().getDeliver();
        // An earlier refusal or a repeat has delivered the email.
        if (deliver.getVerdict().getTargetsCount() == 0
                && !log.mailbox().isDiscarded(new EmailId(entry.getEmailId()))) {
            return entry;
        }
        return entry.toBuilder()
                .setFallback(OutgoingActions.computeFallback(
                        Deliveries.getResolvedSiteVerdict(deliver.getUserFilter()),
                        deliver.getVerdict(),
                        List.of(entry.getMail().getAction())))
                .build();
    }

    private long findLastUndoBelowLevel5() {
        try (HistoryCursor cursor =
                log.mailbox().getHistory().openOutlines(log.shard().getLastPositionBelowLevel5())) {
            return cursor.hasNext()
                    ? cursor.next().getLastUndo()
                    : log.mailbox().getLastCutover();
        }
    }

    /** Files the email into INBOX on the timelines that have the entry's action and no copy. It ignores the quota, because the sender has its 250. */
    private void keepEmail(OutboxEntry entry) {
        EmailId emailId = new EmailId(entry.getEmailId());
        String address = Objects.requireNonNull(
                        log.shard().findAccount(log.mailbox().getId()))
                .address();
        OutgoingMail mail = entry.getMail();
        boolean isRejection = mail.getAction().getKind() == OutgoingKind.OUTGOING_KIND_REJECTION;
        Deliver.Builder deliver = Deliver.newBuilder()
                .setEnvelope(Envelope.newBuilder()
                        .setSender(isRejection ? mail.getAction().getRecipient() : mail.getSender())
                        .setRecipient(address))
                .setSizeBytes(log.mailbox().getEmails().get(emailId).sizeBytes())
                // An entry from below feature level 5 gets an ordinary repeat, which has an effect while the email is
                // discarded.
                .setVerdict(entry.hasFallback() ? entry.getFallback() : Deliveries.KEEP)
                .setFilterVersion(log.shard().getFilterVersion())
                .setRepeatOf(emailId.value())
                .setFollowsRefusal(true);
        if (entry.hasFallback()) {
            deliver.getUnsentMailBuilder().setAction(mail.getAction()).setDeliveryPosition(entry.getDeliveryPosition());
        }
        if (entry.getFallback().getTargetsCount() > 0) {
            outbox.listQueuedEntries(emailId.value())
                    .forEach(other -> outbox.putEntry(other.toBuilder()
                            .setFallback(Verdict.getDefaultInstance())
                            .build()));
        }
        log.mailbox().retainEmail(emailId);
        log.apply(Verb.newBuilder().setDeliver(deliver));
    }

    private boolean precedesLoss(OutboxEntry entry) {
        return entry.getQueuePosition() <= OutboxQueue.getLostPosition(log.shard());
    }

    private boolean isAtLevel5() {
        return log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
    }

    private static boolean isQueued(OutboxEntry entry) {
        return entry.getState() == OutboxState.OUTBOX_STATE_QUEUED;
    }
}
