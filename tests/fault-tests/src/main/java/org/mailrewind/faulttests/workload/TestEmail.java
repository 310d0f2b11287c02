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
    private static final int MEDIAN_REALISTIC_BYTES = 40_000;
    private static final int MAX_REALISTIC_BYTES = 3_000_000;

    /**
     * One email in 200 is larger than a log entry, so that it is stored in several steps. One in 25 has enough base64
     * lines to be stored decoded.
     */
    public static TestEmail generate(String subject, EmailKind kind, Random random) {
        int lineCount = random.nextInt(200) == 0
                ? LARGE_BODY_LINES
                : random.nextInt(25) == 0 ? random.nextInt(50, 300) : 1 + random.nextInt(20);
        return new TestEmail(subject, kind, generateBase64(LINE_BYTES * lineCount, random));
    }

    /** Returns text and an attachment of log-normal size, with a median of about 40 KB and a mean of about 80 KB. */
    static TestEmail generateRealistic(String subject, EmailKind kind, Random random) {
        int sizeBytes =
                (int) Math.min(MAX_REALISTIC_BYTES, MEDIAN_REALISTIC_BYTES * Math.exp(1.2 * random.nextGaussian()));
        StringBuilder body = new StringBuilder();
        while (body.length() < sizeBytes / 2) {
            body.append("<p>Item ").append(random.nextInt()).append(" of your order has been shipped.</p>\r\n");
        }
        return new TestEmail(subject, kind, body + "\r\n" + generateBase64(1 + sizeBytes * 3 / 8, random));
    }

    private static String generateBase64(int decodedBytes, Random random) {
        byte[] content = new byte[decodedBytes];
        random.nextBytes(content);
        return Base64.getMimeEncoder().encodeToString(content) + "\r\n";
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
