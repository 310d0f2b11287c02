package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.UidSet;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.SummarizedRecord;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.segment.FieldSet;

class ReplaySegmentsTest extends ShardFixture {
    @Test
    void mergedSegmentsHoldEachMailboxsHistory() throws IOException {
        List<String> addresses = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            addresses.add("user" + index + "@example.org");
            shard.createMailbox(addresses.getLast());
        }
        Random random = new Random(1);
        for (int index = 0; index < 3000; index++) {
            shard.write(Requests.deliver("m" + index).setAddress(addresses.get(random.nextInt(30))), "INBOX");
            if (index % 10 == 9) {
                shard.updateSegments(Long.MAX_VALUE);
            }
        }

        assertThat(shard.listSegmentFiles()).hasSizeBetween(1, 15);
        List<MailboxId> ids =
                addresses.stream().map(Address::new).map(MailboxId::of).sorted().toList();
        try (ShardView view = shard.openReplayView()) {
            assertThat(view.findMailboxIdsWrittenAfter(0))
                    .containsExactly(ids.stream().mapToLong(MailboxId::value).toArray());
            assertThat(view.findMailboxIdsWrittenAfter(2999)).hasSize(1);
            for (MailboxId id : ids) {
                long position = random.nextInt(1000);
                assertThat(readRecords(view.findMailbox(id), position, true))
                        .isNotEmpty()
                        .isEqualTo(readRecords(view.findMailbox(id), position, false));
            }
        }
    }

    @Test
    void everyDamagedColumnFallsBackToTheRows() throws IOException {
        deliverSegments(1, Duration.ZERO);
        Path file = shard.listSegmentFiles().getFirst();
        byte[] intact = Files.readAllBytes(file);
        List<String> expected = readRecordsAndSubjects();

        for (int offset = 0; offset < intact.length; offset += 23) {
            byte[] damaged = intact.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            assertThat(readRecordsAndSubjects()).isEqualTo(expected);
            shard.updateSegments(Long.MAX_VALUE);
        }
    }

    @Test
    void mergeReadsADamagedColumnFromTheRows() throws IOException {
        deliverSegments(1, Duration.ZERO);
        Path file = shard.listSegmentFiles().getFirst();
        List<String> expected = readRecordsAndSubjects();
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, ISO_8859_1).indexOf("Subject: ")] ^= 1;
        Files.write(file, bytes);

        deliverSegments(3, Duration.ZERO);

        assertThat(listSegmentNames()).containsExactly("0-40.replay8");
        assertThat(readRecordsAndSubjects()).startsWith(expected.toArray(String[]::new));
    }

    @Test
    void verbsBeyondTheShapeLimitKeepTheirRows() throws IOException {
        for (int index = 0; index < 700; index++) {
            shard.write(Requests.deliver("m" + index), "x".repeat(200) + index);
        }
        List<String> expected = readRecordsAndSubjects();

        shard.updateSegments(Long.MAX_VALUE);

        assertThat(readRecordsAndSubjects()).isEqualTo(expected);
        assertThat(listSegmentNames()).containsExactly("0-700.replay8");
    }

    @Test
    void fragmentsGiveTheRecordsThatTheRulesRead() throws IOException {
        shard.deliverMany(3, "INBOX");
        shard.write(Requests.deliver("two folders"), "INBOX", "Archive");
        shard.write(Requests.fetch(TestShard.INBOX, UidSet.ALL, ShownLevel.SHOWN_LEVEL_BODY));
        shard.write(Requests.copy(Requests.select(TestShard.INBOX, UidSet.ofRange(2, 3)), "Junk"));
        shard.write(Requests.move(Requests.select(TestShard.JUNK, UidSet.ALL), "Trash"));
        shard.write(Requests.addFlags(Requests.select(TestShard.TRASH, UidSet.ALL), "\\Deleted", "work"));
        shard.write(Requests.expunge(Requests.select(TestShard.TRASH, UidSet.ALL)));
        shard.updateSegments(Long.MAX_VALUE);
        assertThat(countFragmentedRecords()).isEqualTo(9);

        deliverSegments(3, Duration.ZERO);

        assertThat(listSegmentNames()).containsExactly("0-39.replay8");
        assertThat(countFragmentedRecords()).isEqualTo(39);
    }

    @Test
    void verbsBeyondTheFragmentLimitKeepTheirRowsInAMerge() throws IOException {
        shard.deliverMany(1, "INBOX");
        for (int index = 1; index < 400; index++) {
            shard.write(Requests.storeFlags(
                    Requests.select(TestShard.INBOX, UidSet.ALL),
                    FlagOperation.FLAG_OPERATION_REPLACE,
                    "k".repeat(90) + index));
            if (index % 100 == 99) {
                shard.updateSegments(Long.MAX_VALUE);
            }
        }

        assertThat(listSegmentNames()).containsExactly("0-400.replay8");
        assertThat(countFragmentedRecords()).isBetween(100, 300);
    }

    @Test
    void segmentsGiveTheLayoutRecordsOnlyIfTheyCoverThem() throws IOException {
        shard.createMailbox("bob@example.org");
        for (int index = 0; index < 600; index++) {
            shard.write(Requests.createFolder("bob" + index).setAddress("bob@example.org"));
            shard.write(index % 3 == 0 ? Requests.createFolder("ann" + index) : Requests.append("Sent", "m" + index));
            if (index % 250 == 249) {
                shard.updateSegments(Long.MAX_VALUE);
            }
        }
        assertThat(findLayoutRecords(100)).isNull();

        shard.updateSegments(Long.MAX_VALUE);

        assertThat(findLayoutRecords(100))
                .isNotEmpty()
                .isEqualTo(shard.listHistory().stream()
                        .filter(record -> record.getPosition() > 100 && record.getLayoutEventsCount() > 0)
                        .toList());
    }

    @Test
    void readerSkipsExactlyTheVerbsOnOtherEmails() throws IOException {
        shard.deliverMany(3, "INBOX");
        for (int uid : List.of(1, 2, 3, 1, 3)) {
            shard.write(Requests.addFlags(
                    Requests.select(TestShard.INBOX, UidSet.ofRange(uid, uid)),
                    "k" + shard.listHistory().size()));
        }
        shard.updateSegments(Long.MAX_VALUE);
        List<Long> visitedPositions = new ArrayList<>();
        LongSet testedEmailIds = new LongOpenHashSet();
        AtomicInteger skippedCount = new AtomicInteger();
        LongPredicate isNeeded = emailId -> {
            testedEmailIds.add(emailId);
            return emailId == 2;
        };

        try (ShardView view = shard.openReplayView();
                ReplayReader reader = new ReplayReader(view.findMailbox(TestShard.MAILBOX), true)) {
            reader.visitRecords(0, isNeeded, new ReplayReader.RecordVisitor() {
                @Override
                public void visitRecord(byte[] bytes, int start, int end) {
                    visitedPositions.add(
                            new RecordOutline().read(bytes, start, end).getPosition());
                }

                @Override
                public void visitSkippedVerbs(int count) {
                    skippedCount.addAndGet(count);
                }
            });
        }

        assertThat(visitedPositions).containsExactly(1L, 2L, 3L, 5L, 8L);
        assertThat(skippedCount).hasValue(3);
        assertThat(testedEmailIds.toLongArray()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void rebuildsADamagedSegment() throws IOException {
        deliverSegments(2, Duration.ZERO);
        Path file = shard.listSegmentFiles().getFirst();
        byte[] intact = Files.readAllBytes(file);
        Files.write(file, new byte[intact.length]);

        try (ShardView view = shard.openReplayView()) {
            assertThat(view.findMailboxIdsWrittenAfter(0)).isNull();
        }
        assertThat(file).doesNotExist();
        shard.restart();
        shard.updateSegments(Long.MAX_VALUE);

        assertThat(file).hasBinaryContent(intact);
    }

    @Test
    void restartKeepsOnlySegmentsThatTheRowsCover() throws IOException {
        deliverSegments(1, Duration.ZERO);
        Path file = shard.listSegmentFiles().getFirst();
        for (String name : List.of("10-20.replay8", "0-10.replay0", "incomplete")) {
            Files.copy(file, file.resolveSibling(name));
        }

        shard.restart();

        assertThat(shard.listSegmentFiles()).containsExactly(file);
    }

    @Test
    void checkpointReplacesTheSegments(@TempDir Path directory) throws IOException {
        deliverSegments(2, Duration.ZERO);
        Path checkpoint = directory.resolve("checkpoint");
        shard.getMachine().writeCheckpoint(checkpoint).join();

        shard.getMachine().installCheckpoint(checkpoint);
        assertThat(shard.listSegmentFiles()).isEmpty();
        shard.updateSegments(Long.MAX_VALUE);

        assertThat(listSegmentNames()).containsExactly("0-20.replay8");
    }

    @Test
    void deletesASegmentOnceTheHorizonEntersIt() throws IOException {
        shard.deliverMany(5, "INBOX");
        deliverSegments(2, Duration.ofMinutes(10));

        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(AdvanceHorizon.newBuilder()
                        .setElapsedMs(Duration.ofMinutes(20).toMillis())
                        .setWindowMs(Duration.ofMinutes(15).toMillis())));
        shard.updateSegments(Long.MAX_VALUE);

        assertThat(shard.read(ShardView::getHorizonPosition)).isEqualTo(5);
        assertThat(listSegmentNames()).containsExactlyInAnyOrder("5-15.replay8", "15-25.replay8");
    }

    @Test
    void keepsSegmentsForTheWholeWindow() throws IOException {
        deliverSegments(3, Duration.ofHours(13));

        assertThat(listSegmentNames()).containsExactly("0-10.replay8", "10-20.replay8", "20-30.replay8");
    }

    @Test
    void evictsTheOldestSegmentsAndRebuildsThemOnceThereIsRoom() throws IOException {
        deliverSegments(3, Duration.ZERO);

        long limitBytes = Files.size(shard.listSegmentFiles().getLast());
        for (int index = 0; index < 20; index++) {
            shard.updateSegments(limitBytes);
            shard.updateSegments(Long.MAX_VALUE);
            assertThat(listSegmentNames()).containsExactly("20-30.replay8");
        }
        assertThat(countVerbsWithoutSegment()).isEqualTo(20);

        for (int index = 0; index < 10; index++) {
            shard.updateSegments(Long.MAX_VALUE);
        }
        assertThat(countVerbsWithoutSegment()).isZero();

        shard.deliverMany(10, "INBOX");
        shard.updateSegments(0);
        assertThat(listSegmentNames()).isEmpty();
    }

    private long countVerbsWithoutSegment() {
        try (ShardView view = shard.openReplayView()) {
            return view.countVerbsWithoutSegment();
        }
    }

    /** Compares each record with the history. All must have a summary. */
    private int countFragmentedRecords() {
        Iterator<HistoryRecord> history = shard.listHistory().iterator();
        AtomicInteger fragmentedCount = new AtomicInteger();
        try (ShardView view = shard.openReplayView();
                ReplayReader reader = new ReplayReader(view.findMailbox(TestShard.MAILBOX), true)) {
            reader.visitRecords(0, new ReplayReader.RecordVisitor() {
                @Override
                public void visitRecord(byte[] bytes, int start, int end) {
                    throw new AssertionError("a record has no summary");
                }

                @Override
                public boolean visitSummary(SummarizedRecord summarized) {
                    HistoryRecord expected = history.next();
                    RecordOutline outline = new RecordOutline().read(summarized);
                    assertThat(clearUnreadFields(outline.parseRecord())).isEqualTo(clearUnreadFields(expected));
                    assertThat(outline.getClientAddress()).isEqualTo(expected.getClientAddress());
                    if (expected.getVerb().hasDeliver()) {
                        assertThat(outline.readDelivery().getTimeMs()).isEqualTo(expected.getTimeMs());
                    }
                    fragmentedCount.addAndGet(outline.isSummarized() ? 1 : 0);
                    return true;
                }
            });
        }
        assertThat(history).isExhausted();
        return fragmentedCount.get();
    }

    private static HistoryRecord clearUnreadFields(HistoryRecord record) {
        HistoryRecord.Builder cleared = record.toBuilder().clearTimeMs().clearClientAddress();
        if (record.getVerb().hasDeliver()) {
            cleared.getVerbBuilder()
                    .getDeliverBuilder()
                    .clearEnvelope()
                    .clearSizeBytes()
                    .clearScanRecord();
        }
        return cleared.build();
    }

    private @Nullable List<HistoryRecord> findLayoutRecords(long position) {
        try (ShardView view = shard.openReplayView()) {
            return ReplayReader.findLayoutRecords(view.findMailbox(TestShard.MAILBOX), position);
        }
    }

    private void deliverSegments(int count, Duration interval) throws IOException {
        for (int index = 0; index < count; index++) {
            shard.timeMs += interval.toMillis();
            shard.deliverMany(10, "INBOX");
            shard.updateSegments(Long.MAX_VALUE);
        }
    }

    private List<String> listSegmentNames() throws IOException {
        return shard.listSegmentFiles().stream()
                .map(file -> file.getFileName().toString())
                .toList();
    }

    /** All records must be deliveries, at the positions from 1. */
    private List<String> readRecordsAndSubjects() {
        List<String> values = new ArrayList<>();
        try (ShardView view = shard.openReplayView();
                ReplayReader reader = new ReplayReader(view.findMailbox(TestShard.MAILBOX), true)) {
            reader.visitRecords(0, (bytes, start, end) -> {
                ByteBuffer fields = reader.readHeaderFields(
                        new EmailId(values.size() + 1), false, new FieldSet(List.of("subject")));
                values.add(new String(bytes, start, end - start, ISO_8859_1)
                        + HeaderBlock.of(fields).findText("Subject"));
            });
        }
        return values;
    }

    /** All records must be deliveries. Only a segment tells a header's size without a read. */
    private static List<ByteString> readRecords(StoredMailbox mailbox, long position, boolean usesSegments) {
        List<ByteString> records = new ArrayList<>();
        try (ReplayReader reader = new ReplayReader(mailbox, usesSegments)) {
            reader.visitRecords(position, (bytes, start, end) -> {
                assertThat(reader.getHeaderSizeBytes() > 0).isEqualTo(usesSegments);
                records.add(ByteString.copyFrom(bytes, start, end - start));
            });
        }
        return records;
    }
}
