package org.mailrewind.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one undo.
 *
 * @param clients all commands that were due during the undo
 * @param groups the same by traffic group
 * @param beforeUndo all commands that were due in the baseline period before it
 */
public record UndoSummary(
        long verbsReplayed,
        double undoSeconds,
        int storageCores,
        long verbsPerSecondPerCore,
        @JsonUnwrapped LatencySummary clients,
        Map<String, LatencySummary> groups,
        LatencySummary beforeUndo,
        Map<String, Long> failures,
        MailboxReads.@Nullable Summary readChanged,
        @JsonUnwrapped Verification verification,
        double verifySeconds,
        JsonNode status) {
    public static UndoSummary of(Round round) {
        UndoExecution execution = round.requireExecution();
        long fromMillis = Interval.roundDown(execution.startMillis());
        long toMillis = Interval.roundDown(execution.endMillis()) + Interval.LENGTH_MILLIS;
        Set<String> groupNames = round.intervals().keySet();
        Map<String, LatencySummary> groups = new TreeMap<>();
        groupNames.forEach(name -> groups.put(name, round.summarize(List.of(name), fromMillis, toMillis)));
        long verbsReplayed = execution.status().required("verbs_replayed").asLong();
        return new UndoSummary(
                verbsReplayed,
                execution.computeSeconds(),
                execution.storageCores(),
                Math.round(verbsReplayed / execution.computeSeconds() / execution.storageCores()),
                round.summarize(groupNames, fromMillis, toMillis),
                groups,
                round.summarize(groupNames, fromMillis - execution.baselineMillis(), fromMillis),
                round.failures(),
                round.reads() == null ? null : round.reads().summarize(),
                round.verification(),
                round.verifySeconds(),
                execution.status());
    }

    public String describe() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "Undo      %,d verbs in %.2f s: %,d verbs/s per storage core (%d cores)%n"
                        + "Changed   %,d of %,d mailboxes; %,d compensations%n",
                verbsReplayed,
                undoSeconds,
                verbsPerSecondPerCore,
                storageCores,
                status.path("mailboxes_changed").asLong(),
                status.path("mailboxes_total").asLong(),
                status.path("compensations").asLong()));
        text.append("Before    " + beforeUndo.describe() + "\nDuring    " + clients.describe() + "\n");
        text.append(compareLatencies("delivery", beforeUndo.delivery(), clients.delivery()))
                .append(compareLatencies("read", beforeUndo.read(), clients.read()))
                .append(compareLatencies("write", beforeUndo.write(), clients.write()));
        if (groups.size() > 1) {
            groups.forEach((name, summary) -> text.append("  " + name + ": " + summary.describe() + "\n"));
        }
        failures.forEach((description, count) -> text.append("  " + count + " times: " + description + "\n"));
        if (readChanged != null) {
            text.append("Read      " + readChanged.describe() + "\n");
        }
        return text + "Verified  " + verification.describe();
    }

    private static String compareLatencies(String className, Percentiles before, Percentiles during) {
        return "  " + className + ": " + during.describe() + "; before: " + before.describe() + "\n";
    }
}
