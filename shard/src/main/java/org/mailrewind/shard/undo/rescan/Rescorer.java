package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.RescoreRequest;
import org.mailrewind.shard.proto.RescoreResult;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScanRecord;
import org.mailrewind.shard.proto.ScannedEmail;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;

/** Has one shard's emails scored from their recorded symbols, and checks a sample with real scans. One thread uses it at a time. */
final class Rescorer {
    // For each pair of old and new action, so that a rare change is checked as well as a common one.
    private static final int INITIAL_SAMPLE_COUNT = 4;
    private static final int SAMPLE_INTERVAL = 1000;

    /** {@code unscoredEmails} need a scan. If {@code refusal} is not empty, the rescore must end. */
    record Result(List<ScannedEmail> answers, List<PendingEmail> unscoredEmails, String refusal) {}

    private final ShardContext shard;
    private final SpamScanner scanner;
    private final EmailScan scan;
    private final CandidateFilters filters;
    private Map<String, Integer> countsByTransition = new HashMap<>();

    Rescorer(ShardContext shard, SpamScanner scanner, EmailScan scan, ResolvedRepair repair) {
        this.shard = shard;
        this.scanner = scanner;
        this.scan = scan;
        try (ShardView view = shard.openView()) {
            filters = new CandidateFilters(view, repair);
        }
    }

    Result rescoreEmails(List<PendingEmail> emails) throws IOException, InterruptedException {
        List<PendingEmail> unscoredEmails = new ArrayList<>();
        List<PendingEmail> postedEmails = new ArrayList<>();
        List<RescoreResult> results = new ArrayList<>();
        emails.stream().filter(email -> findInput(email) == null).forEach(unscoredEmails::add);
        // rspamd decides per request whether it evaluates the composites again after the postfilters.
        for (boolean hasLateSymbols : List.of(false, true)) {
            RescoreRequest.Builder request = RescoreRequest.newBuilder();
            for (PendingEmail email : emails) {
                ScanRecord input = findInput(email);
                if (input != null && RecordedScan.hasLateSymbols(input) == hasLateSymbols) {
                    postedEmails.add(email);
                    request.addRecords(input);
                }
            }
            if (request.getRecordsCount() > 0) {
                results.addAll(scanner.rescore(request.build()));
            }
        }
        List<ScannedEmail> answers = new ArrayList<>();
        // A retry after a failed scan must check the same sample.
        Map<String, Integer> counts = new HashMap<>(countsByTransition);
        for (int index = 0; index < results.size(); index++) {
            PendingEmail email = postedEmails.get(index);
            RescoreResult result = results.get(index);
            RecordedScan recorded = Objects.requireNonNull(email.recorded());
            try {
                ScanAnswer answer = findUsableAnswer(email, recorded, result);
                if (answer == null) {
                    unscoredEmails.add(email);
                    continue;
                }
                String transition = recorded.wasSpam() + result.getAction();
                int count = counts.getOrDefault(transition, 0);
                if (count < INITIAL_SAMPLE_COUNT || count % SAMPLE_INTERVAL == 0) {
                    String refusal = compareWithScan(email, recorded, result, answer);
                    if (!refusal.isEmpty()) {
                        return new Result(List.of(), List.of(), refusal);
                    }
                }
                counts.put(transition, count + 1);
                answers.add(PendingEmail.assignAnswer(email.members(), answer));
            } catch (UnknownInputException _) {
                unscoredEmails.add(email);
            }
        }
        countsByTransition = counts;
        return new Result(answers, unscoredEmails, "");
    }

    private static @Nullable ScanRecord findInput(PendingEmail email) {
        return email.recorded() == null ? null : email.recorded().findRescoreInput();
    }

    private @Nullable ScanAnswer findUsableAnswer(PendingEmail email, RecordedScan recorded, RescoreResult result)
            throws IOException, UnknownInputException {
        if (result.getAction().isEmpty() || result.getAction().equals(RspamdReply.REWRITE_SUBJECT)) {
            return null;
        }
        ScanAnswer answer = recorded.createRescoreAnswer(RspamdReplies.convertResult(result));
        try (ShardView view = shard.openView()) {
            return filters.mayDiscard(view, email, answer) ? null : answer;
        }
    }

    /** Returns the refusal, or the empty string if a real scan agrees with {@code answer}. */
    private String compareWithScan(PendingEmail email, RecordedScan recorded, RescoreResult result, ScanAnswer answer)
            throws IOException, InterruptedException, UnknownInputException {
        RspamdReply reply = scan.scanRecorded(email);
        if (reply == null) {
            throw new UnknownInputException("its body is not the recorded one");
        }
        ScanAnswer scanAnswer = recorded.createScanAnswer(reply);
        boolean hasSameAction = reply.action().equals(result.getAction());
        try (ShardView view = shard.openView()) {
            if (hasSameAction && filters.haveSameVerdicts(view, email.members().getFirst(), answer, scanAnswer)) {
                return "";
            }
        }
        List<String> recordedNames =
                List.of(result.getSymbolNames().toStringUtf8().split(" "));
        Set<String> scannedNames = reply.scoresBySymbol().keySet();
        return "a scan of " + email.describeEmail()
                + (hasSameAction
                        ? " gets another verdict from the filter than its rescore"
                        : " has the action '" + reply.action() + "', but its rescore '" + result.getAction() + "'")
                + ". Symbols only in the scan: " + subtractNames(scannedNames, recordedNames)
                + "; only in the rescore: " + subtractNames(recordedNames, scannedNames)
                + ". More than weights, thresholds and composites has changed, so use --rescan";
    }

    private static List<String> subtractNames(Collection<String> names, Collection<String> removedNames) {
        return names.stream()
                .filter(name -> !removedNames.contains(name))
                .sorted()
                .toList();
    }
}
