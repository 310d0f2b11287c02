package org.mailrewind.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** Changes to an email that no checksum of a file or connection shows. */
class ContentDigestTest {
    private static final byte[] CRC32C_POLYNOMIAL = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
    private static final ByteString TRACE_FIELD = ByteString.copyFromUtf8("Received: by test\r\n");
    private static final String MISMATCH_MESSAGE = "differs from the received bytes";

    @AutoClose
    private final UndoService undoService = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());

    @TempDir
    private Path directory;

    private EmbeddedShard shard;

    @BeforeEach
    void createMailbox() throws IOException {
        shard = new EmbeddedShard(ShardOptions.defaults(directory), undoService);
        shard.createMailbox(ADDRESS, "{PLAIN}secret", 0);
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @ParameterizedTest
    @CsvSource({"20000, false", "400000, false", "20000, true"})
    @Timeout(60)
    void changedBodyIsReportedByTheScrubAndNeverServed(int sizeBytes, boolean shared) throws Exception {
        ByteString email = generateEmail(sizeBytes);
        deliverEmail(shard, email, shared);
        shard.close();
        damageSegments(email.substring(sizeBytes - 100, sizeBytes - 60));
        shard = new EmbeddedShard(ShardOptions.defaults(directory), undoService);

        while (!shard.listRecentAlerts().toString().contains(MISMATCH_MESSAGE)) {
            Thread.sleep(10);
        }
        assertThatThrownBy(() -> readRange(1, sizeBytes - 1000, 1000))
                .hasMessageContaining(ADDRESS + " " + MISMATCH_MESSAGE);
        assertThat(readRange(1, 0, TRACE_FIELD.size())).isEqualTo(TRACE_FIELD);
        deliverEmail(shard, generateEmail(100), false);
        assertThat(readRange(2, TRACE_FIELD.size(), 1000)).isEqualTo(generateEmail(100));
    }

    @ParameterizedTest
    @CsvSource({
        "100, false, data",
        "20000, false, data",
        "400000, false, chunk",
        "20000, true, chunk",
        "20000, true, prefix"
    })
    void requestThatChangesOnItsWayIsNotLogged(int sizeBytes, boolean shared, String changedField) {
        MailboxClient faultyClient = request -> {
            MailboxRequest.Builder changed = request.toBuilder();
            EmailContent content = request.getDeliver().getContent();
            if (request.hasUploadChunk() && changedField.equals("chunk")) {
                changed.getUploadChunkBuilder()
                        .setData(replaceFirstByte(request.getUploadChunk().getData()));
            } else if (request.hasDeliver() && changedField.equals("data")) {
                changed.getDeliverBuilder().getContentBuilder().setData(replaceFirstByte(content.getData()));
            } else if (request.hasDeliver() && changedField.equals("prefix")) {
                changed.getDeliverBuilder().getContentBuilder().setPrefix(replaceFirstByte(content.getPrefix()));
            }
            return shard.call(changed.build());
        };

        assertThatThrownBy(() -> deliverEmail(faultyClient, generateEmail(sizeBytes), shared))
                .hasMessageContaining(MISMATCH_MESSAGE);

        assertThat(deliverEmail(shard, generateEmail(sizeBytes), shared)).isEqualTo(1);
    }

    private static ByteString replaceFirstByte(ByteString bytes) {
        return ByteString.copyFromUtf8("X").concat(bytes.substring(1));
    }

    private void damageSegments(ByteString target) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".segment")).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                int offset = new String(bytes, ISO_8859_1).indexOf(target.toString(ISO_8859_1));
                for (int index = 0; offset >= 0 && index < CRC32C_POLYNOMIAL.length; index++) {
                    bytes[offset + index] ^= CRC32C_POLYNOMIAL[index];
                }
                Files.write(file, bytes);
            }
        }
    }

    /** Random bytes are stored uncompressed. */
    private static ByteString generateEmail(int bodySizeBytes) {
        byte[] body = new byte[bodySizeBytes];
        new Random(1).nextBytes(body);
        return ByteString.copyFromUtf8("Subject: test\r\n\r\n").concat(ByteString.copyFrom(body));
    }

    private static long deliverEmail(MailboxClient client, ByteString email, boolean shared) {
        EmailContent content = shared
                ? EmailUploader.addTraceHeaders(
                        EmailUploader.uploadShared(client, ADDRESS, email.asReadOnlyByteBuffer())
                                .join(),
                        TRACE_FIELD)
                : EmailUploader.upload(
                                client, ADDRESS, TRACE_FIELD.concat(email).asReadOnlyByteBuffer())
                        .join();
        MailboxRequest.Builder request = Requests.deliver("test");
        request.getDeliverBuilder().clearFingerprint().setContent(content);
        return client.call(request.build()).join().getDelivered().getEmailId();
    }

    private ByteString readRange(long emailId, int offset, int length) {
        ReadEmail.Builder range =
                ReadEmail.newBuilder().setEmailId(emailId).setOffset(offset).setLength(length);
        return shard.call(Requests.start().setReadEmail(range).build()).join().getEmailBytes();
    }
}
