package org.mailrewind.shard.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.UserScript;

/** Generates scripts and emails that make one command or test as costly as the limits on their sources allow. */
final class CostlyScriptGenerator {
    static final String REQUIRE = UserScript.listExtensions(true).stream()
            .filter(name -> !name.equals("spamtest"))
            .collect(joining("\",\"", "require [\"", "\"];"));

    private static final String MULTIPART = "Content-Type: multipart/mixed; boundary=b\r\n\r\n";

    /** Each has {@code #} for a number that differs between repetitions, and {@code %} for many references to a variable. */
    static final List<String> STATEMENTS = List.of(
            "set :quoteregex 'b' '%';",
            "set :upper :quotewildcard 'b' '%';",
            "set 'global.v#' '${a}';",
            "global ['g#', 'b'];",
            "if mailboxexists '#%' {}",
            "if mailboxexists ['INBOX', '#'] {}",
            "if duplicate :uniqueid '#%' {}",
            "if duplicate :handle '#' :header 'a' {}",
            "fileinto :flags '#${k}' '#';",
            "addflag '#${k}';",
            "addflag 'k#';keep;",
            "addflag 'k' 'k#';if hasflag :count 'eq' 'k' '1' {}",
            "addflag '${k}';if hasflag :is '%' {}",
            "if string :regex '${a}' '#${r}' {}",
            "if string :regex 'a' '[%]' {}",
            "if string :matches '%' '*${a}?#*' {}",
            "if string :contains '%' '#${a}' {}",
            "if string :regex '${a}' '" + "(.?)".repeat(200) + "' {}",
            "if header :regex 'a' '" + "[\u0100-\ufffd]".repeat(5) + "#' {}",
            "if header :regex 'a' '(?i)[\\\\x{100}-\\\\x{fffd}]#' {}",
            "if header :regex 'a' '" + "\\\\pL".repeat(20) + "#' {}",
            "if header :regex 'a' '#(abcdefghij){300}' {}",
            "if header :regex 'a' '" + join(500, index -> "x" + index, "|") + "' {}",
            "if header :regex 'a' '^b#' {}",
            "if header :is 'a' '#' {}",
            "if header :is :comparator 'i;ascii-numeric' 'a' ['#', '7'] {}",
            "if header :is :comparator 'i;ascii-numeric' 'a' '" + "0".repeat(150_000) + "#' {}",
            "if header :count 'eq' ['a', 'a', 'a'] '#${e}' {}",
            "if header :contains ['a', 'to'] 'x#' {}",
            "if header :matches 'a' '*" + "1".repeat(60) + "x#*?' {}",
            "if header :value 'lt' 'a' ['', '!#'] {}",
            "if header :index 1 :last 'a' '#' {}",
            "if exists ['#${e}', 'a'] {}",
            "if address :domain 'to' '#' {}",
            "if address :all 'to${e}' '#' {}",
            "if date :index 1 'a' 'year' '#' {}",
            "if currentdate 'std11' '#' {}",
            "if envelope :matches ['to', 'from'] '*#' {}",
            "if spamtest '#' {}",
            "if body :text :contains 'x#' {}",
            "if body :raw :regex '[a-z].{0,80}x#' {}",
            "if body :content ['text', 't#'] :is '#' {}",
            "if body :content [" + join(2000, index -> "'t" + index + "'", ",") + "] :is '#' {}",
            "if size :over 1 { redirect 'a@example.org${e}'; }",
            "if size :under # { vacation :subject '%' '%'; }");

    private final RandomGenerator random;

    CostlyScriptGenerator(RandomGenerator random) {
        this.random = random;
    }

    /** Repeats {@code statement} until the script has a random size up to the limit. */
    String generateScript(String statement) {
        String value = pickElement(List.of(".", "1", "\u4e00", "k ", "\u0100-\ufffd", "[", "\ud83d\ude00"));
        String pattern = pickElement(List.of("(abcdefghij){300}", "[\u0100-\ufffd]".repeat(50), "\\\\pL".repeat(500)));
        String references = "${a}".repeat(1 + random.nextInt(40));
        StringBuilder script = new StringBuilder("set 'a' '%s';set 'r' '%s';set 'k' '%s';"
                .formatted(
                        value.repeat(SieveScript.MAX_VARIABLE_CHARACTERS / value.length()),
                        pattern,
                        join(250, index -> "keyword" + index, " ")));
        int maxSizeBytes = (SieveScript.MAX_SOURCE_BYTES - 40_000) >> random.nextInt(4);
        // A script may name 255 variables.
        int numberCount = statement.contains("global") ? 200 : Integer.MAX_VALUE;
        int sizeBytes = 0;
        for (int index = 0; sizeBytes < maxSizeBytes; index++) {
            String next = statement
                    .replace("#", Integer.toString(index % numberCount))
                    .replace("%", references);
            script.append(next);
            sizeBytes += next.getBytes(UTF_8).length;
        }
        return REQUIRE + script.toString().replace('\'', '"');
    }

    byte[] generateEmail() {
        return pickElement(List.of(
                        "a: b\r\n\r\nc",
                        "a:\r\n".repeat(100_000) + "\r\n",
                        "a: " + "1".repeat(400_000) + "\r\n\r\n",
                        ("a: " + "1".repeat(1000) + "\r\n").repeat(400) + "\r\n",
                        "a: " + "=?koi8-r?q?a?= ".repeat(30_000) + "\r\n\r\n",
                        ("to: " + "a@b,".repeat(1000) + "\r\n").repeat(100) + "\r\n",
                        "X-Spam-Score: 1\r\n".repeat(20_000) + "\r\n",
                        MULTIPART + "--b\r\n\r\n".repeat(9000),
                        "Content-Type: text/html; charset=tis-620\r\n\r\n" + "<b>a&amp;\u00a1</b>".repeat(100_000)))
                .getBytes(UTF_8);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String join(int count, IntFunction<String> element, String separator) {
        return IntStream.range(0, count).mapToObj(element).collect(joining(separator));
    }
}
