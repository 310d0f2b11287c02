package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.UnchangedDelivery;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.replay.ChangesJson;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.shard.query.MailboxScan;
import org.mailrewind.shard.query.PageToken;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * Reports the emails whose changed verdict causes no change. An undo stores only their totals, so a listing replays the
 * mailboxes again.
 */
final class UnchangedEmails {
    /** In the rows of a {@link MailboxScan}'s budget. It limits a page to 2,000 emails. */
    private static final int LISTED_EMAIL_COST = 100;

    private record TotalKey(NoChangeReason reason, String oldFolder, String newFolder) {}

    private UnchangedEmails() {}

    static void addTotals(List<UnchangedEmail> emails, UndoTotals.Builder totals) {
        Map<TotalKey, Long> counts = new LinkedHashMap<>();
        emails.forEach(email ->
                counts.merge(new TotalKey(email.reason(), email.oldFolder(), email.newFolder()), 1L, Long::sum));
        counts.forEach((key, count) -> totals.addUnchangedTotalsBuilder()
                .setReason(key.reason().getName())
                .setVerdicts(VerdictChange.newBuilder()
                        .setOldFolder(key.oldFolder())
                        .setNewFolder(key.newFolder())
                        .setCount(count)));
    }

    /** Lists one page of the shard's emails, by mailbox and email id. */
    static ControlResponse listPage(ShardView view, InspectUndo request, ByteString page, InspectionBudget budget) {
        InspectedUndo undo = InspectedUndo.read(view, request.getUndo());
        String reason = request.getUnchangedReason();
        ControlResponse.Builder response = ControlResponse.newBuilder();
        MailboxScan scan = new MailboxScan(view);
        ByteString nextPage = scan.run("", page, (account, mailbox, lastEmailId) -> {
            if (mailbox.getVersion() <= undo.repair().getRewindPosition()
                    || (!undo.willCutOver(account.address()) && undo.findCutoverPosition(mailbox) == 0)) {
                return PageToken.MAILBOX_END;
            }
            MailboxReplayer replayer = undo.replayMailbox(account.address(), mailbox, budget);
            for (UnchangedEmail email : replayer.listUnchangedEmails()) {
                if (email.emailId().value() > lastEmailId
                        && (reason.isEmpty() || reason.equals(email.reason().getName()))) {
                    response.getUndoMailboxBuilder().addUnchanged(describeEmail(email, account.address(), mailbox));
                    scan.charge(LISTED_EMAIL_COST);
                    if (scan.isExhausted()) {
                        return email.emailId().value();
                    }
                }
            }
            scan.charge(replayer.getVerbCount());
            return PageToken.MAILBOX_END;
        });
        return response.setNextPage(nextPage).build();
    }

    static UnchangedDelivery describeEmail(UnchangedEmail email, String address, StoredMailbox mailbox) {
        return UnchangedDelivery.newBuilder()
                .setAddress(address)
                .setEmailId(email.emailId().value())
                .setEmailIdSalt(
                        mailbox.getShard().getEmailIdSalt(email.emailId().value()))
                .setSubject(ChangesJson.truncateSubject(MailboxReplayer.readSubject(mailbox, email.emailId())))
                .setOldFolder(email.oldFolder())
                .setNewFolder(email.newFolder())
                .setReason(email.reason().getName())
                .addAllFolders(email.folders())
                .build();
    }
}
