package org.mailrewind.faulttests.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Notice;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/** Requires exactly one notice for each undo that changed the mailbox, listing every change, and no other notice. */
final class NoticeChecker implements Checker {
    private static final Set<Write.Verb> REMOVING_VERBS = Set.of(Write.Verb.EXPUNGE, Write.Verb.DELETE_FOLDER);

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        Map<String, List<EmailHistory>> changesByUndoId = new HashMap<>();
        for (UndoHistory undo : timelines.undos()) {
            changesByUndoId.put(undo.id(), listCertainChanges(mailbox, timelines, undo));
        }
        for (Listing listing : mailbox.listings()) {
            List<String> shownIds = listing.messages().stream()
                    .filter(message -> !message.isFollowUp())
                    .flatMap(message -> Stream.ofNullable(message.noticeUndoId()))
                    .toList();
            for (String id : new TreeSet<>(shownIds)) {
                Interval commit =
                        timelines.findUndo(id).map(UndoHistory::commit).orElse(null);
                if (commit == null
                        || listing.interval().precedes(commit)
                        || !listing.folder().equals("INBOX")
                        || Collections.frequency(shownIds, id) > 1) {
                    violations.accept(new Violation(
                            Promise.ONE_NOTICE_PER_UNDO,
                            listing.describe() + " has an unexpected notice of " + id + " among " + shownIds));
                }
            }
            for (UndoHistory undo : timelines.undos()) {
                if (listing.folder().equals("INBOX")
                        && undo.commit() != null
                        && undo.commit().precedes(listing.interval())
                        && !changesByUndoId.getOrDefault(undo.id(), List.of()).isEmpty()
                        && !shownIds.contains(undo.id())) {
                    violations.accept(new Violation(
                            Promise.ONE_NOTICE_PER_UNDO, listing.describe() + " has no notice of " + undo));
                }
            }
        }
        for (Notice notice : mailbox.notices()) {
            Interval commit =
                    timelines.findUndo(notice.undoId()).map(UndoHistory::commit).orElse(null);
            for (EmailHistory email : changesByUndoId.getOrDefault(notice.undoId(), List.of())) {
                Boolean compensation = notice.compensationBySubject().get(email.subject());
                if (compensation == null || (!compensation && commit != null && isWrittenBefore(email, commit))) {
                    violations.accept(new Violation(
                            Promise.NOTICE_LISTS_EVERY_CHANGE,
                            "the notice of " + notice.undoId() + " has compensation=" + compensation + " for "
                                    + email));
                }
            }
        }
    }

    /** Returns the mail that certainly existed at the cutover, which then changed its generation keyword. */
    private static List<EmailHistory> listCertainChanges(
            MailboxHistory mailbox, Timelines timelines, UndoHistory undo) {
        Interval commit = undo.commit();
        if (commit == null || commit.endNanos() == Long.MAX_VALUE) {
            return List.of();
        }
        return mailbox.emailsBySubject().values().stream()
                .filter(email -> email.kind() == EmailKind.STABLE || email.kind() == EmailKind.MISFILED)
                .filter(email -> email.getCreation().outcome() == Outcome.ACKNOWLEDGED
                        && email.getCreation().interval().precedes(commit))
                .filter(email -> Collections.disjoint(
                        timelines.listFilters(undo.generation(), email),
                        timelines.listFilters(timelines.getPreviousGeneration(undo.generation()), email)))
                .filter(email -> email.writes().stream()
                        .noneMatch(write -> REMOVING_VERBS.contains(write.verb())
                                && write.appliesIn(timelines.getCancellingGeneration(undo.generation()))
                                && !commit.precedes(write.interval())))
                .toList();
    }

    private static boolean isWrittenBefore(EmailHistory email, Interval commit) {
        return email.writes().stream()
                .skip(1)
                .anyMatch(write -> write.outcome() == Outcome.ACKNOWLEDGED
                        && write.interval().precedes(commit));
    }
}
