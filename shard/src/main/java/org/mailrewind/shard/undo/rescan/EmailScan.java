package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.shard.proto.ScanRecord;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.Verification;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scans the email that a group of deliveries shares. One thread uses it at a time. */
final class EmailScan {
    private static final Logger LOG = LoggerFactory.getLogger(EmailScan.class);

    /** Keeps an answer's command, and the time to apply it, small. A larger group takes several scans. */
    static final int MAX_DELIVERY_COUNT = 1000;

    /** Two deliveries are compared, and each is copied while it is read, stripped and sent. */
    private static final int MEMORY_PER_EMAIL_BYTE = 5;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    /** {@code scanned} has an answer, or the reason why its deliveries keep their fields. */
    record Result(ScannedEmail scanned, long durationNanos, boolean completesGroup) {}

    private record Member(MailboxId mailboxId, EmailId emailId, Deliver deliver) {
        String getRecipient() {
            return deliver.getEnvelope().getRecipient();
        }
    }

    private final ShardContext shard;
    private final SpamScanner scanner;
    private final long rescanId;
    private final List<Selection.Delivery> group;
    private final Set<EmailId> excludedEmailIds = new HashSet<>();
    private long durationNanos;

    EmailScan(ShardContext shard, SpamScanner scanner, long rescanId, List<Selection.Delivery> group) {
        this.shard = shard;
        this.scanner = scanner;
        this.rescanId = rescanId;
        this.group = group;
    }

    /**
     * Scans the first delivery that has no logged answer, on behalf of all with the same content. The group's hash does
     * not cover the body, so others can remain. Returns null if every delivery has an answer.
     */
    @Nullable
    Result scanNext(BooleanSupplier isNeeded) throws IOException, InterruptedException {
        List<Member> members = listUnanswered();
        if (members.isEmpty()) {
            return null;
        }
        Member first = members.getFirst();
        MemoryBudget.Reservation memory = MemoryBudget.PROCESS
                .reserve(scanner, (long) MEMORY_PER_EMAIL_BYTE * first.deliver().getSizeBytes(), MEMORY_TIMEOUT)
                .join();
        try (memory) {
            ScanInput input = readInput(first);
            ByteString encryptedRecord = input.findRecord(first.deliver());
            ScanRecord record = scanner.getKeys().decryptRecord(encryptedRecord);
            RecordedScan recorded = record == null ? null : RecordedScan.restore(record, input);
            List<Member> equal = new ArrayList<>(List.of(first));
            for (Member member : members.subList(1, members.size())) {
                if (equal.size() < MAX_DELIVERY_COUNT && hasSameRequest(first, input, member, recorded != null)) {
                    equal.add(member);
                }
            }
            durationNanos = 0;
            ScannedEmail.Builder scanned = ScannedEmail.newBuilder();
            equal.forEach(member -> scanned.addEmailIds(member.emailId().value()));
            Rescanner.Scanner timedScanner = request -> {
                SpamScanner.TimedAnswer timed = scanner.scan(request, isNeeded);
                durationNanos += timed.durationNanos();
                return timed.reply();
            };
            try {
                scanned.setAnswer(
                        recorded != null
                                ? recorded.rescan(timedScanner)
                                : Rescanner.rescan(input, first.getRecipient(), timedScanner));
            } catch (UnknownInputException e) {
                String reason = String.valueOf(e.getMessage());
                if (recorded == null && !encryptedRecord.isEmpty()) {
                    reason += record == null
                            ? ", and the key of its scan record is not in scanner.previous_key_files"
                            : ", and its scan record describes another transaction or other content";
                }
                scanned.getAnswerBuilder().setExclusionReason(reason);
                excludeMembers(equal, reason);
            }
            return new Result(scanned.build(), durationNanos, equal.size() == members.size());
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + " (email " + first.emailId() + " to " + first.getRecipient() + ")", e);
        }
    }

    /** Returns how many of the group's deliveries keep their fields, also by the decision of an earlier leader. */
    int getExcludedCount() {
        return excludedEmailIds.size();
    }

    private boolean hasSameRequest(Member first, ScanInput firstInput, Member other, boolean isRecorded) {
        ScanInput otherInput = readInput(other);
        return otherInput.isSameEmail(firstInput)
                && otherInput.findRecord(other.deliver()).equals(firstInput.findRecord(first.deliver()))
                && (isRecorded
                        || otherInput
                                .listKnownRecipients(other.getRecipient())
                                .equals(firstInput.listKnownRecipients(first.getRecipient())));
    }

    private void excludeMembers(List<Member> members, String reason) {
        for (Member member : members) {
            excludedEmailIds.add(member.emailId());
            LOG.info("Email {} to {} keeps its scanner fields: {}", member.emailId(), member.getRecipient(), reason);
        }
    }

    private List<Member> listUnanswered() {
        List<Member> members = new ArrayList<>();
        try (ShardView view = shard.openView()) {
            for (Selection.Delivery delivery : group) {
                MailboxId id = new MailboxId(delivery.mailboxId());
                HistoryRecord record = getMailbox(view, id).getHistory().find(delivery.position());
                Deliver deliver = Objects.requireNonNull(record, "the history is pinned")
                        .getVerb()
                        .getDeliver();
                EmailId emailId = Verbs.getEmailId(delivery.position(), deliver);
                if (RescanRows.findExclusionReason(view, rescanId, emailId.value()) != null) {
                    excludedEmailIds.add(emailId);
                } else if (!excludedEmailIds.contains(emailId)
                        && !RescanRows.hasAnswer(view, rescanId, emailId.value())) {
                    members.add(new Member(id, emailId, deliver));
                }
            }
        }
        return members;
    }

    private ScanInput readInput(Member member) {
        try (ShardView view = shard.openView()) {
            byte[] stored = getMailbox(view, member.mailboxId())
                    .getEmails()
                    .readWhole(member.emailId(), Verification.SKIPPED)
                    .toByteArray();
            return ScanInput.parse(member.deliver().getEnvelope().getSender(), stored);
        }
    }

    private static StoredMailbox getMailbox(ShardView view, MailboxId id) {
        return Objects.requireNonNull(view.findMailbox(id), "a mailbox with pinned history is not reclaimed");
    }
}
