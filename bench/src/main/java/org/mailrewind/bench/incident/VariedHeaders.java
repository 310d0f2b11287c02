package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.bench.incident.HeaderTemplates.Template;

/**
 * Builds a new header for each email. No value that a filter reads comes from a small pool, unless real mail has few
 * values too, and the number, order, size and encoding of the fields vary.
 */
final class VariedHeaders {
    private static final Pattern FIELD_BOUNDARY = Pattern.compile("\r\n(?!\t)");
    private static final Base64.Encoder FOLDED_BASE64 = Base64.getMimeEncoder(72, "\r\n\t".getBytes(US_ASCII));

    private final SplittableRandom random;
    private final Vocabulary words;
    private final EnglishText english;

    VariedHeaders(SplittableRandom random, Vocabulary words, EnglishText english) {
        this.random = random;
        this.words = words;
        this.english = english;
    }

    Template buildTemplate(MailKind kind) {
        Template base = HeaderTemplates.buildTemplate(kind, random, words, english);
        List<String> fields = FIELD_BOUNDARY
                .splitAsStream(new String(base.contentFields(), US_ASCII))
                .map(this::varyField)
                .collect(Collectors.toCollection(ArrayList::new));
        addOptionalFields(fields);
        Collections.shuffle(fields, random);
        return new Template(
                base.sender(),
                (buildForwarderFields() + new String(base.traceFields(), US_ASCII)).getBytes(US_ASCII),
                (String.join("\r\n", fields) + "\r\n").getBytes(US_ASCII));
    }

    private String varyField(String field) {
        String name = field.substring(0, field.indexOf(':'));
        return switch (name) {
            case "Subject" -> "Subject: " + varySubject(field.substring("Subject: ".length()));
            case "X-Spam-Score", "X-Mailer" -> field + "." + random.nextInt(1000);
            case "X-Url-Check", "X-Virus-Status" -> field + " (scan " + Integer.toHexString(random.nextInt()) + ")";
            default -> field;
        };
    }

    private String varySubject(String subject) {
        String word = words.sample(random);
        return switch (random.nextInt(10)) {
            case 0 ->
                "=?UTF-8?B?" + Base64.getEncoder().encodeToString(("Grüße " + word).getBytes(UTF_8)) + "?=\r\n "
                        + subject;
            case 1 -> "=?ISO-8859-1?Q?R=E9sum=E9_" + word + "?=\r\n " + subject;
            case 2 ->
                "[" + word + " #" + random.nextInt(100_000) + "] " + subject + "\r\n " + words.buildPhrase(random, 6);
            default -> subject;
        };
    }

    private void addOptionalFields(List<String> fields) {
        if (random.nextInt(4) == 0) {
            fields.add(Stream.generate(this::buildAddress)
                    .limit(random.nextInt(1, 12))
                    .collect(Collectors.joining(",\r\n\t", "Cc: ", "")));
        }
        if (random.nextInt(5) == 0) {
            fields.add("Reply-To: " + buildAddress());
        }
        if (random.nextInt(5) == 0) {
            fields.add("X-Antispam-Message-Info:\r\n\t" + buildBase64(random.nextInt(200, 3000)));
        }
        for (int count = random.nextInt(8); count > 0; count--) {
            fields.add("X-" + words.sample(random) + "-Id: " + buildBase64(random.nextInt(6, 40)));
        }
    }

    /** Returns what the relays after the sender's own have added, which is nothing for half of the mail. */
    private String buildForwarderFields() {
        StringBuilder fields = new StringBuilder();
        for (int hop = random.nextInt(-2, 4); hop > 0; hop--) {
            String domain = words.sample(random) + ".example";
            fields.append("Received: by mx" + random.nextInt(100) + "." + domain + " with SMTP id "
                    + Long.toHexString(random.nextLong()) + ";\r\n\tTue, 5 Jan 2027 12:" + random.nextInt(10, 60) + ":"
                    + random.nextInt(10, 60) + " +0000\r\nARC-Seal: i=" + hop + "; a=rsa-sha256; cv=pass; d=" + domain
                    + "; s=arc; b=\r\n\t" + buildBase64(256) + "\r\n");
        }
        return fields.toString();
    }

    private String buildAddress() {
        return "\"" + words.buildPhrase(random, 2) + "\" <" + words.sample(random) + "@" + words.sample(random)
                + ".example>";
    }

    private String buildBase64(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return FOLDED_BASE64.encodeToString(bytes);
    }
}
