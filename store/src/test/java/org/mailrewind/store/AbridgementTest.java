package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.mailrewind.mime.AbridgedEmail;
import org.mailrewind.mime.MimePart;

/** Delivery filters a whole email and replay filters it without its base64 runs. Both must see the same text. */
class AbridgementTest {
    private static final int EMAIL_COUNT = 20_000;

    private static final List<String> FRAGMENTS = List.of(
            "\n",
            "text\n",
            "--AAAA\n",
            "--AAAA--\n",
            "--AAAABBBB\n",
            "--AAAABBBB--\n",
            "--AAAA\nContent-Type: image/png\n\n",
            "Content-Type: image/png\n",
            "Content-Type: message/rfc822\n\n",
            "Content-Type: multipart/digest; boundary=AAAABBBB\n\n",
            " ; charset=utf-16\n",
            "QUJD\n".repeat(900),
            ("QUJD".repeat(19) + "\n").repeat(120));

    @Test
    void abridgedEmailThatIsCompleteForTextHasTheTextOfTheWhole() {
        int comparedCount = 0;
        for (int seed = 0; seed < EMAIL_COUNT; seed++) {
            Random random = new Random(seed);
            String email = generateEmail(random);
            // A chunk that starts inside a delimiter has a first line that looks like base64.
            int chunkEnd = random.nextBoolean() ? random.nextInt(email.length()) : email.lastIndexOf("AAAA");
            byte[] bytes = email.getBytes(US_ASCII);

            AbridgedEmail abridged =
                    abridgeChunks(Arrays.copyOf(bytes, chunkEnd), Arrays.copyOfRange(bytes, chunkEnd, bytes.length));

            if (!abridged.isWhole() && abridged.isCompleteFor(AbridgementTest::isText)) {
                comparedCount++;
                assertThat(listSearchedRanges(abridged.getParts()))
                        .as("seed %d", seed)
                        .isEqualTo(listSearchedRanges(
                                MimePart.parse(ByteBuffer.wrap(bytes)).flatten()));
            }
        }
        assertThat(comparedCount).isGreaterThan(EMAIL_COUNT / 50);
    }

    private static String generateEmail(Random random) {
        StringBuilder email = new StringBuilder("Content-Type: multipart/mixed; boundary=AAAA\n\n");
        for (int count = random.nextInt(2, 12); count > 0; count--) {
            String fragment = FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
            email.append(random.nextBoolean() ? fragment : fragment.replace("\n", "\r\n"));
        }
        return email.toString();
    }

    private static AbridgedEmail abridgeChunks(byte[]... chunks) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        List<Integer> gapIndexes = new ArrayList<>();
        for (byte[] chunk : chunks) {
            int index = 0;
            for (Base64Run run : Base64Run.findRuns(chunk, 0)) {
                text.write(chunk, index, run.offset() - index);
                gapIndexes.add(text.size());
                index = run.offset() + run.getSizeBytes();
            }
            text.write(chunk, index, chunk.length - index);
        }
        return new AbridgedEmail(ByteBuffer.wrap(text.toByteArray()), gapIndexes);
    }

    private static List<ByteBuffer> listSearchedRanges(List<MimePart> parts) {
        List<ByteBuffer> ranges = new ArrayList<>();
        for (MimePart part : parts) {
            ranges.addAll(List.of(part.getHeaderBytes(), part.getPreamble(), part.getEpilogue()));
            if (isText(part)) {
                ranges.add(part.getBody());
            }
        }
        return ranges;
    }

    private static boolean isText(MimePart part) {
        return part.getType().equals("text");
    }
}
