package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.rescan.PendingEmail.Member;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads emails and has them scanned. Thread-safe. */
final class EmailScan {
    private static final Logger LOG = LoggerFactory.getLogger(EmailScan.class);

    /** Two deliveries are compared, and each is copied while it is read, stripped and sent. */
    private static final int MEMORY_PER_EMAIL_BYTE = 5;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    private final ShardContext shard;
    private final SpamScanner scanner;
    private final BooleanSupplier isNeeded;

    EmailScan(ShardContext shard, SpamScanner scanner, BooleanSupplier isNeeded) {
        this.shard = shard;
        this.scanner = scanner;
        this.isNeeded = isNeeded;
    }

    /** Returns an answer or an exclusion for every member. */
    List<ScannedEmail> scanEmail(PendingEmail email) throws IOException, InterruptedException {
        try {
            RecordedScan recorded = email.recorded();
            if (recorded == null) {
                return scanInferred(email, email.recordDefect());
            }
            ScanAnswer answer;
            try {
                RspamdReply reply = scanRecorded(email);
                if (reply == null) {
                    return scanInferred(email, PendingEmail.MISMATCH_DEFECT);
                }
                answer = recorded.createScanAnswer(reply);
            } catch (UnknownInputException e) {
                answer = excludeMembers(email.members(), String.valueOf(e.getMessage()));
            }
            return List.of(PendingEmail.assignAnswer(
                    email.members(), answer.toBuilder().setIsShareable(true).build()));
        } catch (IOException e) {
            throw new IOException(e.getMessage() + " (" + email.describeEmail() + ")", e);
        }
    }

    /** Repeats the first scan of an email that has a record. Returns null if its body is not the recorded one. */
    @Nullable
    RspamdReply scanRecorded(PendingEmail email) throws IOException, InterruptedException, UnknownInputException {
        try (MemoryBudget.Reservation _ = reserveMemory(email)) {
            ScanRequest request = Objects.requireNonNull(email.recorded())
                    .createRequest(readContent(email.members().getFirst()));
            return request == null ? null : scanner.scan(request, isNeeded);
        }
    }

    /** Without a record, members with equal headers can still differ in their bodies. */
    private List<ScannedEmail> scanInferred(PendingEmail email, String recordDefect)
            throws IOException, InterruptedException {
        List<ScannedEmail> results = new ArrayList<>();
        List<Member> remaining = email.members();
        try (MemoryBudget.Reservation _ = reserveMemory(email)) {
            while (!remaining.isEmpty()) {
                Member first = remaining.getFirst();
                ScanInput input = readInput(first);
                List<Member> equal = new ArrayList<>(List.of(first));
                List<Member> different = new ArrayList<>();
                for (Member member : remaining.subList(1, remaining.size())) {
                    ScanInput other = readInput(member);
                    boolean isEqual = other.isSameEmail(input)
                            && other.listKnownRecipients(member.getRecipient())
                                    .equals(input.listKnownRecipients(first.getRecipient()));
                    (isEqual ? equal : different).add(member);
                }
                ScanAnswer answer;
                try {
                    answer = Rescanner.rescan(input, first.getRecipient(), request -> scanner.scan(request, isNeeded));
                } catch (UnknownInputException e) {
                    answer = excludeMembers(equal, e.getMessage() + recordDefect);
                }
                results.add(PendingEmail.assignAnswer(equal, answer));
                remaining = different;
            }
        }
        return results;
    }

    private MemoryBudget.Reservation reserveMemory(PendingEmail email) {
        long sizeBytes = email.members().getFirst().deliver().getSizeBytes();
        return MemoryBudget.PROCESS
                .reserve(scanner, MEMORY_PER_EMAIL_BYTE * sizeBytes, MEMORY_TIMEOUT)
                .join();
    }

    private static ScanAnswer excludeMembers(List<Member> members, String reason) {
        for (Member member : members) {
            LOG.info("Email {} to {} keeps its scanner fields: {}", member.emailId(), member.getRecipient(), reason);
        }
        return ScanAnswer.newBuilder().setExclusionReason(reason).build();
    }

    private ScanInput readInput(Member member) {
        return member.parseInput(readContent(member).toByteArray());
    }

    private ByteString readContent(Member member) {
        try (ShardView view = shard.openView()) {
            return member.readContent(view);
        }
    }
}
