package org.mailrewind.replay.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.replay.Repair;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.plan.ActiveRepairs.BoundedRepair;

/** The undos that have cut one mailbox over within the replayed history, and their spans. */
public final class Spans {
    private record Span(long undo, long firstPosition, long cutoverPosition, RulesVersion rules) {
        boolean isOfEarlierRelease() {
            return !rules.isAtLeast(RulesVersion.V4);
        }

        boolean contains(long position) {
            return firstPosition <= position && position <= cutoverPosition;
        }
    }

    /** In the order of their cutovers. */
    private final List<Span> spans = new ArrayList<>(0);

    private final List<BoundedRepair> repairs = new ArrayList<>(0);
    private long endPosition = Long.MAX_VALUE;
    private long firstCurrentCutoverPosition = Long.MAX_VALUE;

    Spans(ReplayPlan plan, List<HistoryRecord> layoutIndex) {
        for (HistoryRecord entry : layoutIndex) {
            if (!entry.getVerb().hasCutover()) {
                continue;
            }
            Cutover cutover = entry.getVerb().getCutover();
            if (cutover.getUndo() == plan.getOpenRepair().undo()) {
                endPosition = entry.getPosition();
                break;
            }
            Repair repair = plan.getCommittedRepair(cutover.getUndo());
            RulesVersion rules = RulesVersion.fromStoredNumber(cutover.getDiff().getRulesVersion());
            repairs.add(new BoundedRepair(repair, entry.getPosition()));
            long startPosition = Math.max(plan.findSpanStart(repair), plan.getStartPosition());
            spans.add(new Span(repair.undo(), startPosition + 1, entry.getPosition(), rules));
            if (!spans.getLast().isOfEarlierRelease()) {
                firstCurrentCutoverPosition = Math.min(firstCurrentCutoverPosition, entry.getPosition());
            }
        }
    }

    /** Returns the position of the mailbox's Cutover for the open undo, or {@link Long#MAX_VALUE} before it. */
    public long getEndPosition() {
        return endPosition;
    }

    /** Rule 3: returns the first position to replay for a difference at {@code position}. */
    long findStart(long position) {
        long start = position;
        for (int index = spans.size() - 1; index >= 0; index--) {
            start = spans.get(index).contains(start) ? spans.get(index).firstPosition() : start;
        }
        return start;
    }

    /** Returns whether {@code position} is in the span of an undo from before release 0.4.0 that satisfies {@code isSelected}. */
    public boolean isInSpanOfEarlierRelease(long position, LongPredicate isSelected) {
        for (int index = 0; index < spans.size(); index++) {
            Span span = spans.get(index);
            if (span.isOfEarlierRelease() && span.contains(position) && isSelected.test(span.undo())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code position} is in the span of an undo whose results the present rules may not reproduce. */
    public boolean isInSpanOfOlderRules(long position) {
        for (int index = 0; index < spans.size(); index++) {
            if (spans.get(index).rules() != RulesVersion.LATEST
                    && spans.get(index).contains(position)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code undo} cut the mailbox over under a version before {@code rules}. */
    public boolean hasCutoverBefore(long undo, RulesVersion rules) {
        return spans.stream()
                .anyMatch(span -> span.undo() == undo && !span.rules().isAtLeast(rules));
    }

    public boolean hasSpanOfOlderRules() {
        for (int index = 0; index < spans.size(); index++) {
            if (spans.get(index).rules() != RulesVersion.LATEST) {
                return true;
            }
        }
        return false;
    }

    public boolean hasSpanOfEarlierRelease() {
        return spans.stream().anyMatch(Span::isOfEarlierRelease);
    }

    /** Returns whether a Cutover shows that the verb at {@code position} ran under the present rules. */
    public boolean followsCurrentCutover(long position) {
        return position > firstCurrentCutoverPosition;
    }

    boolean followsCutover(long position) {
        return !spans.isEmpty() && position > spans.getFirst().cutoverPosition();
    }

    public boolean precedesCutover(long position) {
        return !spans.isEmpty() && position < spans.getLast().cutoverPosition();
    }

    List<BoundedRepair> listRepairs() {
        return repairs;
    }
}
