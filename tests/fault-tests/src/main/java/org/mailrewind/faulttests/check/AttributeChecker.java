package org.mailrewind.faulttests.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.history.AttributeChange;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;

/**
 * Checks one mailbox whose undos overlap, so that its timelines have no single order. Each attribute of an email must
 * have the value of the latest change that covers the email and is in force. A change that one listing shows on any
 * email counts as finished for all later listings.
 */
public final class AttributeChecker {
    /** A possible value, and the changes or reverts, named by their intervals, that must have happened for it. */
    private record Candidate(int value, Set<Interval> requiredEvents) {}

    private final MailboxHistory mailbox;
    private final Map<String, List<AttributeChange>> changesByAttribute;
    private final Consumer<Violation> violations;

    /** The earliest end of a listing that has shown each event. */
    private final Map<Interval, Long> shownNanosByEvent = new HashMap<>();

    public AttributeChecker(MailboxHistory mailbox, List<AttributeChange> changes, Consumer<Violation> violations) {
        this.mailbox = mailbox;
        this.violations = violations;
        changesByAttribute = changes.stream().collect(Collectors.groupingBy(AttributeChange::attribute));
    }

    public void checkListings() {
        mailbox.sortListingsByStart().forEach(this::checkListing);
    }

    private void checkListing(Listing listing) {
        Set<String> subjects = new HashSet<>();
        for (Listing.Message message : listing.messages()) {
            String undoId = message.noticeUndoId();
            EmailHistory email = mailbox.emailsBySubject().get(message.subject());
            if (undoId != null) {
                if (!message.isFollowUp() && !subjects.add(undoId)) {
                    reportViolation(Promise.ONE_NOTICE_PER_UNDO, listing, "has two notices of " + undoId);
                }
            } else if (email == null
                    || !subjects.add(message.subject())
                    || listing.interval().precedes(email.getCreation().interval())) {
                reportViolation(Promise.DELIVERED_EXACTLY_ONCE, listing, "has the unexpected " + message);
            } else {
                checkMessage(listing, message, email);
            }
        }
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            if (!subjects.contains(email.subject()) && email.countAcknowledgedWrites(listing.interval()) > 0) {
                checkAttribute(
                        listing,
                        email,
                        AttributeChange.USER_FILTER,
                        "no message",
                        filter -> !getFolder(email, filter).equals(listing.folder()));
            }
        }
    }

    private void checkMessage(Listing listing, Listing.Message message, EmailHistory email) {
        Set<String> flags = message.flags();
        checkAttribute(
                listing,
                email,
                AttributeChange.SITE_FILTER,
                message,
                filter -> flags.contains(AttributeChange.SITE_FILTER + filter));
        checkAttribute(
                listing,
                email,
                AttributeChange.USER_FILTER,
                message,
                filter -> flags.contains(AttributeChange.USER_FILTER + filter)
                        && getFolder(email, filter).equals(listing.folder()));
        int expectedFlagCount = 2;
        for (String attribute : changesByAttribute.keySet()) {
            if (isKeyword(attribute)) {
                int actual = flags.contains(attribute) ? 1 : 0;
                expectedFlagCount += actual;
                checkAttribute(listing, email, attribute, message, value -> value == actual);
            }
        }
        if (flags.size() != expectedFlagCount) {
            reportViolation(Promise.OVERLAPPING_REPAIRS_ALL_APPLY, listing, "has unexpected flags on " + message);
        }
    }

    private void checkAttribute(
            Listing listing, EmailHistory email, String attribute, Object observation, IntPredicate isObserved) {
        List<Candidate> candidates = listCandidates(attribute, email, listing.interval());
        List<Candidate> matches = candidates.stream()
                .filter(candidate -> isObserved.test(candidate.value()))
                .toList();
        if (matches.isEmpty()) {
            reportViolation(
                    Promise.OVERLAPPING_REPAIRS_ALL_APPLY,
                    listing,
                    "shows " + observation + ", but " + attribute + " must be one of " + candidates + " for " + email);
            return;
        }
        for (Interval event : matches.getFirst().requiredEvents()) {
            if (matches.stream().allMatch(match -> match.requiredEvents().contains(event))) {
                shownNanosByEvent.merge(event, listing.interval().endNanos(), Math::min);
            }
        }
    }

    /** Goes from the newest change to the first that certainly decides {@code attribute} during {@code read}. */
    private List<Candidate> listCandidates(String attribute, EmailHistory email, Interval read) {
        Interval delivery = email.getCreation().interval();
        List<Candidate> candidates = new ArrayList<>();
        List<Interval> requiredReverts = new ArrayList<>();
        for (AttributeChange change :
                changesByAttribute.getOrDefault(attribute, List.of()).reversed()) {
            Interval since = change.since();
            boolean isOutOfRange = since != null
                    && (delivery.precedes(since) || change.interval().precedes(delivery));
            if (isOutOfRange
                    || (change.subjects() != null && !change.subjects().contains(email.subject()))
                    || read.precedes(change.interval())
                    || isFinished(change.revert(), read)) {
                continue;
            }
            Set<Interval> requiredEvents = new HashSet<>(requiredReverts);
            // Mail that arrives during a commit can get the new script before its mailbox is cut over.
            if (since == null || delivery.precedes(change.interval())) {
                requiredEvents.add(change.interval());
            }
            candidates.add(new Candidate(change.value(), requiredEvents));
            boolean isInRange = since == null || (since.precedes(delivery) && delivery.precedes(change.interval()));
            if (isInRange && isFinished(change.interval(), read)) {
                if (read.precedes(change.revert())) {
                    return candidates;
                }
                requiredReverts.add(change.revert());
            }
        }
        List<Candidate> initialValues = attribute.equals(AttributeChange.USER_FILTER)
                ? listCandidates(AttributeChange.ACTIVE_SCRIPT, email, delivery)
                : List.of(new Candidate(0, Set.of()));
        initialValues.forEach(initial -> candidates.add(new Candidate(initial.value(), Set.copyOf(requiredReverts))));
        return candidates;
    }

    private boolean isFinished(Interval event, Interval read) {
        return event.precedes(read) || shownNanosByEvent.getOrDefault(event, Long.MAX_VALUE) < read.startNanos();
    }

    private static boolean isKeyword(String attribute) {
        return !attribute.equals(AttributeChange.SITE_FILTER)
                && !attribute.equals(AttributeChange.USER_FILTER)
                && !attribute.equals(AttributeChange.ACTIVE_SCRIPT);
    }

    private static String getFolder(EmailHistory email, int userFilter) {
        return email.kind().isMisfiled() && EmailModel.isFaulty(userFilter) ? "Archive" : "INBOX";
    }

    private void reportViolation(Promise promise, Listing listing, String evidence) {
        violations.accept(new Violation(promise, listing.describe() + " " + evidence));
    }
}
