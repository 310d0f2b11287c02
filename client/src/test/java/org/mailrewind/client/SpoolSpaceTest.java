package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SpoolSpaceTest {
    private static final int DISK_BYTES = 1000;

    private final List<SpoolSpace> files = new ArrayList<>();
    private long freeBytes = DISK_BYTES;

    @AfterEach
    void deleteFiles() {
        files.forEach(SpoolSpace::close);
        freeBytes = DISK_BYTES;
    }

    @Test
    void oneOwnerLeavesHalfOfTheDiskToOthers() throws IOException {
        assertThatIOException().isThrownBy(() -> {
            for (int index = 0; index < DISK_BYTES; index++) {
                writeFile("ann", 50);
            }
        });
        assertThat(freeBytes).isEqualTo(DISK_BYTES / 2);
        writeFile("bob", 300);

        deleteFiles();
        writeFile("ann", 800);
    }

    private void writeFile(String owner, int sizeBytes) throws IOException {
        files.add(new SpoolSpace(owner, () -> freeBytes));
        files.getLast().grow(sizeBytes);
        freeBytes -= sizeBytes;
    }
}
