package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures evaluation on one thread. No rule stops the script and no body key occurs, so nothing exits early. */
public final class SieveBenchmark {
    private static final int ROUND_COUNT = 7;
    private static final long ROUND_NANOS = 200_000_000;
    private static final int BODY_SIZE_BYTES = 75_000;

    /** Letters in roughly their English frequencies, so that key prefixes occur in the text as they do in prose. */
    private static final String LETTERS =
            "eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnsssssshhhhhhrrrrrrddddllllcccuuummwwffggyyppbvk";

    private static final String HEADER_SCRIPT = """
            require ["fileinto", "envelope", "imap4flags", "relational", "comparator-i;ascii-numeric"];
            if header :is "X-Spam-Flag" "YES" { fileinto "Junk"; }
            if header :value "ge" :comparator "i;ascii-numeric" "X-Spam-Score" "9" { fileinto :flags "$Junk" "Junk"; }
            if header :contains "Subject" ["viagra", "lottery", "you have won", "wire transfer"] { fileinto "Junk"; }
            if header :contains "Subject" ["invoice", "receipt"] { fileinto "Billing"; }
            if header :matches "Subject" "[ticket #*]*" { fileinto "Support"; }
            if header :matches "Subject" "*urgent*account*" { fileinto "Junk"; }
            if address :domain :is "From" ["spam.example", "bulk.example", "offers.example"] { discard; }
            if address :localpart :is "From" ["mailer-daemon", "postmaster"] { fileinto "Bounces"; }
            if address :all :matches "From" "*@*.promo.example" { fileinto "Promotions"; }
            if address :is ["To", "Cc"] "everyone@example.com" { fileinto "Announcements"; }
            if envelope :domain :is "from" "blocked.example" { discard; }
            if header :contains "List-Id" "dev.lists.example" { fileinto "Lists/Dev"; }
            if allof (exists "List-Unsubscribe", header :is "Precedence" "junk") { fileinto "Promotions"; }
            if header :contains "Authentication-Results" ["spf=fail", "dkim=fail"] { fileinto "Junk"; }
            if header :contains "Authentication-Results" "dmarc=fail" { fileinto "Junk"; }
            if header :contains "Received" ["dynamic.isp.example", "203.0.113."] { fileinto "Junk"; }
            if header :contains "X-Mailer" ["bulk", "mass mail"] { fileinto "Junk"; }
            if anyof (not exists "Date", not exists "Message-ID") { fileinto "Junk"; }
            if header :is "Auto-Submitted" "auto-replied" { addflag "\\\\Seen"; }
            if size :over 10M { fileinto "Large"; }
            """;

    private final Random random = new Random(1);

    public static void main(String[] arguments) throws SieveSyntaxException {
        new SieveBenchmark().runWorkloads();
    }

    private void runWorkloads() throws SieveSyntaxException {
        measure("20 header rules", HEADER_SCRIPT, 10_000, this::generateHeaders);
        measureBodies("20 phrases", generateKeys(20));
        measureBodies("20 phrases and \"xxx\"", generateKeys(20) + ",\"xxx\"");
        measureBodies("1000 phrases", generateKeys(1000));
    }

    private String generateKeys(int count) {
        return Stream.generate(() -> '"' + generateWord(4, 9) + " " + generateWord(7, 9) + '"')
                .limit(count)
                .collect(joining(","));
    }

    private void measureBodies(String name, String keys) throws SieveSyntaxException {
        String script = "require \"body\"; if body :contains [" + keys + "] { discard; }";
        for (String format : List.of("plain 8bit", "plain base64", "plain quoted-printable", "html quoted-printable")) {
            measure(name + ", " + format, script, 400, () -> generateEmail(format));
        }
    }

    private static void measure(String name, String source, int emailCount, Supplier<String> generator)
            throws SieveSyntaxException {
        SieveScript script = SieveScript.compile(source);
        List<SieveInput> inputs = Stream.generate(generator)
                .limit(emailCount)
                .map(text -> ByteBuffer.wrap(text.getBytes(ISO_8859_1)))
                .map(email ->
                        new SieveInput("a@example.net", "b@example.com", email.limit(), email, () -> email, _ -> true))
                .toList();
        double meanBytes =
                inputs.stream().mapToLong(SieveInput::sizeBytes).average().orElseThrow();
        double[] micros = new double[ROUND_COUNT];
        long targetCount = 0;
        // The negative rounds warm up the JIT compiler.
        for (int round = -6; round < ROUND_COUNT; round++) {
            long startNanos = System.nanoTime();
            long evaluationCount = 0;
            while (System.nanoTime() - startNanos < ROUND_NANOS) {
                for (SieveInput input : inputs) {
                    targetCount += script.evaluate(input).size();
                }
                evaluationCount += inputs.size();
            }
            micros[Math.max(round, 0)] = (System.nanoTime() - startNanos) / 1e3 / (double) evaluationCount;
        }
        Arrays.sort(micros);
        double median = micros[ROUND_COUNT / 2];
        System.out.printf(
                Locale.ROOT,
                "%-45s %6.0f bytes  median %6.2f us (%4.0f MB/s)  worst %6.2f us  (%d targets)%n",
                name,
                meanBytes,
                median,
                meanBytes / median,
                micros[ROUND_COUNT - 1],
                targetCount);
    }

