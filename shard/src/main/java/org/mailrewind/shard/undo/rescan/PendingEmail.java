package org.mailrewind.shard.undo.rescan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScanRecord;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.body.Verification;

/**
 * Deliveries without an answer that have the same header, apart from trace fields, and the same scan record.
 *
 * @param recorded null unless the record is authentic and describes that header
 * @param recordDefect why {@code recorded} is null although there is a record; otherwise empty
 */
record PendingEmail(
        List<Member> members,
        ByteString encryptedRecord,
        @Nullable RecordedScan recorded,
        String recordDefect) {
    static final String MISMATCH_DEFECT = ", and its scan record describes another transaction or other content";
    private static final String KEY_DEFECT = ", and the key of its scan record is not in scanner.previous_key_files";

    record Member(MailboxId mailboxId, EmailId emailId, Deliver deliver) {
        String getRecipient() {
            return deliver.getEnvelope().getRecipient();
        }

        StoredMailbox getMailbox(ShardView view) {
            return PendingEmail.getMailbox(view, mailboxId);
        }

        ByteString readContent(ShardView view) {
            return getMailbox(view).getEmails().readWhole(emailId, Verification.SKIPPED);
        }

        ScanInput parseInput(byte[] stored) {
            return ScanInput.parse(deliver.getEnvelope().getSender(), stored);
        }
    }

    /** The deliveries of one of a {@link Selection}'s groups, and how many of them are logged as excluded. */
    record Group(List<PendingEmail> emails, int excludedCount, long sizeBytes) {}

    private record Key(ByteString encryptedRecord, String received, ByteString header) {}

    static Group readGroup(ShardView view, long rescanId, List<Selection.Delivery> deliveries, RecordKeys keys)
            throws IOException {
        Map<Key, PendingEmail> emailsByKey = new LinkedHashMap<>();
        int excludedCount = 0;
        long sizeBytes = 0;
        for (Selection.Delivery delivery : deliveries) {
            StoredMailbox mailbox = getMailbox(view, new MailboxId(delivery.mailboxId()));
            Deliver deliver = Objects.requireNonNull(
                            mailbox.getHistory().find(delivery.position()), "the history is pinned")
                    .getVerb()
                    .getDeliver();
            Member member = new Member(mailbox.getId(), Verbs.getEmailId(delivery.position(), deliver), deliver);
            ScanAnswer logged =
                    RescanRows.findRow(view, rescanId, member.emailId().value());
            if (logged != null) {
                excludedCount += logged.getExclusionReason().isEmpty() ? 0 : 1;
                continue;
            }
            byte[] header = mailbox.getEmails().readHeader(member.emailId());
            if (header.length >= EmailTable.MAX_STORED_HEADER_BYTES) {
                ByteString content = member.readContent(view);
                header = content.substring(
                                0,
                                HeaderBlock.findEnd(
                                        content.asReadOnlyByteBuffer().slice()))
                        .toByteArray();
            }
            sizeBytes += header.length;
            ScanInput input = member.parseInput(header);
            Key key = new Key(input.findRecord(deliver), input.received(), input.content());
            PendingEmail email = emailsByKey.get(key);
            if (email == null) {
                ScanRecord record = keys.decryptRecord(key.encryptedRecord());
                RecordedScan recorded = record == null ? null : RecordedScan.restore(record, input);
                String defect = recorded != null || key.encryptedRecord().isEmpty()
                        ? ""
                        : record == null ? KEY_DEFECT : MISMATCH_DEFECT;
                email = new PendingEmail(new ArrayList<>(1), key.encryptedRecord(), recorded, defect);
                emailsByKey.put(key, email);
            }
            email.members.add(member);
        }
        return new Group(List.copyOf(emailsByKey.values()), excludedCount, sizeBytes);
    }

    static ScannedEmail assignAnswer(List<Member> members, ScanAnswer answer) {
        ScannedEmail.Builder scanned = ScannedEmail.newBuilder().setAnswer(answer);
        members.forEach(member -> scanned.addEmailIds(member.emailId().value()));
        return scanned.build();
    }

    long getFirstId() {
        return members.getFirst().emailId().value();
    }

    String describeEmail() {
        return "email " + members.getFirst().emailId() + " to "
                + members.getFirst().getRecipient();
    }

    private static StoredMailbox getMailbox(ShardView view, MailboxId id) {
        return Objects.requireNonNull(view.findMailbox(id), "a mailbox with pinned history is not reclaimed");
    }
}
