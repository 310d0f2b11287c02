package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Scans the email that a group of deliveries shares. One thread uses it at a time. */
final class EmailScan {
    /** Keeps an answer's command, and the time to apply it, small. A larger group takes several scans. */
    private static final int MAX_DELIVERY_COUNT = 1000;

    /** rspamd limits the size of a request's header. */
    private static final int MAX_RECIPIENT_COUNT = 100;

    /** Two deliveries are compared, and each is copied while it is read, stripped and sent. */
    private static final int MEMORY_PER_EMAIL_BYTE = 5;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    /** What is left to log after a scan. */
    record Result(ScannedEmail scanned, long durationNanos, boolean completesGroup) {}

    private record Member(MailboxId mailboxId, EmailId emailId, Deliver deliver) {}

    private final ShardContext shard;
    private final SpamScanner scanner;
    private final long rescanId;
    private final List<Selection.Delivery> group;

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
            List<Member> equal = Stream.concat(
                            Stream.of(first),
                            members.stream()
                                    .skip(1)
                                    .filter(member -> readInput(member).equals(input)))
                    .limit(MAX_DELIVERY_COUNT)
                    .toList();
            List<String> recipients = equal.stream()
                    .map(member -> member.deliver().getEnvelope().getRecipient())
                    .distinct()
                    .limit(MAX_RECIPIENT_COUNT)
                    .toList();
            SpamScanner.TimedAnswer timed = scanner.scan(input, recipients, isNeeded);
            ScannedEmail.Builder scanned = ScannedEmail.newBuilder().setAnswer(timed.answer());
            equal.forEach(member -> scanned.addEmailIds(member.emailId().value()));
            return new Result(scanned.build(), timed.durationNanos(), equal.size() == members.size());
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + " (email " + first.emailId() + " to "
                            + first.deliver().getEnvelope().getRecipient() + ")",
                    e);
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
                if (!RescanRows.hasAnswer(view, rescanId, emailId.value())) {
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
