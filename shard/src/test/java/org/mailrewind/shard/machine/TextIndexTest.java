package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextQuery.Answer;
import org.mailrewind.model.EmailId;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.TextIndexBuilder;
import org.mailrewind.store.text.TextIndex;

class TextIndexTest extends ShardFixture {
    private static final int EMAIL_COUNT = TextIndex.POSITIONS_PER_FILE;
    private static final String FILTER = "require \"body\"; if body :contains [\"77\", \"word 1\"] { discard; }";

    private final List<String> bodies = new ArrayList<>();
    private final Random random = new Random(1);
    private Path file;

    @BeforeEach
    void deliverAndIndexEmails() throws IOException {
        for (int index = 0; index < EMAIL_COUNT; index++) {
            StringBuilder body = new StringBuilder();
            random.ints(index % 512 == 0 ? 2000 : random.nextInt(1, 40), 100_000, 1_000_000)
                    .forEach(number -> body.append("word " + number + " "));
            bodies.add(body.toString());
            MailboxRequest.Builder request = Requests.deliver("m" + index);
            request.getDeliverBuilder()
                    .getContentBuilder()
                    .setData(ByteString.copyFromUtf8("Subject: a\r\n\r\n" + body));
            shard.write(request, "INBOX");
            shard.timeMs += index == 4 ? Duration.ofMinutes(20).toMillis() : 0;
        }
        shard.updateSegments(Long.MAX_VALUE);
        updateIndex(Long.MAX_VALUE);
        try (var files =
                Files.list(shard.listSegmentFiles().getFirst().getParent().resolveSibling("text-index"))) {
            file = files.findFirst().orElseThrow();
        }
    }

    @Test
    void answersRecordedKeysExactlyAndNeverMissesAnotherKey() throws IOException {
        shard.restart();
        assertThat(checkAnswersAndCountUnknown("77")).isZero();
        assertThat(checkAnswersAndCountUnknown("78")).isEqualTo(EMAIL_COUNT);
        assertThat(checkAnswersAndCountUnknown("claim your prize")).isLessThan(EMAIL_COUNT / 100);
        for (int index = 0; index < EMAIL_COUNT; index += 16) {
            int offset = random.nextInt(bodies.get(index).length() - 11);
            assertThat(checkAnswersAndCountUnknown(bodies.get(index).substring(offset, offset + 12)))
                    .isBetween(1, EMAIL_COUNT / 4);
        }
        try (ShardView view = shard.openReplayView();
                ReplayReader verifier = new ReplayReader(view.findMailbox(TestShard.MAILBOX), false)) {
            assertThat(answerQuery(verifier, 0, createQuery("77"))).isEqualTo(Answer.UNKNOWN);
        }
    }

    @Test
    void damageOrLossCostsOnlyARebuild() throws IOException {
        byte[] intact = Files.readAllBytes(file);
        for (int intactBytes : new int[] {0, 100, intact.length / 2}) {
            Files.write(
                    file,
                    ByteBuffer.allocate(intact.length)
                            .put(intact, 0, intactBytes)
                            .array());
            assertThat(checkAnswersAndCountUnknown("77")).isEqualTo(EMAIL_COUNT);
            updateIndex(Long.MAX_VALUE);
            assertThat(file).hasBinaryContent(intact);
        }
        Files.delete(file);
        assertThat(checkAnswersAndCountUnknown("77")).isEqualTo(EMAIL_COUNT);
        updateIndex(Long.MAX_VALUE);
        assertThat(checkAnswersAndCountUnknown("77")).isZero();
    }

    @Test
    void filesDoNotOutliveTheirRows(@TempDir Path directory) throws IOException {
        Path beyondRows = Files.copy(
                file, file.resolveSibling("1" + file.getFileName().toString().substring(1)));
        shard.restart();
        assertThat(beyondRows).doesNotExist();
        shard.getMachine().writeCheckpoint(directory.resolve("checkpoint")).join();
        shard.getMachine().installCheckpoint(directory.resolve("checkpoint"));
        assertThat(checkAnswersAndCountUnknown("77")).isEqualTo(EMAIL_COUNT);
    }

    @Test
    void deletesAFileOnceTheHorizonEntersIt() throws IOException {
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(AdvanceHorizon.newBuilder()
                        .setElapsedMs(Duration.ofMinutes(20).toMillis())
                        .setWindowMs(Duration.ofMinutes(15).toMillis())));
        assertThat(shard.read(ShardView::getHorizonPosition)).isEqualTo(5);
        updateIndex(Long.MAX_VALUE);
        assertThat(file).doesNotExist();
    }

    @Test
    void evictsFilesAboveTheBudgetAndDoesNotRebuildThem() throws IOException {
        updateIndex(Files.size(file) - 1);
        updateIndex(Long.MAX_VALUE);
        assertThat(file).doesNotExist();
    }

    private void updateIndex(long maxSizeBytes) throws IOException {
        try (ShardView view = shard.openReplayView()) {
            TextIndexBuilder.updateIndex(view, FilterEvaluator.compile(FILTER)::createSummaryFactory, maxSizeBytes);
        }
    }

    private int checkAnswersAndCountUnknown(String key) {
        TextQuery query = createQuery(key);
        int unknownCount = 0;
        try (ShardView view = shard.openReplayView();
                ReplayReader reader = new ReplayReader(view.findMailbox(TestShard.MAILBOX), true)) {
            for (int index = 0; index < EMAIL_COUNT; index++) {
                Answer answer = answerQuery(reader, index, query);
                assertThat(answer).isNotEqualTo(bodies.get(index).contains(key) ? Answer.NO_MATCH : Answer.MATCH);
                unknownCount += answer == Answer.UNKNOWN ? 1 : 0;
            }
        }
        return unknownCount;
    }

    private static Answer answerQuery(ReplayReader reader, int emailIndex, TextQuery query) {
        return reader.openIndexedEmail(new EmailId(emailIndex + 1), false).answerQuery(query);
    }

    private static TextQuery createQuery(String key) {
        return new TextQuery(
                key, List.of(TextQuery.Term.ofLiterals(new TextQuery.Key(key, true), List.of(ByteRange.of(key)))));
    }
}