    private String generateWord(int minLength, int maxLength) {
        StringBuilder word = new StringBuilder();
        random.ints(random.nextInt(minLength, maxLength + 1), 0, LETTERS.length())
                .forEach(index -> word.append(LETTERS.charAt(index)));
        return word.toString();
    }

    private String generateWords(int count) {
        return Stream.generate(() -> generateWord(1, 9)).limit(count).collect(joining(" "));
    }

    private String generateSignature() {
        byte[] signature = new byte[256];
        random.nextBytes(signature);
        return Base64.getMimeEncoder(68, "\r\n\t".getBytes(UTF_8)).encodeToString(signature);
    }

    private String generateHeaders() {
        String subject = generateWords(random.nextInt(3, 10));
        if (random.nextInt(4) == 0) {
            subject = "=?UTF-8?B?" + Base64.getEncoder().encodeToString(subject.getBytes(UTF_8)) + "?=";
        }
        String domain = generateWord(4, 12) + ".example";
        String hop = """
                Received: from mail.%1$s (mail.%1$s [198.51.100.7])
                \tby mx.example.com (Postfix) with ESMTPS id 4Zx9Kq2%2$s
                \tfor <b@example.com>; Thu, 7 Jan 2027 10:00:00 +0000 (UTC)
                """.formatted(domain, generateWord(6, 6));
        return (hop.repeat(random.nextInt(2, 6))
                        + """
                Authentication-Results: mx.example.com; dkim=pass header.d=%1$s header.s=s1;
                \tspf=pass smtp.mailfrom=%1$s; dmarc=pass (p=none) header.from=%1$s
                ARC-Seal: i=1; a=rsa-sha256; cv=none; d=%1$s; s=arc; b=%3$s
                ARC-Message-Signature: i=1; a=rsa-sha256; c=relaxed/relaxed; d=%1$s; s=arc; b=%3$s
                DKIM-Signature: v=1; a=rsa-sha256; c=relaxed/relaxed; d=%1$s; s=s1;
                \th=from:to:subject:date:message-id:mime-version; b=%3$s
                X-Spam-Score: %5$d.2
                X-Spam-Status: No, required=5.0 tests=DKIM_SIGNED,DKIM_VALID,HTML_MESSAGE,SPF_PASS autolearn=ham
                From: "%2$s Team" <%2$s@%1$s>
                To: Bea Example <b@example.com>
                Reply-To: <reply@%1$s>
                Subject: %4$s
                Date: Thu, 7 Jan 2027 10:00:00 +0000
                Message-ID: <20270107100000.%2$s@%1$s>
                List-Id: <%2$s.%1$s>
                List-Unsubscribe: <https://%1$s/unsubscribe?user=%2$s>, <mailto:leave@%1$s>
                Precedence: list
                X-Mailer: %2$s 7.1
                MIME-Version: 1.0
                """.formatted(domain, generateWord(4, 10), generateSignature(), subject, random.nextInt(10)))
                .replaceAll("\r?\n", "\r\n");
    }

    private String generateEmail(String format) {
        String[] subtypeAndEncoding = format.split(" ", 2);
        StringBuilder text = new StringBuilder();
        while (text.length() < BODY_SIZE_BYTES) {
            String line = generateWords(random.nextInt(6, 14)) + (random.nextInt(4) == 0 ? " café" : "");
            text.append(
                            subtypeAndEncoding[0].equals("html")
                                    ? "<tr><td class=\"text\" style=\"padding:8px;color:#333\">" + line
                                            + "&nbsp;</td></tr>"
                                    : line)
                    .append("\r\n");
        }
        return generateHeaders() + "Content-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n--=_part\r\n"
                + "Content-Type: text/" + subtypeAndEncoding[0] + "; charset=utf-8\r\n"
                + "Content-Transfer-Encoding: " + subtypeAndEncoding[1] + "\r\n\r\n"
                + EmailGenerator.encodeContent(text.toString().getBytes(UTF_8), subtypeAndEncoding[1], 72)
                + "\r\n--=_part--\r\n";
    }
}
