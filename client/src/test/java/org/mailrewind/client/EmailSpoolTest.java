package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmailSpoolTest {
    @Test
    void shortageIsReportedIfTheLargestEmailDoesNotFit(@TempDir Path directory) {
        assertThat(EmailSpool.findShortage(directory, 1)).isEmpty();
        assertThat(EmailSpool.findShortage(directory, directory.toFile().getTotalSpace())
                        .orElseThrow())
                .endsWith("MiB free for its spool " + directory);
    }

    @Test
    void repeatedReadsShareOneMapping(@TempDir Path directory) {
        try (EmailSpool spool = new EmailSpool(directory, this)) {
            spool.moveToFile();
            spool.append(ByteBuffer.allocate(10));
            assertThat(LongStream.range(0, 100)
                            .map(_ -> MemorySegment.ofBuffer(spool.getBytes()).address())
                            .distinct())
                    .hasSize(1);

            spool.append(ByteBuffer.allocate(5));
            assertThat(spool.getBytes().remaining()).isEqualTo(15);
        }
    }
}
