package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.Random;
import java.util.zip.CRC32;
import org.mailrewind.faulttests.history.EmailKind;

/** A generated email. Its subject is unique in its mailbox. */
public record TestEmail(String subject, EmailKind kind, String body) {
    private static final int LINE_BYTES = 57;
    private static final int LARGE_BODY_LINES = 4000;

    /**
     * One email in 200 is larger than a log entry, so that it is stored in several steps. One in 25 has enough base64
     * lines to be stored decoded.
     */
    public static TestEmail generate(String subject, EmailKind kind, Random random) {
        int lineCount = random.nextInt(200) == 0
                ? LARGE_BODY_LINES
                : random.nextInt(25) == 0 ? random.nextInt(50, 300) : 1 + random.nextInt(20);
        byte[] content = new byte[LINE_BYTES * lineCount];
        random.nextBytes(content);
        return new TestEmail(subject, kind, Base64.getMimeEncoder().encodeToString(content) + "\r\n");
    }

    static long computeChecksum(String body) {
        CRC32 checksum = new CRC32();
        checksum.update(body.getBytes(ISO_8859_1));
        return checksum.getValue();
    }

    String format() {
        return "From: sender@example.org\r\nSubject: " + subject + "\r\nMessage-ID: <" + subject
                + "@example.org>\r\nX-Kind: " + kind + "\r\n\r\n" + body;
    }
}
