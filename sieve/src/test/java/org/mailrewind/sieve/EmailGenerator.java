package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.charset.Charset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates valid emails over a small vocabulary, so that generated keys match often. Strings hold one octet per char. */
final class EmailGenerator {
    static final List<String> WORDS =
            List.of("free", "Free", "MONEY", "money", "invoice", "café", "Grüße", "re:", "50%", "a*b", "why?", "x=y");
    static final List<String> LOCAL_PARTS = List.of("ann", "Ann", "bob+news", "bob+", "c.d", "no-reply");
    static final List<String> DOMAINS = List.of("example.com", "EXAMPLE.org", "mail.example.com");
    static final List<String> NUMBERS = List.of("0", "2", "007", "7.5", "10", "-3", "high", "18446744073709551617");

    private final Random random;
    private int boundaryCount;

    EmailGenerator(Random random) {
        this.random = random;
    }

    String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    String repeat(int minCount, int maxCount, String separator, Supplier<String> element) {
        return Stream.generate(element)
                .limit(random.nextInt(minCount, maxCount + 1))
                .collect(joining(separator));
    }

    String generateAddress() {
        return pick(LOCAL_PARTS) + "@" + pick(DOMAINS);
    }

    String generatePhrase(int maxWordCount) {
        return repeat(1, maxWordCount, " ", () -> pick(WORDS));
    }

    byte[] generateEmail() {
        String headers = repeat(0, 3, "", () -> "Received: from " + pick(DOMAINS) + "\r\n\tby mx.example.com\r\n")
                + pick(List.of("From: ", "FROM:", "from:\r\n ")) + generateMailbox() + "\r\n"
                + repeat(0, 2, "", () -> "To: " + repeat(1, 3, ",\r\n ", this::generateListElement) + "\r\n")
                + repeat(0, 2, "", () -> "Subject: " + generateSubject() + "\r\n")
                + repeat(0, 1, "", () -> "X-Score: " + pick(NUMBERS) + pick(List.of("", "  ")) + "\r\n")
                + repeat(0, 1, "", () -> "X-Empty:\r\n");
        return (headers + "MIME-Version: 1.0\r\n" + generatePart(0)).getBytes(ISO_8859_1);
    }

    private String generateMailbox() {
        String name = pick(List.of("Ann Lee", "\"Lee, <Ann@example.net>\"", "=?utf-8?q?J=C3=B6rg?=", "(note)", ""));
        return random.nextBoolean()
                ? name + " <" + generateAddress() + ">"
                : generateAddress() + pick(List.of("", " (Ann)"));
    }

    /** No group is empty: Dovecot 2.3 treats a field with only an empty group as one address. */
    private String generateListElement() {
        return random.nextInt(5) == 0 ? "Team: " + repeat(1, 2, ", ", this::generateMailbox) + ";" : generateMailbox();
    }

    private String generateSubject() {
        return repeat(1, 3, pick(List.of(" ", "\r\n ", "\r\n\t")), () -> {
            Charset charset = random.nextBoolean() ? UTF_8 : ISO_8859_1;
            byte[] text = generatePhrase(2).getBytes(charset);
            return switch (random.nextInt(4)) {
                case 0 -> "=?" + charset + "?B?" + Base64.getEncoder().encodeToString(text) + "?=";
                case 1 ->
                    "=?" + charset + "?q?"
                            + HexFormat.of()
                                    .withPrefix("=")
                                    .withUpperCase()
                                    .formatHex(text)
                                    .replace("=20", "_") + "?=";
                default -> new String(generatePhrase(2).getBytes(UTF_8), ISO_8859_1);
            };
        });
    }

    private String generatePart(int depth) {
        return switch (random.nextInt(depth < 2 ? 7 : 4)) {
            case 0, 1 -> generateLeaf("text/plain", generatePhrase(4) + "\r\n");
            case 2 -> generateLeaf("text/html", "<p class=\"invoice\">" + generatePhrase(4) + "</p>\r\n");
            case 3 -> generateLeaf("application/octet-stream", generatePhrase(4) + "\r\n");
            case 4 ->
                "Content-Type: message/rfc822\r\n\r\nSubject: money\r\nMIME-Version: 1.0\r\n" + generatePart(depth + 1);
            default -> {
                String boundary = "part" + boundaryCount++ + "_";
                yield "Content-Type: multipart/mixed;\r\n boundary=\"" + boundary + "\"\r\n\r\ninvoice\r\n"
                        + repeat(1, 3, "", () -> "--" + boundary + "\r\n" + generatePart(depth + 1) + "\r\n")
                        + "--" + boundary + "--\r\n";
            }
        };
    }

    private String generateLeaf(String type, String text) {
        Charset charset = type.startsWith("text/") && random.nextBoolean() ? ISO_8859_1 : UTF_8;
        String encoding = pick(List.of("8bit", "base64", "quoted-printable"));
        return "Content-Type: " + type + "; charset=" + charset + "\r\nContent-Transfer-Encoding: " + encoding
                + "\r\n\r\n" + encodeContent(text.getBytes(charset), encoding, 4 * random.nextInt(1, 20));
    }

    /** Applies a transfer encoding, breaking lines after about {@code lineLength} characters. */
    static String encodeContent(byte[] content, String encoding, int lineLength) {
        if (!encoding.equals("quoted-printable")) {
            return encoding.equals("base64")
                    ? Base64.getMimeEncoder(lineLength, new byte[] {'\r', '\n'}).encodeToString(content) + "\r\n"
                    : new String(content, ISO_8859_1);
        }
        StringBuilder encoded = new StringBuilder();
        int lineStart = 0;
        for (byte octet : content) {
            if (encoded.length() - lineStart >= lineLength && octet != '\n') {
                lineStart = encoded.append("=\r\n").length();
            }
            encoded.append(octet < 0 || octet == '=' ? String.format(Locale.ROOT, "=%02X", octet) : (char) octet);
            lineStart = octet == '\n' ? encoded.length() : lineStart;
        }
        return encoded.toString();
    }
}
