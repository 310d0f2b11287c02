package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.UnchangedDelivery;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.replay.ChangesJson;
import org.mailrewind.replay.PositionRange;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.query.MailboxScan;
import org.mailrewind.shard.query.PageToken;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/**
 * Reports the emails whose changed verdict causes no change, and those that a rescan excluded. An undo stores only
 * the totals of the former, so a listing replays the mailboxes again.
 */
final class UnchangedEmails {
    /** In the rows of a {@link MailboxScan}'s budget, which a full page exhausts. */
    private static final int LISTED_EMAIL_COST = 100;

    private static final int MAX_PAGE_EMAIL_COUNT = 2000;

    /** A page ends after the mailbox that exceeds this, so that an operator sees rows and progress. */
    private static final Duration PAGE_DURATION = Duration.ofMillis(400);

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
            List<UnchangedEmail> replayed = List.of();
            if (!reason.equals(NoChangeReason.NOT_RESCANNED.getName())) {
                MailboxReplayer replayer = undo.replayMailbox(account.address(), mailbox, budget);
                replayed = replayer.listUnchangedEmails();
                scan.charge(replayer.getVerbCount());
            }
            for (UnchangedEmail email : addNotRescanned(replayed, undo, mailbox, () -> scan.charge(1))) {
                if (email.emailId().value() > lastEmailId
                        && (reason.isEmpty() || reason.equals(email.reason().getName()))) {
                    response.getUndoMailboxBuilder()
                            .addUnchanged(describeEmail(email, undo, account.address(), mailbox));
                    scan.charge(LISTED_EMAIL_COST);
                    if (response.getUndoMailboxBuilder().getUnchangedCount() == MAX_PAGE_EMAIL_COUNT) {
                        return email.emailId().value();
                    }
                }
            }
            if (budget.hasElapsed(PAGE_DURATION)) {
                scan.endPage();
            }
            return PageToken.MAILBOX_END;
        });
        return response.setNextPage(nextPage).build();
    }

    /** Returns {@code replayed} and the emails that the undo's rescan excluded, once each and by email id. */
    static Collection<UnchangedEmail> addNotRescanned(
            List<UnchangedEmail> replayed, InspectedUndo undo, StoredMailbox mailbox, Runnable onRecordRead) {
        if (!undo.repair().getRepair().hasRescan()) {
            return replayed;
        }
        Map<EmailId, UnchangedEmail> emailsById = new TreeMap<>();
        replayed.forEach(email -> emailsById.put(email.emailId(), email));
        PositionRange range = ShardPlan.getRescanRange(undo.repair());
        try (HistoryCursor history = mailbox.getHistory()
                .openOutlines(Math.max(range.after(), mailbox.getHorizon().position()))) {
            history.forEachRemaining(record -> {
                onRecordRead.run();
                if (record.getVerb().hasDeliver() && range.contains(record.getPosition())) {
                    Deliver deliver = record.getVerb().getDeliver();
                    EmailId emailId = Verbs.getEmailId(record.getPosition(), deliver);
                    if (findExclusionReason(emailId, undo, mailbox) != null) {
                        emailsById.putIfAbsent(emailId, createNotRescanned(emailId, deliver, mailbox));
                    }
                }
            });
        }
        return emailsById.values();
    }

    private static UnchangedEmail createNotRescanned(EmailId emailId, Deliver deliver, StoredMailbox mailbox) {
        Set<String> folders = new TreeSet<>();
        for (int ordinal = 0; ordinal < Math.max(1, deliver.getFoldersCount()); ordinal++) {
            StoredMessage message = mailbox.getMessages().find(MessageId.of(emailId.value(), ordinal));
            if (message != null) {
                folders.add(mailbox.getFolders().get(message.folderId()).getName());
            }
        }
        String folder = FilterEvaluator.getFirstFolder(deliver.getVerdict());
        return new UnchangedEmail(emailId, folder, folder, NoChangeReason.NOT_RESCANNED, List.copyOf(folders));
    }

    private static @Nullable String findExclusionReason(EmailId emailId, InspectedUndo undo, StoredMailbox mailbox) {
        return RescanRows.findExclusionReason(
                mailbox.getShard(), RescanRows.getRescanId(undo.repair()), emailId.value());
    }

    static UnchangedDelivery describeEmail(
            UnchangedEmail email, InspectedUndo undo, String address, StoredMailbox mailbox) {
        return UnchangedDelivery.newBuilder()
                .setDetail(Objects.requireNonNullElse(findExclusionReason(email.emailId(), undo, mailbox), ""))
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
