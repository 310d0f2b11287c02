package org.mailrewind.backup.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.backup.restore.ValueSearch;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.kv.ValuePointer;

class ValueSearchTest extends StoreFixture {
    @Test
    void valueIsFoundAtItsPositionBeforeACompaction(@TempDir Path root) throws IOException {
        byte[] value = "body".getBytes(UTF_8);
        int checksum = ValuePointer.computeChecksum(value, 0, value.length);
        group.segmentsByName = Map.of(BodySegmentFiles.getFileName(1), "garbage body");
        group.commitCommand();
        for (int count = 0; count < 3; count++) {
            group.advanceTime(CYCLE.toMillis());
            uploader.uploadLog();
            uploader.uploadCheckpointIfDue(checkDiskSpace);
        }
        Path directory = root.resolve("download");

        ValueSearch search = new ValueSearch(
                backup.getGroup(SimulatedGroup.GROUP),
                new ValuePointer(2, 0, value.length, checksum),
                directory,
                _ -> {},
                checkpoint -> {
                    assertThat(checkpoint.toFile().list()).containsExactlyInAnyOrder("state", "table");
                    return Optional.of(new ValuePointer(1, 8, value.length, checksum));
                });

        assertThat(search.findValue()).contains(value);
        assertThat(directory).doesNotExist();
    }
}
