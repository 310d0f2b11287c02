package org.mailrewind.faulttests.history;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The bodies that clients have fetched from one mailbox. Thread-safe.
 *
 * @param unfinishedCount the fetches that are running or have failed, each of which may have shown any body
 */
public record BodyFetches(Set<String> subjects, AtomicInteger unfinishedCount) {
    BodyFetches() {
        this(ConcurrentHashMap.newKeySet(), new AtomicInteger());
    }

    public void recordStart() {
        unfinishedCount.incrementAndGet();
    }

    public void recordSuccess(Listing listing) {
        listing.messages().forEach(message -> subjects.add(message.subject()));
        unfinishedCount.decrementAndGet();
    }

    public boolean mayHaveShown(String subject) {
        return unfinishedCount.get() > 0 || subjects.contains(subject);
    }
}
