package org.mailrewind.shard;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.client.proto.TestFilter;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.LostContent;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;

/** Emails with base64 runs, from delivery to reads and filters. Each test has an inline size and a chunked one. */
class PackedEmailTest {
    private static final String PDF = "Content-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n";

    @AutoClose
    private final UndoService undoService = new UndoService(UndoOptions.defaults(), new SimpleMeterRegistry());

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    private EmbeddedShard shard;

    @BeforeEach
    void createMailbox() throws IOException {
        shard = openShard();
        shard.createMailbox(ADDRESS, "{PLAIN}secret", 0);
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void everyRangeHasTheDeliveredBytes(int sizeBytes) {
        String email = buildEmail(
                "\r\nbefore", PDF + generateBase64(sizeBytes), "\r\nbetween", PDF + generateBase64(sizeBytes));
        deliver(email);
        checkRandomRanges(email);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void sharedUploadFollowsItsRecipientsHeaderLines(int sizeBytes) {
        String prefix = "Delivered-To: " + ADDRESS + "\r\n";
        String email = buildEmail("\r\nbefore", PDF + generateBase64(sizeBytes), "\r\nafter");
        EmailContent shared = EmailUploader.uploadShared(shard, ADDRESS, ByteBuffer.wrap(email.getBytes(US_ASCII)))
                .join();
        activateFilter(":text :is \"after\"");
        assertThatThrownBy(() -> deliver(EmailUploader.addTraceHeaders(shared, ByteString.copyFromUtf8("\r\nBody"))))
                .hasMessageContaining("not part of the header block");
        deliver(EmailUploader.addTraceHeaders(shared, ByteString.copyFromUtf8(prefix)));

        checkRandomRanges(prefix + email);
        VerdictChange verdicts = testFilter(":text :is \"after\"");
        assertThat(List.of(verdicts.getOldFolder(), verdicts.getNewFolder())).containsOnly("Junk");
    }

    @Test
    void salvageListsEveryRecipientOfASharedUpload() throws IOException {
        List<String> addresses = List.of(ADDRESS, "second@example.org");
        shard.createMailbox(addresses.getLast(), "{PLAIN}secret", 0);
        byte[] email = buildEmail(PDF + generateBase64(20_000)).getBytes(US_ASCII);
        EmailContent shared = EmailUploader.uploadShared(shard, ADDRESS, ByteBuffer.wrap(email))
                .join();
        for (String address : addresses) {
            MailboxRequest.Builder request = Requests.deliver("packed").setAddress(address);
            request.getDeliverBuilder()
                    .setContent(EmailUploader.addTraceHeaders(
                            shared, ByteString.copyFromUtf8("Delivered-To: " + address + "\r\n")));
            shard.call(request.build()).join();
        }
        shard.close();
        damageLargestSegment();

        try (StorageEngine engine = new StorageEngine(32 << 20, 2);
                Database database = new Database(engine, directory.resolve("shard-0"))) {
            database.salvage(null, _ -> {});
            assertThat(LostContent.insertPlaceholders(database))
                    .map(line -> line.substring(0, line.indexOf(' ')))
                    .containsExactlyInAnyOrderElementsOf(addresses);
        }
        shard = openShard();
    }

    private void damageLargestSegment() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            Path segmentFile = files.filter(file -> file.toString().endsWith(".segment"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(segmentFile);
            bytes[5000] ^= 1;
            Files.write(segmentFile, bytes);
        }
    }

    private void checkRandomRanges(String email) {
        for (int round = 0; round < 200; round++) {
            int start = random.nextInt(round < 50 ? 300 : email.length());
            int end = Math.min(email.length(), start + random.nextInt(1, round % 2 == 0 ? 200 : 190_000));
            assertThat(readRange(start, end)).isEqualTo(ByteString.copyFromUtf8(email.substring(start, end)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void eachTransformSeesItsParts(int sizeBytes) {
        String attachment = encode("x".repeat(sizeBytes) + "in the attachment" + "y".repeat(5000));
        activateFilter(":text :contains \"after\"");
        deliver(buildEmail("\r\nbefore", PDF + attachment, "\r\nafter"));

        assertThat(testFilter(":text :contains \"after\"").getOldFolder()).isEqualTo("Junk");
        String encodedKey = attachment
                .substring(attachment.indexOf("eXl5") - 40)
                .lines()
                .findFirst()
                .orElseThrow();
        assertThat(List.of(
                        ":text :is \"before\"",
                        ":text :is \"after\"",
                        ":content \"application\" :contains \"in the attachment\"",
                        ":raw :contains \"" + encodedKey + "\""))
                .allMatch(this::holds);
        assertThat(List.of(
                        ":text :contains \"in the attachment\"", ":content \"image\" :contains \"in the attachment\""))
                .noneMatch(this::holds);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void textInBase64IsSearched(int sizeBytes) {
        String text = encode("x ".repeat(sizeBytes) + "hidden offer" + " y".repeat(5000));
        activateFilter(":text :contains \"hidden offer\"");
        deliver(buildEmail(PDF + generateBase64(9000), PDF.replace("application/pdf", "text/plain") + text));

        VerdictChange verdicts = testFilter(":text :contains \"hidden offer\"");

        assertThat(List.of(verdicts.getOldFolder(), verdicts.getNewFolder())).containsOnly("Junk");
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void runOutsideALeafIsSearched(int sizeBytes) {
        String epilogue = generateBase64(sizeBytes);
        deliver(buildEmail(PDF + generateBase64(9000)) + epilogue);

        assertThat(holds(":content \"multipart\" :contains \"" + epilogue.substring(7800, 7840) + "\""))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    @Timeout(60)
    void damagedAttachmentIsSkippedByATextFilterAndNeverServed(int sizeBytes) throws Exception {
        String email = buildEmail(PDF + generateBase64(sizeBytes), "\r\nafter");
        deliver(email);
        shard.close();
        damageLargestSegment();
        shard = openShard();

        assertThat(holds(":text :is \"after\"")).isTrue();
        assertThatThrownBy(() -> readRange(0, 20_000)).hasCauseInstanceOf(RefusedException.class);
        // No peer and no checkpoint has the value, so the replica leaves service to rebuild it.
        while (catchThrowable(() -> readRange(0, 10)) == null) {
            Thread.sleep(1);
        }
        assertThatThrownBy(() -> readRange(0, 10)).hasCauseInstanceOf(RefusedException.class);
    }

    /** At this rate the scrub reaches no body. */
    private EmbeddedShard openShard() throws IOException {
        return new EmbeddedShard(ShardOptions.defaults(directory).withScrubBytesPerSecond(1), undoService);
    }

    private void deliver(String email) {
        deliver(EmailUploader.upload(shard, ADDRESS, ByteBuffer.wrap(email.getBytes(US_ASCII)))
                .join());
    }

    private void deliver(EmailContent content) {
        MailboxRequest.Builder request = Requests.deliver("packed");
        request.getDeliverBuilder().setContent(content);
        shard.call(request.build()).join();
    }

    private ByteString readRange(int start, int end) {
        ReadEmail.Builder range =
                ReadEmail.newBuilder().setEmailId(1).setOffset(start).setLength(end - start);
        return shard.call(Requests.start().setReadEmail(range).build()).join().getEmailBytes();
    }

    private void activateFilter(String bodyTest) {
        control(ControlRequest.newBuilder()
                .setActivateFilter(FilterScript.newBuilder().setVersion(1).setSource(buildFilter(bodyTest))));
    }

    private boolean holds(String bodyTest) {
        return testFilter(bodyTest).getNewFolder().equals("Junk");
    }

    private VerdictChange testFilter(String bodyTest) {
        return control(ControlRequest.newBuilder()
                        .setTestFilter(TestFilter.newBuilder().setSource(buildFilter(bodyTest))))
                .getVerdictChanges(0);
    }

    private ControlResponse control(ControlRequest.Builder request) {
        return shard.call(request.build(), Duration.ofMinutes(1)).join();
    }

    private static String buildFilter(String bodyTest) {
        return "require [\"body\", \"fileinto\"]; if body " + bodyTest + " { fileinto \"Junk\"; }";
    }

    private static String buildEmail(String... parts) {
        return "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + String.join("\r\n--b\r\n", parts)
                + "\r\n--b--\r\n";
    }

    private String generateBase64(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return Base64.getMimeEncoder().encodeToString(bytes);
    }

    private static String encode(String text) {
        return Base64.getMimeEncoder().encodeToString(text.getBytes(US_ASCII));
    }
}
