package org.mailrewind.sieve;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;

/**
 * Reads the result of {@code spamtest} (RFC 5235) from the header fields of rspamd and SpamAssassin. The mapping has no
 * setting, because a replay must get the same result on every node and at any later time.
 */
final class SpamScore {
    /** The score of certain spam in a field that names no threshold: rspamd's default for rejecting. */
    private static final double DEFAULT_THRESHOLD = 15;

    private static final String NUMBER = "([+-]?\\d{1,9}(?:\\.\\d{1,9})?)";
    private static final Pattern SCORE = Pattern.compile("(?:^|\\[|\\b(?:score|hits)=)" + NUMBER);
    private static final Pattern THRESHOLD = Pattern.compile("(?:\\d ?/ ?|\\brequired=)" + NUMBER);
    private static final List<String> SCORE_FIELDS =
            List.of("X-Spamd-Result", "X-Spam-Status", "X-Rspamd-Score", "X-Spam-Score");
    private static final List<String> LEVEL_FIELDS = List.of("X-Spam-Level");

    /** Keeps a product such as 0.29 * 100 from being rounded down. */
    private static final double ROUNDING_MARGIN = 0.001;

    private SpamScore() {}

    static void declareFields(ScanPlan.Builder plan) {
        plan.addUnindexedHeaders(SCORE_FIELDS);
        plan.addUnindexedHeaders(LEVEL_FIELDS);
    }

    static boolean mayBeRead(ScanPlan plan) {
        return LEVEL_FIELDS.stream().allMatch(plan::mayReadField)
                && SCORE_FIELDS.stream().allMatch(plan::mayReadField);
    }

    /** Returns 1 to 10, or 0 to 100 with {@code percent}; empty if no scanner has seen the email. */
    static List<ByteRange> readResult(Evaluation evaluation, boolean percent) {
        OptionalDouble ratio = computeRatio(evaluation);
        if (ratio.isEmpty()) {
            return List.of();
        }
        double clamped = Math.clamp(ratio.getAsDouble(), 0.0, 1.0);
        int result = (int) ((percent ? clamped * 100 : clamped * 9 + 1) + ROUNDING_MARGIN);
        return List.of(ByteRange.of(Integer.toString(result)));
    }

    /** The highest ratio counts, so a sender's own field cannot lower the result of a field that names its threshold. */
    private static OptionalDouble computeRatio(Evaluation evaluation) {
        DoubleStream.Builder ratios = DoubleStream.builder();
        DoubleStream.Builder bareScores = DoubleStream.builder();
        // X-Spam-Level has one asterisk for each whole point.
        Map<Long, Double> thresholdsByWholeScore = new HashMap<>();
        evaluation.decodeFields(SCORE_FIELDS).forEach(value -> {
            String text = value.toString();
            Matcher scoreMatch = SCORE.matcher(text);
            if (scoreMatch.find()) {
                double score = Double.parseDouble(scoreMatch.group(1));
                Matcher thresholdMatch = THRESHOLD.matcher(text);
                double threshold = thresholdMatch.find() ? Double.parseDouble(thresholdMatch.group(1)) : 0;
                if (threshold > 0) {
                    ratios.add(score / threshold);
                    thresholdsByWholeScore.merge((long) score, threshold, Math::min);
                    if (score > 0 && score == Math.rint(score)) {
                        // SpamAssassin prints 15.96 as 16.0, beside 15 asterisks.
                        thresholdsByWholeScore.merge((long) score - 1, threshold, Math::min);
                    }
                } else {
                    bareScores.add(score);
                }
            }
        });
        evaluation.decodeFields(LEVEL_FIELDS).forEach(asterisks -> bareScores.add(asterisks.getLength()));
        Map<Long, Double> thresholds =
                evaluation.getVersion().isAtLeast(DecodingVersion.RELEASE_0_4) ? thresholdsByWholeScore : Map.of();
        bareScores
                .build()
                .forEach(score -> ratios.add(score / thresholds.getOrDefault((long) score, DEFAULT_THRESHOLD)));
        return ratios.build().max();
    }
}
