package org.mailrewind.faulttests.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Repair;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;

/**
 * Requires that each listing shows each email as it is after some prefix of its writes, on some timeline.
 *
 * <p>The prefix includes every write that was acknowledged before the listing started, and none that was refused or
 * sent after it ended. The timeline is bounded likewise by the undos' commits. What a listing proves raises the lower
 * bounds of every listing that starts after its end, on any front-end; that covers writes with an unknown outcome and
 * cutovers in progress. When no state within the bounds fits, the nearest one outside names the broken promise.
 */
final class MessageStateChecker implements Checker {
    /** Inclusive bounds on the applied writes and the filter generation. */
    private record Bounds(int minWrites, int maxWrites, int minGeneration, int maxGeneration, boolean shown) {
        Bounds withMinWrites(int count) {
            return new Bounds(count, maxWrites, minGeneration, maxGeneration, shown);
        }
    }

    /** What listings have proved about one email. */
    private record Progress(int writeCount, int generation, boolean shown) {
        static final Progress NONE = new Progress(0, 0, false);

        Progress merge(Progress other) {
            return new Progress(
                    Math.max(writeCount, other.writeCount),
                    Math.max(generation, other.generation),
                    shown || other.shown);
        }
    }

    private record Proof(long endNanos, Map<String, Progress> progressBySubject, int cutoverGeneration) {}

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        Queue<Proof> pendingProofs = new PriorityQueue<>(Comparator.comparingLong(Proof::endNanos));
        Map<String, Progress> progressBySubject = new HashMap<>();
        EmailModel model = new EmailModel(timelines);
        int cutoverGeneration = 0;
        for (Listing listing : mailbox.sortListingsByStart()) {
            while (!pendingProofs.isEmpty()
                    && pendingProofs.element().endNanos() < listing.interval().startNanos()) {
                Proof proof = pendingProofs.remove();
                proof.progressBySubject()
                        .forEach((subject, progress) -> progressBySubject.merge(subject, progress, Progress::merge));
                cutoverGeneration = Math.max(cutoverGeneration, proof.cutoverGeneration());
            }
            pendingProofs.add(checkListing(mailbox, model, listing, progressBySubject, cutoverGeneration, violations));
        }
    }

    private static Proof checkListing(
            MailboxHistory mailbox,
            EmailModel model,
            Listing listing,
            Map<String, Progress> knownProgress,
            int knownCutover,
            Consumer<Violation> violations) {
        Timelines timelines = model.getTimelines();
        Interval read = listing.interval();
        int minGeneration = Math.max(knownCutover, timelines.getLowestGeneration(read));
        int maxGeneration = timelines.getHighestGeneration(read);
        int provedCutover = 0;
        Map<String, List<Listing.Message>> messagesBySubject = new HashMap<>();
        for (Listing.Message message : listing.messages()) {
            if (message.noticeUndoId() != null) {
                int generation = timelines
                        .findUndo(message.noticeUndoId())
                        .map(UndoHistory::generation)
                        .orElse(0);
                provedCutover = Math.max(provedCutover, generation);
            } else if (mailbox.emailsBySubject().containsKey(message.subject())) {
                messagesBySubject
                        .computeIfAbsent(message.subject(), _ -> new ArrayList<>())
                        .add(message);
            } else {
                violations.accept(new Violation(
                        Promise.BYTES_ARE_INTACT, listing.describe() + " has a message that nobody sent: " + message));
            }
        }
        Set<Write> appliedWrites = listAppliedMultiMessageWrites(mailbox, knownProgress);
        Map<String, Progress> provedProgress = new HashMap<>();
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            List<Listing.Message> messages = messagesBySubject.getOrDefault(email.subject(), List.of());
            Progress known = knownProgress.getOrDefault(email.subject(), Progress.NONE);
            Bounds bounds = new Bounds(
                    Math.max(known.writeCount(), email.countAcknowledgedWrites(read)),
                    email.countPossibleWrites(read),
                    Math.max(known.generation(), minGeneration),
                    maxGeneration,
                    known.shown());
            Progress progress = findEarliestMatch(email, listing, messages, bounds, model, timelines::isAborted);
            if (progress == null) {
                violations.accept(new Violation(
                        classifyMismatch(email, listing, messages, bounds, model),
                        listing.describe() + " shows " + messages + " outside " + bounds + " for " + email));
                continue;
            }
            if (email.endsWithUnansweredAtomicWrite()
                    && appliedWrites.contains(email.writes().getLast())
                    && findEarliestMatch(
                                    email,
                                    listing,
                                    messages,
                                    bounds.withMinWrites(email.writes().size()),
                                    model,
                                    timelines::isAborted)
                            == null) {
                violations.accept(new Violation(
                        Promise.MULTI_MESSAGE_WRITE_IS_ATOMIC,
                        listing.describe() + " shows " + messages
                                + " without the last write, which an earlier read showed on another message, for "
                                + email));
            }
            provedProgress.put(email.subject(), progress);
            // Mail that was stored before a commit began can reach that generation only through the cutover.
            Write creation = email.getCreation();
            if (creation.outcome() == Outcome.ACKNOWLEDGED
                    && email.kind() != EmailKind.DISCARDED
                    && progress.generation() > timelines.getHighestGeneration(creation.interval())
                    && progress.generation() > bounds.minGeneration()) {
                provedCutover = Math.max(provedCutover, progress.generation());
            }
        }
        return new Proof(read.endNanos(), provedProgress, provedCutover);
    }

    /** Returns the unanswered IMAP writes to several messages that a listing has shown on at least one of them. */
    private static Set<Write> listAppliedMultiMessageWrites(
            MailboxHistory mailbox, Map<String, Progress> knownProgress) {
        Set<Write> writes = new HashSet<>();
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            if (email.endsWithUnansweredAtomicWrite()
                    && knownProgress
                                    .getOrDefault(email.subject(), Progress.NONE)
                                    .writeCount()
                            == email.writes().size()) {
                writes.add(email.writes().getLast());
            }
        }
        return writes;
    }

    /** Returns the lowest write count and the lowest generation of the states that fit, or null if none does. */
    private static @Nullable Progress findEarliestMatch(
            EmailHistory email,
            Listing listing,
            List<Listing.Message> messages,
            Bounds bounds,
            EmailModel model,
            Predicate<Integer> isExcludedGeneration) {
        if (messages.size() > 1) {
            return null;
        }
        Set<String> flags = messages.isEmpty() ? null : messages.getFirst().flags();
        boolean reinstated = bounds.shown() || flags != null;
        Progress earliest = null;
        for (int generation = bounds.minGeneration(); generation <= bounds.maxGeneration(); generation++) {
            for (int count = bounds.minWrites(); count <= bounds.maxWrites(); count++) {
                if (model.isPossible(
                                predicted -> Objects.equals(flags, predicted),
                                email,
                                count,
                                generation,
                                reinstated,
                                listing.folder())
                        && !isExcludedGeneration.test(generation)) {
                    earliest = earliest == null
                            ? new Progress(count, generation, flags != null)
                            : new Progress(
                                    Math.min(count, earliest.writeCount()), earliest.generation(), flags != null);
                }
            }
        }
        return earliest;
    }

    private static Promise classifyMismatch(
            EmailHistory email, Listing listing, List<Listing.Message> messages, Bounds bounds, EmailModel model) {
        Timelines timelines = model.getTimelines();
        if (listing.source() != Listing.Source.FETCH) {
            return Promise.CLIENT_CACHE_CONVERGES;
        }
        boolean delivered = email.kind().isDelivered();
        if (messages.size() > 1) {
            boolean copied = email.writes().stream()
                    .anyMatch(write ->
                            write.verb() == Write.Verb.COPY && write.argument().equals(listing.folder()));
            return delivered && !copied ? Promise.DELIVERED_EXACTLY_ONCE : Promise.VERB_APPLIES_ONCE;
        }
        int filter = messages.isEmpty()
                ? 0
                : EmailKind.findGeneration(messages.getFirst().flags());
        if (filter > EmailKind.REPLACED_FILTER_OFFSET) {
            return Promise.REPLACED_REPAIR_IS_INVISIBLE;
        }
        UndoHistory undo = timelines.findUndo(filter);
        if (undo != null
                && undo.repair().kind() != Repair.Kind.FULL
                && (undo.commit() == null
                        || !timelines.listFilters(filter, email).contains(filter))) {
            return Promise.UNDO_STAYS_IN_SCOPE;
        }
        Predicate<Bounds> fits = wider -> findEarliestMatch(email, listing, messages, wider, model, _ -> false) != null;
        int minWrites = bounds.minWrites();
        int maxWrites = bounds.maxWrites();
        int minGeneration = bounds.minGeneration();
        int maxGeneration = bounds.maxGeneration();
        boolean shown = bounds.shown();
        if (fits.test(bounds)) {
            return Promise.UNCOMMITTED_UNDO_IS_INVISIBLE;
        }
        if (fits.test(new Bounds(minWrites, maxWrites, minGeneration, maxGeneration, false))) {
            return Promise.SHOWN_MESSAGE_SURVIVES;
        }
        if (fits.test(new Bounds(minWrites, email.writes().size(), minGeneration, maxGeneration, shown))) {
            return Promise.REFUSED_WRITE_HAS_NO_EFFECT;
        }
        if (fits.test(new Bounds(minWrites, maxWrites, timelines.initialGeneration(), maxGeneration, shown))) {
            return Promise.TIMELINE_NEVER_REGRESSES;
        }
        if (fits.test(new Bounds(minWrites, maxWrites, minGeneration, timelines.getLastGeneration(), shown))) {
            return Promise.UNCOMMITTED_UNDO_IS_INVISIBLE;
        }
        if (!fits.test(new Bounds(0, maxWrites, timelines.initialGeneration(), maxGeneration, shown))) {
            return Promise.VERBS_KEEP_THEIR_ORDER;
        }
        if (!listing.quiescent()) {
            return Promise.READS_ARE_NEVER_STALE;
        }
        return delivered && minWrites == 1 ? Promise.DELIVERED_EXACTLY_ONCE : Promise.ACKNOWLEDGED_VERB_SURVIVES;
    }
}
