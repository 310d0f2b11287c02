package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.kv.Family;

/**
 * Applies logs that releases 0.1.0 to 0.3.0 recorded, and compares every row with those that they wrote. During a rolling upgrade
 * both releases apply one log, so any difference, even in the text of a follow-up notice, makes replicas diverge.
 * Never regenerate the files: make the change depend on the feature level.
 *
 * <p>{@code NAME.log.gz} holds each entry's index (8 bytes), size (4) and bytes. {@code NAME.rows.gz} has a line per row.
 * {@code NAME.replies.gz}, from release 0.2.0 on, has a line per reply to a client. The system property {@code released.logs} selects another directory of such files.
 */
class ReleasedLogTest {
    private static final Path DIRECTORY = Path.of(System.getProperty("released.logs", "src/test/resources"));

    static List<Path> listLogs() throws IOException {
        try (Stream<Path> files = Files.walk(DIRECTORY)) {
            return files.filter(file -> file.toString().endsWith(".log.gz"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void logWritesTheReleasedRows(Path logFile, @TempDir Path directory) throws IOException {
        try (UndoService undo = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());
                TestShard shard = new TestShard(directory, 32 << 20)) {
            List<String> replies = applyLog(logFile, shard, undo);

            Path rowsFile = Path.of(logFile.toString().replace(".log.gz", ".rows.gz"));
            Set<String> missingRows =
                    new String(decompressFile(rowsFile), UTF_8).lines().collect(Collectors.toCollection(TreeSet::new));
            List<String> unexpectedRows = new ArrayList<>();
            for (Family family : Family.values()) {
                for (String row : shard.dumpRows(family)) {
                    if (!missingRows.remove(family + " " + row)) {
                        unexpectedRows.add(family + " " + row);
                    }
                }
            }
            assertThat(unexpectedRows).as("the differing rows of %s", logFile).isEqualTo(List.copyOf(missingRows));
            if (!logFile.getParent().endsWith("log-1")) {
                Path repliesFile = Path.of(logFile.toString().replace(".log.gz", ".replies.gz"));
                assertThat(replies)
                        .as("the replies of %s", logFile)
                        .isEqualTo(new String(decompressFile(repliesFile), UTF_8)
                                .lines()
                                .toList());
            }
        }
    }

    /** Applies a log to an empty shard, and returns the lines of its replies. */
    static List<String> applyLog(Path logFile, TestShard shard, UndoService undo) throws IOException {
        // Applying a command does not use the context.
        shard.undoApplier = undo.create(null)::apply;
        shard.restart();
        ByteBuffer log = ByteBuffer.wrap(decompressFile(logFile));
        List<String> replies = new ArrayList<>();
        while (log.hasRemaining()) {
            long index = log.getLong();
            ByteString entry = ByteString.copyFrom(log, log.getInt());
            for (Object result : shard.getMachine().apply(index, entry, Entry.parseFrom(entry))) {
                if (result instanceof MailboxResponse || result instanceof ControlResponse) {
                    replies.add(index + " " + HexFormat.of().formatHex(((Message) result).toByteArray()));
                }
            }
            shard.getMachine().endBatch(index);
        }
        return replies;
    }

    private static byte[] decompressFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return input.readAllBytes();
        }
    }
}
