package org.mailrewind.faulttests.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Notice;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/**
 * Requires follow-up notices that list exactly the removals which returned misfiled mail instead; the workload causes no
 * others. An undo has at most one, which only a further return replaces.
 */
final class FollowUpChecker implements Checker {
    /**
     * A removal that may have returned its message.
     *
     * @param undoIds the undos whose follow-up notice may list it
     */
    private record PossibleReturn(EmailHistory email, Interval removal, Set<String> undoIds, boolean isCertain) {
        boolean overlaps(Interval read) {
            return !removal.precedes(read) && !read.precedes(removal);
        }
    }

    private record Observation(String emailId, Interval read) {}

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        List<PossibleReturn> returns = listPossibleReturns(mailbox, timelines);
        mailbox.listings().forEach(listing -> checkCounts(listing, returns, violations));
        checkIdentities(mailbox, returns, violations);
        checkContents(mailbox, returns, violations);
    }

    private static List<PossibleReturn> listPossibleReturns(MailboxHistory mailbox, Timelines timelines) {
        List<PossibleReturn> returns = new ArrayList<>();
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            Write last = email.writes().getLast();
            Interval removal = last.getApplyInterval();
            if (GuardedDeletion.appliesTo(email, email.writes().size())
                    && (email.isFullyAcknowledged() || last.outcome() == Outcome.UNKNOWN)) {
                Set<Integer> generations = new GuardedDeletion(email, timelines)
                        .listStates(email.writes().size(), timelines.getLastGeneration()).stream()
                                .map(GuardedDeletion.State::returningGeneration)
                                .collect(Collectors.toSet());
                // The notice is that of the undo under which the live mailbox got the guard.
                Set<String> undoIds = timelines.undos().stream()
                        .filter(undo -> undo.commit() != null
                                && undo.generation() <= Collections.max(generations)
                                && !timelines.listFilters(undo.generation(), email).stream()
                                        .allMatch(EmailModel::isFaulty))
                        .map(UndoHistory::id)
                        .collect(Collectors.toSet());
                returns.add(new PossibleReturn(
                        email, removal, undoIds, email.isFullyAcknowledged() && !generations.contains(0)));
            }
        }
        return returns;
    }

    /** A listing is not atomic, so one that overlaps a replacement may show both notices or neither. */
    private static void checkCounts(Listing listing, List<PossibleReturn> returns, Consumer<Violation> violations) {
        Interval read = listing.interval();
        boolean isInbox = listing.folder().equals("INBOX");
        List<String> shownIds = listing.messages().stream()
                .filter(Listing.Message::isFollowUp)
                .flatMap(message -> Stream.ofNullable(message.noticeUndoId()))
                .toList();
        for (String id : new TreeSet<>(shownIds)) {
            long maxCount = streamReturns(returns, id)
                            .filter(possible -> possible.overlaps(read))
                            .count()
                    + (streamReturns(returns, id)
                                    .anyMatch(possible -> possible.removal().precedes(read))
                            ? 1
                            : 0);
            if (!isInbox || Collections.frequency(shownIds, id) > maxCount) {
                violations.accept(new Violation(
                        Promise.ONE_NOTICE_PER_UNDO,
                        listing.describe() + " has an unexpected follow-up notice of " + id + " among " + shownIds));
            }
        }
        for (PossibleReturn required : returns) {
            if (isInbox
                    && required.isCertain()
                    && required.removal().precedes(read)
                    && required.undoIds().stream()
                            .noneMatch(id -> shownIds.contains(id)
                                    || streamReturns(returns, id).anyMatch(possible -> possible.overlaps(read)))) {
                violations.accept(new Violation(
                        Promise.ONE_NOTICE_PER_UNDO,
                        listing.describe() + " has no follow-up notice for " + required.email()));
            }
        }
    }

    private static void checkIdentities(
            MailboxHistory mailbox, List<PossibleReturn> returns, Consumer<Violation> violations) {
        Map<String, Observation> observationsByUndoId = new HashMap<>();
        for (Listing listing : mailbox.sortListingsByStart()) {
            Interval read = listing.interval();
            for (Listing.Message message : listing.messages()) {
                String id = message.noticeUndoId();
                if (id == null || !message.isFollowUp()) {
                    continue;
                }
                Observation previous = observationsByUndoId.put(id, new Observation(message.emailId(), read));
                if (previous == null || previous.emailId().equals(message.emailId())) {
                    continue;
                }
                Interval bothReads = new Interval(
                        previous.read().startNanos(), Math.max(previous.read().endNanos(), read.endNanos()));
                if (streamReturns(returns, id).noneMatch(possible -> possible.overlaps(bothReads))) {
                    violations.accept(new Violation(
                            Promise.IDENTITY_IS_STABLE,
                            listing.describe() + " shows " + message + ", but no return replaced " + previous));
                }
            }
        }
    }

    /** The notices are read after every writer has stopped. */
    private static void checkContents(
            MailboxHistory mailbox, List<PossibleReturn> returns, Consumer<Violation> violations) {
        for (Notice notice : mailbox.followUps()) {
            notice.compensationBySubject().forEach((subject, compensation) -> {
                if (!compensation
                        || streamReturns(returns, notice.undoId())
                                .noneMatch(
                                        possible -> possible.email().subject().equals(subject))) {
                    violations.accept(new Violation(
                            Promise.NOTICE_LISTS_EVERY_CHANGE,
                            "the follow-up notice of " + notice.undoId()
                                    + " has an unexpected record with compensation=" + compensation + " for " + subject
                                    + ": " + mailbox.emailsBySubject().get(subject)));
                }
            });
        }
        for (PossibleReturn required : returns) {
            if (required.isCertain()
                    && !mailbox.followUps().isEmpty()
                    && mailbox.followUps().stream()
                            .noneMatch(notice -> notice.compensationBySubject()
                                    .containsKey(required.email().subject()))) {
                violations.accept(new Violation(
                        Promise.NOTICE_LISTS_EVERY_CHANGE, "no follow-up notice lists " + required.email()));
            }
        }
    }

    private static Stream<PossibleReturn> streamReturns(List<PossibleReturn> returns, String undoId) {
        return returns.stream().filter(possible -> possible.undoIds().contains(undoId));
    }
}
