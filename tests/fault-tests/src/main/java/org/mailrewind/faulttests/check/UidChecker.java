package org.mailrewind.faulttests.check;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Timelines;

/** Requires the UID guarantees of RFC 9051 2.3.1.1, across front-ends and undos. */
final class UidChecker implements Checker {
    private static final Comparator<Listing> END_ORDER =
            Comparator.comparingLong(listing -> listing.interval().endNanos());

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        mailbox.sortListingsByStart().stream()
                .collect(Collectors.groupingBy(Listing::folder))
                .values()
                .forEach(listings -> {
                    checkUidValidity(listings, timelines.forcedRecoveries(), violations);
                    checkFolder(listings, violations);
                });
    }

    /** UIDVALIDITY may only rise, and only once in each of {@code forcedRecoveries}. */
    private static void checkUidValidity(
            List<Listing> listings, List<Interval> forcedRecoveries, Consumer<Violation> violations) {
        NavigableMap<Long, List<Listing>> listingsByUidValidity =
                new TreeMap<>(listings.stream().collect(Collectors.groupingBy(Listing::uidValidity)));
        Queue<Interval> unusedRecoveries = new ArrayDeque<>(forcedRecoveries);
        while (listingsByUidValidity.size() > 1) {
            Listing lower = listingsByUidValidity.pollFirstEntry().getValue().getLast();
            Listing higher = Collections.min(listingsByUidValidity.firstEntry().getValue(), END_ORDER);
            unusedRecoveries.removeIf(unused -> unused.precedes(lower.interval()));
            Interval recovery = unusedRecoveries.poll();
            if (recovery == null
                    || higher.interval().precedes(recovery)
                    || higher.interval().precedes(lower.interval())) {
                violations.accept(new Violation(
                        Promise.UID_VALIDITY_IS_CONSTANT,
                        lower.describe() + " has UIDVALIDITY " + lower.uidValidity() + ", and " + higher.describe()
                                + " has " + higher.uidValidity()));
            }
        }
    }

    private static void checkFolder(List<Listing> listings, Consumer<Violation> violations) {
        Map<Long, String> emailIdsByUid = new HashMap<>();
        Queue<Listing> pending = new PriorityQueue<>(END_ORDER);
        Listing previous = null;
        for (Listing listing : listings) {
            long lastUid = 0;
            for (Listing.Message message : listing.messages()) {
                String firstId = emailIdsByUid.computeIfAbsent(message.uid(), _ -> message.emailId());
                if (message.uid() <= lastUid || !firstId.equals(message.emailId())) {
                    violations.accept(new Violation(
                            Promise.UIDS_ASCEND,
                            listing.describe() + " shows " + message + " after UID " + lastUid
                                    + "; its UID first named " + firstId));
                }
                lastUid = message.uid();
            }
            while (!pending.isEmpty() && pending.element().interval().precedes(listing.interval())) {
                previous = pending.remove();
            }
            if (previous != null) {
                checkSuccessor(previous, listing, violations);
            }
            pending.add(listing);
        }
    }

    /** A client that has synchronized up to some UID never looks below it again, so nothing may appear there. */
    private static void checkSuccessor(Listing previous, Listing listing, Consumer<Violation> violations) {
        Set<Long> previousUids =
                previous.messages().stream().map(Listing.Message::uid).collect(Collectors.toSet());
        long nextUid = Math.max(previous.uidNext(), previousUids.isEmpty() ? 0 : Collections.max(previousUids) + 1);
        if (listing.uidNext() != 0 && listing.uidNext() < nextUid) {
            violations.accept(new Violation(
                    Promise.UIDS_ASCEND,
                    listing.describe() + " has UIDNEXT " + listing.uidNext() + " after " + nextUid + " in "
                            + previous.describe()));
        }
        for (Listing.Message message : listing.messages()) {
            if (message.uid() < nextUid && !previousUids.contains(message.uid())) {
                violations.accept(new Violation(
                        Promise.UIDS_ASCEND,
                        listing.describe() + " shows the new " + message + " below UID " + nextUid + " of "
                                + previous.describe()));
            }
        }
    }
}
