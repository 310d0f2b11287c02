package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.raft.DiskFullException;

class DiskFullTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void writeWithoutSpaceLeavesTheCommittedState(@TempDir Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            shard.deliverMany(1, "INBOX");
            long appliedIndex = shard.getMachine().getAppliedIndex();
            Files.createSymbolicLink(
                    shard.getDatabase().getGenerationDirectory().resolve("1.segment"), Path.of("/dev/full"));
            MailboxRequest.Builder upload = MailboxRequest.newBuilder()
                    .setAddress(Requests.ADDRESS)
                    .setUploadChunk(
                            UploadChunk.newBuilder().setUploadId(1).setData(ByteString.copyFrom(createRandomBytes())));

            assertThatThrownBy(() -> shard.write(upload)).isInstanceOf(DiskFullException.class);

            assertThat(shard.getMachine().getAppliedIndex()).isEqualTo(appliedIndex);
            assertThat(shard.listMessages("INBOX")).hasSize(1);
        }
    }

    private static byte[] createRandomBytes() {
        byte[] bytes = new byte[10_000];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
