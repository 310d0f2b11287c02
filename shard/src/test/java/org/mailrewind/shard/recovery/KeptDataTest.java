package org.mailrewind.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.shard.machine.TestShardFiles;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;

class KeptDataTest {
    @TempDir
    private Path root;

    @Test
    void retryReusesItsDirectoryOnlyForTheSameFiles() throws IOException {
        Path source = Files.createDirectory(root.resolve("source"));
        Path table = Files.writeString(source.resolve("1.sst"), "first");
        KeptData keptData = new KeptData(root);
        for (long timeMs = 1; timeMs <= 3; timeMs++) {
            keptData.keepDamagedFiles(0, source, timeMs);
            keptData.keepUnopenedFiles(0, source, timeMs);
        }
        Files.delete(table);
        Files.writeString(table, "other");
        keptData.keepDamagedFiles(0, source, 4);

        assertThat(root.resolve("kept").toFile().list())
                .containsExactlyInAnyOrder("shard-0-damaged-1", "shard-0-unopened-1", "shard-0-damaged-4");
    }

    @Test
    void mailOfADeletedMailboxIsKept() throws IOException {
        TestShardFiles.createDeletedMailbox(root.resolve("shard-0"), 0, Duration.ZERO);
        assertThat(countKeptMessages(KeptData.LeaderHistory.UNKNOWN)).isOne();
    }

    @Test
    void mailAfterALostTimeCorrectionIsKept() throws IOException {
        TestShardFiles.createCorrectedMailbox(root.resolve("shard-0"));
        Gap gap = Gap.newBuilder()
                .setTerm(1)
                .setSharedPosition(2)
                .setStartPosition(2)
                .build();
        assertThat(countKeptMessages(new KeptData.LeaderHistory(false, List.of(gap))))
                .isEqualTo(2);
    }

    @Test
    void removedEmailIsKeptAfterItsDeliveryWasReclaimed() throws IOException {
        TestShardFiles.createExpungedOldEmail(root.resolve("shard-0"));
        assertThat(countKeptMessages(KeptData.LeaderHistory.UNKNOWN)).isOne();
    }

    private long countKeptMessages(KeptData.LeaderHistory leader) throws IOException {
        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, root.resolve("shard-0"));
                ShardView view = new ShardView(database.openBulkSnapshot())) {
            new KeptData(root).keepMail(0, view, leader, 0);
        }

        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(file -> file.getParent().endsWith("cur")).count();
        }
    }
}
