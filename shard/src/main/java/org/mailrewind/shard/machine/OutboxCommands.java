package org.mailrewind.shard.machine;

import java.util.Objects;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.OutboxTable;

/** The transitions of an outbox entry, other than a cutover's. */
final class OutboxCommands {
    private final VerbLog log;
    private final OutboxTable outbox;

    OutboxCommands(VerbLog log) {
        this.log = log;
        outbox = new OutboxTable(log.mailbox());
    }

    /** Queues {@code mail} for the Deliver that has just been logged. */
    void queueMail(EmailId emailId, OutgoingMail mail) {
        long position = log.shard().getPosition();
        outbox.queueMail(
                OutboxEntry.newBuilder()
                        .setEmailId(emailId.value())
                        .setMail(mail)
                        .setDeliveryPosition(position)
                        .build(),
                position);
    }

    MailboxResponse applyUpdate(UpdateOutbox update) {
        OutboxEntry entry = outbox.findEntry(update.getEmailId(), update.getAction());
        if (entry == null) {
            return MailboxResponse.getDefaultInstance();
        }
        OutboxEntry updated = update.getEvent() == OutboxEvent.OUTBOX_EVENT_CLAIM
                ? claimEntry(entry, update)
                : endAttempt(entry, update);
        if (!updated.equals(entry)) {
            outbox.putEntry(updated);
            // A cutover that was computed from the earlier entry must not apply.
            log.shard().putHead(log.mailbox().getId(), log.mailbox().head);
            if (isQueued(entry)
                    && updated.getState() == OutboxState.OUTBOX_STATE_REFUSED
                    && update.getAction().getKind() == OutgoingKind.OUTGOING_KIND_FORWARD) {
                keepRefusedEmail(entry);
            }
        }
        return MailboxResponse.newBuilder()
                .setIsClaimed(isQueued(updated) && updated.getAttemptId() == update.getAttemptId())
                .build();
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

    private static OutboxEntry endAttempt(OutboxEntry entry, UpdateOutbox update) {
        OutboxEntry.Builder updated = entry.toBuilder();
        if (entry.getAttemptId() == update.getAttemptId()) {
            updated.clearAttemptId();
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

    /** A repeat has an effect exactly on the timelines that have kept no copy. It ignores the quota, because the sender has its 250. */
    private void keepRefusedEmail(OutboxEntry entry) {
        EmailId emailId = new EmailId(entry.getEmailId());
        String address = Objects.requireNonNull(
                        log.shard().findAccount(log.mailbox().getId()))
                .address();
        log.mailbox().retainEmail(emailId);
        log.apply(Verb.newBuilder()
                .setDeliver(Deliver.newBuilder()
                        .setEnvelope(Envelope.newBuilder()
                                .setSender(entry.getMail().getSender())
                                .setRecipient(address))
                        .setSizeBytes(log.mailbox().getEmails().get(emailId).sizeBytes())
                        .setVerdict(Deliveries.KEEP)
                        .setFilterVersion(log.shard().getFilterVersion())
                        .setRepeatOf(emailId.value())
                        .setFollowsRefusal(true)));
    }

    private static boolean isQueued(OutboxEntry entry) {
        return entry.getState() == OutboxState.OUTBOX_STATE_QUEUED;
    }
}
