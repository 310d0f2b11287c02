package org.mailrewind.replay;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.mailrewind.model.Address;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.mailbox.MailboxReplay;

/**
 * Measures the CPU time of parsing, replaying and comparing serialized histories, and of building their notices, on one
 * thread and without filter or storage. A fifth of the verbs are deliveries; the argument is the percentage of them
 * that the faulty filter sent to Junk. journal/design/streaming-replay.md has the command and the results.
 */
final class ReplayBenchmark {
    private static final int MAILBOX_COUNT = 4000;
    private static final int DELIVERIES_PER_MAILBOX = 50;
    private static final Address ADDRESS = new Address("ada.lovelace@example.org");
    private static final Verdict INBOX = TestVerbs.parseVerdict("INBOX");
    private static final Verdict JUNK = TestVerbs.parseVerdict("Junk $Junk");

    private record Input(TestMailbox mailbox, ReplayPlan plan, List<byte[]> records) {}

    private ReplayBenchmark() {}

    public static void main(String[] arguments) throws InvalidProtocolBufferException {
        SplittableRandom random = new SplittableRandom(1);
        List<Input> inputs = new ArrayList<>();
        for (int index = 0; index < MAILBOX_COUNT; index++) {
            inputs.add(createInput(random, Integer.parseInt(arguments[0])));
        }
        long verbCount =
                inputs.stream().mapToLong(input -> input.records().size()).sum();
        long sizeBytes = inputs.stream()
                .flatMap(input -> input.records().stream())
                .mapToLong(bytes -> bytes.length)
                .sum();
        System.out.printf(Locale.ROOT, "%d verbs, %d bytes per record%n", verbCount, sizeBytes / verbCount);
        for (int round = 0; round < 10; round++) {
            measureRound(inputs, verbCount);
        }
    }

    private static void measureRound(List<Input> inputs, long verbCount) throws InvalidProtocolBufferException {
        long startNanos = getCpuNanos();
        long imageCount = 0;
        for (Input input : inputs) {
            for (byte[] bytes : input.records()) {
                imageCount += HistoryRecord.parseFrom(bytes).getImagesCount();
            }
        }
        long parsedNanos = getCpuNanos();
        List<MailboxDiff> diffs = new ArrayList<>();
        for (Input input : inputs) {
            MailboxReplay replay = new MailboxReplay(
                    input.plan(), (_, _, _) -> INBOX, (_, _, _) -> INBOX, input.mailbox(), List.of(), null);
            replay.catchUp(input.mailbox());
            diffs.add(replay.computeDiff(input.mailbox()));
        }
        long replayedNanos = getCpuNanos();
        long noticeBytes = 0;
        for (MailboxDiff diff : diffs) {
            noticeBytes += new Notice(
                            1,
                            ADDRESS,
                            1_800_000_000_000L,
                            diff,
                            _ -> "Minutes of the quarterly planning meeting",
                            false)
                    .toBytes()
                    .length;
        }
        long endNanos = getCpuNanos();
        System.out.printf(
                Locale.ROOT,
                "parse %d ns/verb (%d images); parse, replay and diff %d ns/verb; notice %d ns, %d bytes, %.1f changes%n",
                (parsedNanos - startNanos) / verbCount,
                imageCount,
                (replayedNanos - parsedNanos) / verbCount,
                (endNanos - replayedNanos) / diffs.size(),
                noticeBytes / diffs.size(),
                diffs.stream().mapToInt(MailboxDiff::getChangesCount).average().orElseThrow());
    }

    private static Input createInput(SplittableRandom random, int misfiledPercent) {
        TestMailbox mailbox = new TestMailbox();
        mailbox.position = 50_000_000;
        ReplayPlan plan = mailbox.createPlan(mailbox.createFilterRepair(mailbox.position));
        Envelope envelope = Envelope.newBuilder()
                .setSender("charles.babbage@example.com")
                .setRecipient(ADDRESS.value())
                .build();
        for (int index = 0; index < DELIVERIES_PER_MAILBOX; index++) {
            Verdict verdict = random.nextInt(100) < misfiledPercent ? JUNK : INBOX;
            Deliver.Builder deliver = Deliver.newBuilder()
                    .setEnvelope(envelope)
                    .setSizeBytes(75_000)
                    .setFilterVersion(2)
                    .setVerdict(verdict);
            MessageId id = MessageId.of(
                    mailbox.log(Verb.newBuilder().setDeliver(deliver)).getPosition(), 0);
            mailbox.log(TestVerbs.fetchMetadata(), id);
            mailbox.log(TestVerbs.fetchBody(), id);
            mailbox.log(TestVerbs.addFlags("\\Seen"), id);
            mailbox.log(random.nextInt(5) == 0 ? TestVerbs.moveTo("Archive") : TestVerbs.addFlags("\\Answered"), id);
        }
        List<byte[]> records = mailbox.history.stream()
                .map(record ->
                        record.toBuilder().setTimeMs(1_800_000_000_000L).build().toByteArray())
                .toList();
        mailbox.history.clear();
        return new Input(mailbox, plan, records);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
