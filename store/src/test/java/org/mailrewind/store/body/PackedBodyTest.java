package org.mailrewind.store.body;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.store.kv.StorageException;

class PackedBodyTest {
    private static final String TEXT = "Some text before the attachment.\r\n".repeat(200);

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"76, true", "72, true", "64, false", "4, true", "996, false", "4000, true"})
    void attachmentIsStoredDecoded(int digitCount, boolean hasCr) {
        byte[] attachment = generateBytes(30_001);
        byte[] body = (TEXT + encode(attachment, digitCount, hasCr ? "\r\n" : "\n")).getBytes(US_ASCII);

        PackedBody packed = PackedBody.pack(body, 0, true);

        int bytesPerLine = digitCount / 4 * 3;
        assertThat(packed.attachmentRow().toByteArray())
                .isEqualTo(Arrays.copyOfRange(attachment, bytesPerLine, 30_001 / bytesPerLine * bytesPerLine));
        assertThat(packed.bodyRow().size()).isLessThan(200 + 2 * digitCount);
        assertThat(unpack(packed)).isEqualTo(body);
    }

    @Test
    void compressibleAttachmentIsCompressedAfterDecoding() {
        byte[] body = encode(TEXT.repeat(10).getBytes(US_ASCII), 76, "\r\n").getBytes(US_ASCII);

        PackedBody packed = PackedBody.pack(body, 0, true);

        assertThat(packed.attachmentRow().size()).isBetween(1, 200);
        assertThat(unpack(packed)).isEqualTo(body);
    }

    @Test
    void anyOctetAtAnyColumnOfARunIsPreserved() {
        byte[] original = encode(generateBytes(9000), 76, "\r\n").getBytes(US_ASCII);
        for (int index = 6000; index < 6078; index++) {
            for (int octet = 0; octet < 256; octet++) {
                byte[] body = original.clone();
                body[index] = (byte) octet;
                assertThat(Arrays.mismatch(unpack(PackedBody.pack(body, 0, true)), body))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void randomMixturesRoundTripFromAnyOffset() {
        int packedCount = 0;
        for (int round = 0; round < 1000; round++) {
            ByteArrayOutputStream mixture = new ByteArrayOutputStream();
            for (int part = random.nextInt(6); part >= 0; part--) {
                String lineBreak = List.of("\r\n", "\r\n", "\n", "\r", " \r\n").get(random.nextInt(5));
                String lines = encode(generateBytes(random.nextInt(12_000)), 4 * random.nextInt(1, 24), lineBreak);
                mixture.writeBytes((lines + lineBreak).getBytes(US_ASCII));
                mixture.writeBytes(generateBytes(random.nextBoolean() ? 0 : random.nextInt(300)));
            }
            byte[] bytes =
                    Arrays.copyOf(mixture.toByteArray(), mixture.size() - random.nextInt(1 + mixture.size() / 8));
            int start = random.nextInt(1 + bytes.length / 8);

            PackedBody packed = PackedBody.pack(bytes, start, round % 2 == 0);

            assertThat(unpack(packed)).isEqualTo(Arrays.copyOfRange(bytes, start, bytes.length));
            packedCount += packed.attachmentRow().isEmpty() ? 0 : 1;
        }
        assertThat(packedCount).isBetween(500, 950);
    }

    @Test
    void prefixBeforeTheFirstRunNeedsNoAttachmentRow() {
        PackedBody packed =
                PackedBody.pack((TEXT + encode(generateBytes(9000), 76, "\r\n")).getBytes(US_ASCII), 0, true);

        ByteString prefix = decodeRow(packed)
                .unpackPrefix(TEXT.length(), () -> fail("read the attachment row"), Verification.REQUIRED);

        assertThat(prefix.toStringUtf8()).isEqualTo(TEXT);
    }

    @Test
    void attachmentRowOfAnotherSizeIsCorrupt() {
        PackedBody packed =
                PackedBody.pack(encode(generateBytes(9000), 76, "\r\n").getBytes(US_ASCII), 0, false);
        PackedBody truncated =
                new PackedBody(packed.bodyRow(), packed.attachmentRow().substring(3));

        assertThatExceptionOfType(StorageException.class)
                .isThrownBy(() -> unpack(truncated))
                .extracting(StorageException::getKind)
                .isEqualTo(StorageException.Kind.CORRUPT);
    }

    @Test
    void defectiveCompressionLeavesTheBodyUnpacked() {
        byte[] body = TEXT.getBytes(US_ASCII);

        PackedBody packed = PackedBody.pack(body, 0, true, bytes -> BodyCompression.compress(new byte[bytes.length]));

        assertThat(unpack(packed)).isEqualTo(body);
    }

    @Test
    void damageToAnyByteOfARowWithDigestsIsNeitherReturnedNorAStorageFailure() {
        String text = TEXT + encode(TEXT.getBytes(US_ASCII), 76, "\r\n");
        PackedBody packed = PackedBody.pack(text.getBytes(US_ASCII), 0, true);
        int bodyRowBytes = packed.bodyRow().size();
        for (int index = 1; index < bodyRowBytes + packed.attachmentRow().size(); index++) {
            byte[] rows = packed.bodyRow().concat(packed.attachmentRow()).toByteArray();
            rows[index] ^= 1;
            for (int length : new int[] {100, text.length()}) {
                String prefix;
                try {
                    prefix = new BodyRow(rows, bodyRowBytes)
                            .unpackPrefix(
                                    length, () -> ByteBuffer.wrap(rows).position(bodyRowBytes), Verification.REQUIRED)
                            .toStringUtf8();
                } catch (RuntimeException e) {
                    assertThat(e).isNotInstanceOf(StorageException.class);
                    continue;
                }
                assertThat(prefix).isEqualTo(text.substring(0, length));
            }
        }
    }

    private static byte[] unpack(PackedBody packed) {
        return decodeRow(packed)
                .unpackPrefix(
                        packed.getSizeBytes(),
                        () -> ByteBuffer.wrap(packed.attachmentRow().toByteArray()),
                        Verification.REQUIRED)
                .toByteArray();
    }

    private static BodyRow decodeRow(PackedBody packed) {
        return new BodyRow(packed.bodyRow().toByteArray(), packed.bodyRow().size());
    }

    private static String encode(byte[] bytes, int digitCount, String lineBreak) {
        return Base64.getMimeEncoder(digitCount, lineBreak.getBytes(US_ASCII)).encodeToString(bytes);
    }

    private byte[] generateBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return bytes;
    }
}
