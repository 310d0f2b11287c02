package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scans the email that a group of deliveries shares. One thread uses it at a time. */
final class EmailScan {
    private static final Logger LOG = LoggerFactory.getLogger(EmailScan.class);

    /** Keeps an answer's command, and the time to apply it, small. A larger group takes several scans. */
    private static final int MAX_DELIVERY_COUNT = 1000;

    /** Two deliveries are compared, and each is copied while it is read, stripped and sent. */
    private static final int MEMORY_PER_EMAIL_BYTE = 5;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    /**
     * The outcome for {@code deliveryCount} deliveries.
     *
     * @param scanned what is left to log; null if the first scan's input cannot be rebuilt
     */
    record Result(@Nullable ScannedEmail scanned, int deliveryCount, long durationNanos, boolean completesGroup) {}

    private record Member(MailboxId mailboxId, EmailId emailId, Deliver deliver) {}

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
            List<Member> equal = new ArrayList<>();
            Set<String> recipients = new LinkedHashSet<>();
            for (Member member : members) {
                if (equal.size() == MAX_DELIVERY_COUNT) {
                    break;
                }
                ScanInput other = equal.isEmpty() ? input : readInput(member);
                if (other.isSameEmail(input)) {
                    equal.add(member);
                    recipients.addAll(
                            other.originalRecipients().isEmpty()
                                    ? List.of(member.deliver().getEnvelope().getRecipient())
                                    : other.originalRecipients());
                }
            }
            durationNanos = 0;
            ScannedEmail scanned = scanEmail(input, List.copyOf(recipients), equal, isNeeded);
            return new Result(scanned, equal.size(), durationNanos, equal.size() == members.size());
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + " (email " + first.emailId() + " to "
                            + first.deliver().getEnvelope().getRecipient() + ")",
                    e);
        }
    }

    private @Nullable ScannedEmail scanEmail(
            ScanInput input, List<String> recipients, List<Member> members, BooleanSupplier isNeeded)
            throws IOException, InterruptedException {
        try {
            ScanAnswer answer = Rescanner.rescan(input, recipients, request -> {
                SpamScanner.TimedAnswer timed = scanner.scan(request, isNeeded);
                durationNanos += timed.durationNanos();
                return timed.reply();
            });
            ScannedEmail.Builder scanned = ScannedEmail.newBuilder().setAnswer(answer);
            members.forEach(member -> scanned.addEmailIds(member.emailId().value()));
            return scanned.build();
        } catch (UnknownInputException e) {
            for (Member member : members) {
                excludedEmailIds.add(member.emailId());
                LOG.info(
                        "Email {} to {} keeps its scanner fields: {}",
                        member.emailId(),
                        member.deliver().getEnvelope().getRecipient(),
                        e.getMessage());
            }
            return null;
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
                if (!excludedEmailIds.contains(emailId) && !RescanRows.hasAnswer(view, rescanId, emailId.value())) {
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
                    .readWhole(member.emailId())
                    .toByteArray();
            return Objects.requireNonNull(
                    ScanInput.parse(member.deliver().getEnvelope().getSender(), stored),
                    "a selected delivery has a known client");
        }
    }

    private static StoredMailbox getMailbox(ShardView view, MailboxId id) {
        return Objects.requireNonNull(view.findMailbox(id), "a mailbox with pinned history is not reclaimed");
    }
}
