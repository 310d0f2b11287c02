package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Generates an incident's emails by copying from pools. The same arguments give the same bytes, so a retry
 * is a true duplicate and a fetched email can be compared. Thread-safe.
 *
 * <p>A header has at least 2 KB, of which about 500 bytes are fresh random signatures that do not compress. Body sizes
 * are log-normal. A body over 8 KB is 30% text and 70% a base64 attachment of random bytes. With
 * {@link Variant#htmlBodies} it is half attachment, and 70% of the text is a quoted-printable HTML alternative.
 */
public final class EmailGenerator {
    public static final int MEAN_HEADER_BYTES = 2250;

    private static final int LINE_BYTES = LinePool.LINE_BYTES;
    private static final int MAX_TEXT_ONLY_BYTES = 8192;
    private static final int MAX_UNIQUE_FIELD_BYTES = 2400;
    private static final int MIN_HEADER_BYTES = 2048;
    private static final double BODY_SIZE_SIGMA = 0.8;
    private static final byte[] BASE64_DIGITS =
            "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/".getBytes(US_ASCII);

    private final Incident incident;
    private final Vocabulary words;
    private final EnglishText english;
    private final HeaderTemplates templates;
    private final LinePool textLines;
    private final LinePool attachmentLines;
    private final @Nullable LinePool htmlLines;

    public EmailGenerator(Incident incident) {
        this.incident = incident;
        SplittableRandom random = new SplittableRandom(incident.seed());
        words = new Vocabulary(random);
        english = new EnglishText(words);
        templates = new HeaderTemplates(random, words, english);
        textLines = LinePool.buildText(english, random);
        attachmentLines = LinePool.buildAttachment(random);
        htmlLines = incident.variant().htmlBodies() ? LinePool.buildHtml(english, words, random) : null;
    }

    public Incident getIncident() {
        return incident;
    }

    /** Returns the email with this {@link Email#key} in the mailbox, addressed to its first recipient. */
    public Email generate(int mailboxIndex, long key, MailKind kind) {
        int recipientIndex = Email.isSharedKey(key) ? Email.getFirstRecipientIndex(key) : mailboxIndex;
        SplittableRandom random = incident.newRandom(recipientIndex, (int) key);
        HeaderTemplates.Template template = incident.variant().realistic()
                ? new VariedHeaders(random, words, english).buildTemplate(kind)
                : templates.sample(kind, random);
        String recipient = incident.getAddress(recipientIndex);
        double sizeFactor = Math.exp(random.nextGaussian(-BODY_SIZE_SIGMA * BODY_SIZE_SIGMA / 2, BODY_SIZE_SIGMA));
        int lineCount =
                Math.clamp(Math.round(incident.meanBodyBytes() * sizeFactor / LINE_BYTES), 1, LinePool.MAX_LINE_COUNT);
        ByteBuffer content = ByteBuffer.allocate(template.traceFields().length
                + template.contentFields().length
                + MAX_UNIQUE_FIELD_BYTES
                + lineCount * LINE_BYTES);

        content.put(template.traceFields());
        putRandomLine(content, "\tbh=", 44, ";\r\n", random);
        putRandomLine(content, "\tb=", 64, "\r\n", random);
        for (int line = 0; line < 4; line++) {
            putRandomLine(content, "\t ", 70, "\r\n", random);
        }
        content.put(template.contentFields());
        putText(content, "To: <" + recipient + ">\r\n" + Email.INDEX_FIELD + ": " + key + "\r\n");
        putRandomLine(content, "Message-ID: <", 30, "@mailer.example>\r\n", random);
        putRandomLine(content, "X-Message-Info: ", 40, "\r\n", random);
        while (content.position() < MIN_HEADER_BYTES) {
            putRandomLine(content, "\t", 60, "\r\n", random);
        }
        putBody(content, kind, lineCount, random);
        return new Email(template.sender(), recipient, key, content.flip());
    }

    private void putBody(ByteBuffer content, MailKind kind, int lineCount, SplittableRandom random) {
        boolean hasAttachment = lineCount * LINE_BYTES > MAX_TEXT_ONLY_BYTES;
        boolean hasHtml = incident.variant().htmlBodies();
        int textLineCount = hasAttachment ? lineCount * (hasHtml ? 5 : 3) / 10 : lineCount;
        int htmlLineCount = hasHtml ? textLineCount * 7 / 10 : 0;
        if (hasAttachment) {
            putText(content, "Content-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n--=_part\r\n");
        }
        if (hasHtml) {
            putText(content, "Content-Type: multipart/alternative; boundary=\"=_text\"\r\n\r\n--=_text\r\n");
        }
        putText(content, "Content-Type: text/plain; charset=us-ascii\r\n\r\n");
        int plainLineCount = textLineCount - htmlLineCount;
        int leadingLineCount = random.nextInt(plainLineCount + 1);
        textLines.copyLines(content, leadingLineCount, random);
        if (kind == MailKind.MISFILED) {
            putText(content, "Please find " + Filter.REMOVED_BODY_KEY + " attached.\r\n");
        } else if (kind == MailKind.PHISHING) {
            String key = Filter.ADDED_BODY_KEYS.get(random.nextInt(Filter.ADDED_BODY_KEYS.size()));
            putText(content, "You must " + key + " today.\r\n");
        } else if (kind == MailKind.SPAM && random.nextBoolean()) {
            putText(content, "This is a " + Filter.RETAINED_BODY_KEY + ".\r\n");
        }
        textLines.copyLines(content, plainLineCount - leadingLineCount, random);
        if (htmlLines != null) {
            putText(content, "--=_text\r\nContent-Type: text/html; charset=utf-8\r\n");
            putText(content, "Content-Transfer-Encoding: quoted-printable\r\n\r\n<html><body>\r\n");
            htmlLines.copyLines(content, htmlLineCount, random);
            putText(content, "</body></html>\r\n--=_text--\r\n");
        }
        if (hasAttachment) {
            putText(content, "--=_part\r\nContent-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\n");
            attachmentLines.copyLines(content, lineCount - textLineCount, random);
            putText(content, "--=_part--\r\n");
        }
    }

    private static void putRandomLine(
            ByteBuffer content, String prefix, int digitCount, String suffix, SplittableRandom random) {
        putText(content, prefix);
        long bits = 0;
        for (int digit = 0; digit < digitCount; digit++) {
            bits = digit % 10 == 0 ? random.nextLong() : bits >>> 6;
            content.put(BASE64_DIGITS[(int) bits & 63]);
        }
        putText(content, suffix);
    }

    private static void putText(ByteBuffer content, String text) {
        content.put(text.getBytes(US_ASCII));
    }
}
