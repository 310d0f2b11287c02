package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.SplittableRandom;

/** Lines of one content type, from which each email copies a random range. No line starts with a dot. */
final class LinePool {
    static final int LINE_BYTES = 78;
    static final int MAX_LINE_COUNT = 100_000;

    private static final int LINE_CHARACTERS = LINE_BYTES - 2;
    private static final int POOL_BYTES = (MAX_LINE_COUNT + 4) * LINE_BYTES;

    private final byte[] lines;

    private LinePool(byte[] lines) {
        this.lines = lines;
    }

    /** Returns paragraphs that are wrapped between words. */
    static LinePool buildText(EnglishText english, SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        int lineStart = 0;
        while (lineStart < POOL_BYTES) {
            text.append(english.buildSentence(random));
            while (text.length() - lineStart > LINE_CHARACTERS) {
                int spaceIndex = text.lastIndexOf(" ", lineStart + LINE_CHARACTERS);
                text.replace(spaceIndex, spaceIndex + 1, "\r\n");
                lineStart = spaceIndex + 2;
            }
            if (random.nextInt(4) == 0) {
                lineStart = text.append("\r\n\r\n").length();
            } else {
                text.append(' ');
            }
        }
        return new LinePool(text.toString().getBytes(US_ASCII));
    }

    /** Returns quoted-printable HTML, about a third of which is markup. */
    static LinePool buildHtml(EnglishText english, Vocabulary names, SplittableRandom random) {
        StringBuilder html = new StringBuilder();
        int lineStart = 0;
        while (lineStart < POOL_BYTES) {
            String startTag = switch (random.nextInt(4)) {
                case 0 ->
                    "<a href=3D\"https://" + names.sample(random) + ".example/click?id=3D"
                            + Long.toHexString(random.nextLong()) + "\" target=3D\"_blank\">";
                case 1 ->
                    "<p style=3D\"margin:" + random.nextInt(20) + "px;font-family:Arial,sans-serif;color:#"
                            + random.nextInt(100, 1000) + "\">";
                case 2 -> "<b>caf=C3=A9&nbsp;";
                default -> "<p>";
            };
            html.append(startTag).append(english.buildSentence(random)).append("</" + startTag.charAt(1) + ">");
            while (html.length() - lineStart > LINE_CHARACTERS) {
                int breakIndex = lineStart + LINE_CHARACTERS - 1;
                while (html.charAt(breakIndex) == '.' || html.lastIndexOf("=", breakIndex - 1) >= breakIndex - 2) {
                    breakIndex--;
                }
                html.insert(breakIndex, "=\r\n");
                lineStart = breakIndex + 3;
            }
            lineStart = html.append("\r\n").length();
        }
        return new LinePool(html.toString().getBytes(US_ASCII));
    }

    /** Returns random bytes in base64. */
    static LinePool buildAttachment(SplittableRandom random) {
        byte[] attachment = new byte[POOL_BYTES / 4 * 3];
        random.nextBytes(attachment);
        return new LinePool(Base64.getMimeEncoder().encode(attachment));
    }

    /** Copies whole lines. Their size differs from {@code lineCount * LINE_BYTES} by less than {@link #LINE_BYTES}. */
    void copyLines(ByteBuffer content, int lineCount, SplittableRandom random) {
        if (lineCount > 0) {
            int start = findNextLine(random.nextInt(MAX_LINE_COUNT - lineCount + 1) * LINE_BYTES);
            content.put(lines, start, findNextLine(start + lineCount * LINE_BYTES - LINE_BYTES / 2) - start);
        }
    }

    private int findNextLine(int offset) {
        int index = offset;
        while (lines[index] != '\n') {
            index++;
        }
        return index + 1;
    }
}
