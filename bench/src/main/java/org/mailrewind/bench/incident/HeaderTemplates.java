package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Pools of header blocks for each kind of mail, without the fields that are unique to one email. */
final class HeaderTemplates {
    private static final int POOL_SIZE = 1024;
    private static final OffsetDateTime FIRST_DATE = OffsetDateTime.of(2027, 1, 5, 6, 0, 0, 0, ZoneOffset.UTC);
    private static final List<String> MAILERS =
            List.of("Thunderbird 140.3", "Apple Mail (2.3826)", "Microsoft Outlook 16.0", "K-9 Mail 12", "mutt/2.2");

    /** The fields that come before and after the unique ones. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared; copied for every generated email.
    record Template(String sender, byte[] traceFields, byte[] contentFields) {}

    private final Map<MailKind, List<Template>> pools = new EnumMap<>(MailKind.class);

    HeaderTemplates(SplittableRandom random, Vocabulary words, EnglishText english) {
        for (MailKind kind : MailKind.DELIVERED) {
            pools.put(
                    kind,
                    Stream.generate(() -> buildTemplate(kind, random, words, english))
                            .limit(POOL_SIZE)
                            .toList());
        }
    }

    Template sample(MailKind kind, SplittableRandom random) {
        return pools.getOrDefault(kind, List.of()).get(random.nextInt(POOL_SIZE));
    }

    static Template buildTemplate(MailKind kind, SplittableRandom random, Vocabulary words, EnglishText english) {
        String domain = words.sample(random) + (kind == MailKind.DROPPED ? "-partnermail.example" : "-corp.example");
        String name = words.sample(random) + "." + words.sample(random);
        String sender = name + "@" + domain;
        String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(FIRST_DATE.plusSeconds(random.nextInt(21_600)));
        String address = "198.51.100." + random.nextInt(1, 255);

        StringBuilder trace = new StringBuilder();
        for (int hop = random.nextInt(3, 5); hop > 0; hop--) {
            String host = words.sample(random) + random.nextInt(100) + "." + domain;
            trace.append("Received: from " + host + " (" + host + " [203.0.113." + random.nextInt(1, 255) + "])\n"
                    + "\tby relay" + hop + "." + domain + " (Postfix) with ESMTPS id "
                    + Long.toHexString(random.nextLong()) + ";\n\t" + date + "\n");
        }
        trace.append("Authentication-Results: mx.bench.example;\n\tdkim=pass header.d=" + domain
                + " header.s=selector1;\n\tspf=pass smtp.mailfrom=" + sender
                + ";\n\tdmarc=pass (policy=quarantine) header.from=" + domain + "\n"
                + "Received-SPF: pass (mx.bench.example: " + domain + " designates " + address
                + "\n\tas a permitted sender) client-ip=" + address + ";\n"
                + "DKIM-Signature: v=1; a=rsa-sha256; c=relaxed/relaxed; d=" + domain + ";\n\ts=selector1;"
                + " h=from:to:subject:date:message-id:mime-version:content-type;\n");

        int score = switch (kind) {
            case SPAM -> random.nextInt(6, 30);
            case MISFILED -> random.nextInt(2, 6);
            default -> random.nextInt(2);
        };
        StringBuilder content = new StringBuilder("From: \"" + name.replace('.', ' ') + "\" <" + sender + ">\n"
                + "Subject: " + (random.nextInt(3) == 0 ? "Re: " : "")
                + english.buildSubject(random) + "\n"
                + "Date: " + date + "\n"
                + "MIME-Version: 1.0\n"
                + "X-Mailer: " + MAILERS.get(random.nextInt(MAILERS.size())) + "\n"
                + "X-Virus-Status: " + (kind == MailKind.VIRUS ? "infected" : "clean") + "\n"
                + "X-Url-Check: " + (kind == MailKind.PHISHING ? "phish suspected" : "no listed link") + "\n"
                + "X-Spam-Score: " + score + "\n"
                + "X-Spam-Report: tests=DKIM_SIGNED,DKIM_VALID,SPF_PASS,RCVD_IN_DNSWL_NONE\n\tautolearn=no bayes=0."
                + random.nextInt(1000, 10_000) + " version=4.0.1\n");
        if (kind == MailKind.NEWSLETTER) {
            content.append("List-Id: <" + words.sample(random) + "." + domain + ">\n"
                    + "List-Unsubscribe: <https://" + domain + "/unsubscribe/" + Long.toHexString(random.nextLong())
                    + ">\n");
        } else if (random.nextBoolean()) {
            String parent = "<" + Long.toHexString(random.nextLong()) + "@" + domain + ">";
            content.append("In-Reply-To: " + parent + "\nReferences: " + parent + "\n");
        }
        return new Template(sender, toWireBytes(trace), toWireBytes(content));
    }

    private static byte[] toWireBytes(StringBuilder lines) {
        return lines.toString().replace("\n", "\r\n").getBytes(US_ASCII);
    }
}
