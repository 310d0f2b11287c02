package org.mailrewind.admin.incident;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.mailrewind.client.proto.ActivityCount;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.SymbolWeights;
import org.mailrewind.model.ActivityKind;

/**
 * One domain's uneven traffic: wanted mail follows the working day while spam does not, both drift, lists send to many recipients
 * at once, and now and then one user sorts a folder message by message.
 */
final class SimulatedTraffic {
    static final long NOW_MS = Duration.ofDays(100).plusHours(15).toMillis();
    private static final long STEP_MS = 10_000;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /** During the fault, {@code lostShare} of the wanted mail goes to Junk, and {@code passedShare} of the spam to INBOX. */
    record Fault(long startMs, long endMs, double lostShare, double passedShare, double invoiceWeight) {
        static final Fault NONE = new Fault(0, 0, 0, 0, 0);
    }

    private final SplittableRandom random;
    private final double peakEmailsPerMinute;
    private final List<Fault> faults;
    private long forcedHashBits;
    private long[] counts = new long[0];
    private long[] sourceMasks = new long[0];

    SimulatedTraffic(long seed, double peakEmailsPerMinute, Fault... faults) {
        this.random = new SplittableRandom(seed);
        this.peakEmailsPerMinute = peakEmailsPerMinute;
        this.faults = List.of(faults);
    }

    /** Imitates the rows of feature level 4. */
    SimulatedTraffic withOddHashes() {
        forcedHashBits = 1;
        return this;
    }

    List<Incident> findIncidents(List<Cause.Filter> filters) {
        Timeline timeline =
                Timeline.createUntilNow(NOW_MS - Duration.ofHours(30).toMillis(), NOW_MS);
        return Incident.findIncidents(
                generateActivity(timeline), generateActivity(timeline.shiftToPreviousDay()), filters);
    }

    private Activity generateActivity(Timeline timeline) {
        Activity activity = new Activity(timeline);
        double spamDrift = 0;
        long sortingEndMs = 0;
        long sortingUser = 0;
        for (long timeMs = timeline.getStartMs(0); timeMs < timeline.boundsMs().getLast(); timeMs += STEP_MS) {
            counts = new long[ActivityKind.values().length];
            sourceMasks = new long[counts.length];
            spamDrift = 0.995 * spamDrift + 0.02 * random.nextGaussian();
            double dayLevel = 0.55 - 0.45 * Math.cos(2 * Math.PI * (timeMs % DAY_MS - 2 * 3_600_000L) / DAY_MS);
            double wantedCount = peakEmailsPerMinute / 6 * 0.75 * dayLevel * Math.exp(0.3 * random.nextGaussian());
            double spamCount = peakEmailsPerMinute / 6 * 0.25 * Math.exp(spamDrift + 0.3 * random.nextGaussian());
            Fault fault = findFault(timeMs);
            boolean isFaulty = !fault.equals(Fault.NONE);
            double lostCount = wantedCount * (isFaulty ? fault.lostShare() : 0.005);
            double passedCount = spamCount * (isFaulty ? fault.passedShare() : 0.02);
            addEvents(ActivityKind.INBOX, wantedCount - lostCount + passedCount);
            addEvents(ActivityKind.JUNK, spamCount - passedCount + lostCount);
            addEvents(ActivityKind.DISCARDED, 0.05 * spamCount);
            addEvents(ActivityKind.MOVED_OUT_OF_JUNK, 0.2 * dayLevel * lostCount);
            addEvents(ActivityKind.MOVED_INTO_JUNK, 0.2 * dayLevel * passedCount);
            if (random.nextInt(500) == 0) {
                // Each of 48 shards counts the email twice at most.
                addSource(
                        List.of(ActivityKind.INBOX, ActivityKind.JUNK, ActivityKind.OTHER_FOLDER)
                                .get(random.nextInt(3)),
                        Math.min(96, random.nextInt(20, 2000)),
                        random.nextLong());
            }
            if (random.nextInt(2000) == 0) {
                sortingEndMs = timeMs + random.nextLong(900_000);
                sortingUser = random.nextLong();
            }
            if (timeMs < sortingEndMs) {
                addSource(ActivityKind.MOVED_INTO_JUNK, 1, sortingUser);
            }
            int searchResult = Collections.binarySearch(timeline.boundsMs(), timeMs);
            int bucketIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
            ControlResponse.Builder page = ControlResponse.newBuilder()
                    .addActivityCounts(ActivityCount.newBuilder()
                            .setDomain("example.com")
                            .setBucketIndex(bucketIndex)
                            .addAllCounts(LongStream.of(counts).boxed().toList())
                            .addAllSourceMasks(
                                    LongStream.of(sourceMasks).boxed().toList()));
            if (counts[ActivityKind.JUNK.getIndex()] > 0) {
                page.addSymbolWeights(createSample("BAYES_SPAM", bucketIndex, 5.1 * Math.pow(random.nextDouble(), 0.2)))
                        .addSymbolWeights(createSample(
                                "INVOICE",
                                bucketIndex,
                                isFaulty && fault.invoiceWeight() != 0 ? fault.invoiceWeight() : 0.7));
            }
            activity.addPage(page.build());
        }
        return activity;
    }

    private Fault findFault(long timeMs) {
        return faults.stream()
                .filter(fault -> timeMs >= fault.startMs() && timeMs < fault.endMs())
                .findFirst()
                .orElse(Fault.NONE);
    }

    private static SymbolWeights.Builder createSample(String symbol, int bucketIndex, double weight) {
        return SymbolWeights.newBuilder()
                .setSymbol(symbol)
                .setBucketIndex(bucketIndex)
                .setSampleCount(1)
                .setMinWeight(weight)
                .setMaxWeight(weight);
    }

    /** Adds a Poisson number of events, each from its own source. */
    private void addEvents(ActivityKind kind, double meanCount) {
        for (double sum = random.nextExponential(); sum < meanCount; sum += random.nextExponential()) {
            addSource(kind, 1, random.nextLong());
        }
    }

    private void addSource(ActivityKind kind, int eventCount, long sourceHash) {
        counts[kind.getIndex()] += eventCount;
        sourceMasks[kind.getIndex()] |= 1L << ((kind.isVerdict() ? sourceHash | forcedHashBits : sourceHash) & 63);
    }
}
