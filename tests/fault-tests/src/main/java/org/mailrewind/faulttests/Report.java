package org.mailrewind.faulttests;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.mailrewind.faulttests.check.Violation;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.UndoHistory;
import org.mailrewind.faulttests.history.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counts and violations of one run. Only the main thread uses it. */
final class Report {
    private static final Logger LOG = LoggerFactory.getLogger(Report.class);
    private static final int MAX_LOGGED_VIOLATIONS_PER_PROMISE = 5;

    private final Map<String, Map<String, Long>> sections = new TreeMap<>();

    void countFault(String kind, String target, String undoState) {
        addCount("totals", "faults", 1);
        addCount("faults_by_kind", kind, 1);
        addCount("faults_by_target", target, 1);
        addCount("faults_by_undo_state", undoState, 1);
    }

    /** Counts a fault that began after a follower had accepted mailboxes in the running phase. */
    void countFollowerFault(String undoState, boolean onFollower) {
        addCount("faults_during_follower_work", undoState + (onFollower ? "_on_that_follower" : "_on_another_node"), 1);
    }

    void countFollowerMailboxes(String undoState, long count) {
        addCount("follower_mailboxes", undoState, count);
    }

    void countUndo(UndoHistory undo, UndoPlan plan) {
        addCount("undos_by_commit_mode", plan.commitMode().name(), 1);
        addCount("undos_by_kind", undo.repair().kind().name(), 1);
        addCount("totals", "undos_revised", plan.revised() ? 1 : 0);
        addCount("totals", undo.commit() == null ? "undos_aborted" : "undos_committed", 1);
    }

    void addTotal(String name, long count) {
        addCount("totals", name, count);
    }

    void countTraffic(MailboxHistory mailbox) {
        addCount("totals", "listings", mailbox.listings().size());
        mailbox.listings()
                .forEach(listing ->
                        addCount("listings_by_source", listing.source().name(), 1));
        mailbox.idleDelays()
                .forEach(delay -> getSection("maxima")
                        .merge("idle_delay_millis", delay.toDuration().toMillis(), Math::max));
        addCount("totals", "searches", mailbox.searches().size());
        addCount(
                "totals",
                "searches_with_match",
                mailbox.searches().stream()
                        .filter(search -> search.matchCount() > 0)
                        .count());
        mailbox.settingAccesses()
                .forEach(access -> addCount("totals", access.write() ? "setting_writes" : "setting_reads", 1));
        addCount(
                "totals",
                "emails_in_follow_ups",
                mailbox.followUps().stream()
                        .flatMap(notice -> notice.compensationBySubject().keySet().stream())
                        .distinct()
                        .count());
        addCount("totals", "emails", mailbox.emailsBySubject().size());
        mailbox.emailsBySubject().values().stream()
                .flatMap(email -> email.writes().stream())
                .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
                .forEach(write -> addCount(
                        write.cancellingGeneration() == Write.NEVER_CANCELLED ? "writes_by_verb" : "cancelled_writes",
                        write.verb().name(),
                        1));
        mailbox.emailsBySubject().values().stream()
                .flatMap(email -> email.writes().stream())
                .filter(write -> write.targetCount() > 1)
                .forEach(write -> addCount(
                        write.verb() == Write.Verb.CREATE
                                ? "targets_of_multi_recipient_deliveries"
                                : write.targetCount() > Write.MAX_ATOMIC_MESSAGE_COUNT
                                        ? "targets_of_paged_writes"
                                        : "targets_of_multi_message_writes",
                        write.outcome().name(),
                        1));
        for (Attempt attempt : mailbox.attempts()) {
            addCount(
                    "totals",
                    attempt.write() ? "writes_" + attempt.outcome().name().toLowerCase(Locale.ROOT) : "reads_failed",
                    1);
        }
    }

    void addViolation(String context, Violation violation) {
        if (addCount("violations", violation.promise().name(), 1) <= MAX_LOGGED_VIOLATIONS_PER_PROMISE) {
            LOG.error("VIOLATION of {} in {}: {}", violation.promise(), context, violation.evidence());
        }
    }

    boolean hasViolations() {
        return sections.containsKey("violations");
    }

    long countViolations() {
        return sections.getOrDefault("violations", Map.of()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    String formatJson() {
        return new ObjectMapper().valueToTree(sections).toString();
    }

    private long addCount(String section, String name, long count) {
        return getSection(section).merge(name, count, Long::sum);
    }

    private Map<String, Long> getSection(String section) {
        return sections.computeIfAbsent(section, _ -> new TreeMap<>());
    }
}
