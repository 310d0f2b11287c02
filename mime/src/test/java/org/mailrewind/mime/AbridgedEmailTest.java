package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AbridgedEmailTest {
    private static final String BASE64_LINE = "QUJD";
    private static final List<String> LINES = List.of(
            "",
            "text",
            BASE64_LINE,
            "--a",
            "--a--",
            "--b--",
            // A chunk can begin inside a delimiter line, whose end then looks like a base64 line.
            "--a" + BASE64_LINE,
            "--a\nContent-Type: image/png\n",
            "--b\nContent-Type: image/png\n",
            "--a\nContent-Type: image/png\n\n" + BASE64_LINE,
            "--a\nContent-Type: multipart/mixed; boundary=b\n",
            "--a\nContent-Type: message/rfc822\n",
            "Content-Type: image/png");

    @Test
    void completeAbridgementHasTheNeededPartsOfTheWholeEmail() {
        Random random = new Random(1);
        int completeCount = 0;
        for (int round = 0; round < 30_000; round++) {
            StringBuilder whole = new StringBuilder("Content-Type: multipart/mixed; boundary=a\r\n\r\n");
            StringBuilder abridged = new StringBuilder(whole);
            List<Integer> gapIndexes = new ArrayList<>();
            for (int lineCount = random.nextInt(12); lineCount > 0; lineCount--) {
                String line = LINES.get(random.nextInt(LINES.size()));
                String lineBreak = random.nextBoolean() ? "\r\n" : "\n";
                whole.append(line).append(lineBreak);
                abridged.append(line).append(lineBreak);
                if (line.endsWith(BASE64_LINE)) {
                    whole.append((BASE64_LINE + lineBreak).repeat(2));
                    gapIndexes.add(abridged.length());
                }
            }

            AbridgedEmail email = new AbridgedEmail(MimePart.parse(US_ASCII.encode(abridged.toString())), gapIndexes);

            if (!gapIndexes.isEmpty() && email.isCompleteFor(AbridgedEmailTest::isNeeded)) {
                completeCount++;
                assertThat(listNeededBytes(email.getParts()))
                        .as("%s", whole)
                        .isEqualTo(listNeededBytes(MimePart.parse(US_ASCII.encode(whole.toString()))
                                .flatten()));
            }
        }
        assertThat(completeCount).isGreaterThan(1000);
    }

    private static boolean isNeeded(MimePart part) {
        return part.getType().equals("text");
    }

    private static List<ByteBuffer> listNeededBytes(List<MimePart> parts) {
        List<ByteBuffer> ranges = new ArrayList<>();
        for (MimePart part : parts) {
            ranges.addAll(List.of(part.getHeaderBytes(), part.getPreamble(), part.getEpilogue()));
            if (part.getKind() == MimePart.Kind.LEAF && isNeeded(part)) {
                ranges.add(part.getBody());
            }
        }
        return ranges;
    }
}
