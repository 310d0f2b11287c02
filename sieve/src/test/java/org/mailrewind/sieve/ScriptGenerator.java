package org.mailrewind.sieve;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Generates valid scripts, one rule per line, whose keys come from the vocabulary of {@link EmailGenerator}. */
final class ScriptGenerator {
    private static final String REQUIRE = """
            require ["fileinto", "envelope", "body", "imap4flags", "mailbox", "copy", "relational", "subaddress", \
            "comparator-i;ascii-numeric"];
            """;
    private static final List<String> HEADERS = List.of("subject", "Subject", "received", "x-score", "x-empty", "cc");
    private static final List<String> FLAGS = List.of("\\Seen", "\\flagged", "$Junk", "work", "work \\Seen");
    private static final List<String> RELATIONS = List.of("gt", "ge", "lt", "le", "eq", "ne");

    /** Each folder always has the same tags: when a folder is named twice, Dovecot 2.3 ignores the later tags. */
    private static final List<String> FILEINTO_ARGUMENTS =
            List.of("\"A\"", ":copy \"B/C\"", ":create \"D\"", ":create :copy \"E\"");

    private final Random random;
    private final EmailGenerator vocabulary;

    ScriptGenerator(Random random) {
        this.random = random;
        vocabulary = new EmailGenerator(random);
    }

    /** The test on line N files into the folder LineN, so the verdict shows the result of every test. */
    String generateTestScript(int testCount) {
        StringBuilder script = new StringBuilder(REQUIRE);
        for (int line = 2; line < testCount + 2; line++) {
            script.append("if " + generateTest(0) + " { fileinto \"Line" + line + "\"; }\n");
        }
        return script.toString();
    }

    String generateActionScript() {
        return REQUIRE + vocabulary.repeat(1, 6, "\n", () -> generateCommand(0)) + "\n";
    }

    /** Returns an {@code if} or {@code elsif} branch for {@link #joinRules}. */
    String generateRule() {
        return pick("if ", "if ", "elsif ")
                + (random.nextInt(8) == 0 ? generateFlagTest() : generateTest(0))
                + generateBlock(0);
    }

    static String joinRules(List<String> rules) {
        return REQUIRE + "if false {}\n" + String.join("\n", rules);
    }

    private String generateCommand(int depth) {
        return switch (random.nextInt(depth < 2 ? 9 : 6)) {
            case 0, 1 -> "fileinto " + generateFlagsTag() + vocabulary.pick(FILEINTO_ARGUMENTS) + ";";
            case 2 -> "keep " + generateFlagsTag() + ";";
            case 3, 4 -> pick("addflag ", "setflag ", "removeflag ") + generateList(() -> vocabulary.pick(FLAGS)) + ";";
            case 5 -> pick("discard;", "stop;");
            default ->
                "if " + vocabulary.repeat(1, 2, " elsif ", () -> generateFlagTest() + generateBlock(depth))
                        + (random.nextBoolean() ? " else" + generateBlock(depth) : "");
        };
    }

    private String generateFlagTest() {
        return pick(
                "true",
                "false",
                "hasflag " + pick(":is ", ":contains ") + generateList(() -> pick("\\seen", "WORK", "Junk")),
                "hasflag :count \"ge\" :comparator \"i;ascii-numeric\" \"2\"");
    }

    private String generateBlock(int depth) {
        return " { " + vocabulary.repeat(0, 3, " ", () -> generateCommand(depth + 1)) + " }";
    }

    private String generateFlagsTag() {
        return random.nextInt(3) == 0 ? ":flags " + generateList(() -> vocabulary.pick(FLAGS)) + " " : "";
    }

    private String generateTest(int depth) {
        String headers = generateList(() -> vocabulary.pick(HEADERS));
        String addressPart = pick("", ":all ", ":localpart ", ":domain ", ":user ", ":detail ");
        String addressHeaders = generateList(() -> pick("from", "to"));
        Supplier<String> phrase = () -> vocabulary.generatePhrase(2);
        return switch (random.nextInt(depth < 2 ? 14 : 12)) {
            case 0, 1, 2 -> "header " + generateComparison(headers, phrase);
            case 3, 4 -> "address " + addressPart + generateComparison(addressHeaders, this::generateAddressKey);
            case 5 -> "envelope " + addressPart + generateComparison(addressHeaders, this::generateAddressKey);
            case 6, 7 -> "body " + generateBodyTransform() + generateBodyComparison();
            case 8 ->
                "header " + generateNumericMatch(":value") + headers + " "
                        + quote(vocabulary.pick(EmailGenerator.NUMBERS));
            case 9 ->
                pick(
                                "header " + generateNumericMatch(":count") + headers,
                                "address " + generateNumericMatch(":count") + addressHeaders)
                        + " " + quote(Integer.toString(random.nextInt(5)));
            case 10 -> "exists " + headers;
            case 11 -> "size " + pick(":over ", ":under ") + pick("1K", Integer.toString(random.nextInt(1000)));
            case 12 -> "not " + generateTest(depth + 1);
            default -> pick("anyof (", "allof (") + vocabulary.repeat(1, 3, ", ", () -> generateTest(depth + 1)) + ")";
        };
    }

    private String generateAddressKey() {
        return pick(
                vocabulary.generateAddress(),
                vocabulary.pick(EmailGenerator.LOCAL_PARTS),
                vocabulary.pick(EmailGenerator.DOMAINS),
                "news",
                "bob");
    }

    private String generateNumericMatch(String matchType) {
        return matchType + " " + quote(vocabulary.pick(RELATIONS)) + " :comparator \"i;ascii-numeric\" ";
    }

    private String generateBodyTransform() {
        return pick(
                "",
                ":text ",
                ":raw ",
                ":content "
                        + generateList(
                                () -> pick("", "text", "text/HTML", "application", "multipart", "message/rfc822"))
                        + " ");
    }

    private String generateBodyComparison() {
        return pick("", ":comparator \"i;octet\" ")
                + pick(
                        ":contains " + generateList(() -> vocabulary.generatePhrase(2)),
                        ":matches "
                                + generateList(() -> "*" + insertWildcards(vocabulary.generatePhrase(2), "*") + "*"));
    }

    private String generateComparison(String subject, Supplier<String> key) {
        String comparator = pick("", "", ":comparator \"i;octet\" ");
        return comparator
                + switch (random.nextInt(5)) {
                    case 0 -> pick("", ":is ") + subject + " " + generateList(() -> pick(key.get(), key.get(), ""));
                    case 1, 2 -> ":contains " + subject + " " + generateList(key);
                    case 3 -> ":matches " + subject + " " + generateList(() -> generatePattern(key.get()));
                    default -> ":value " + quote(vocabulary.pick(RELATIONS)) + " " + subject + " " + generateList(key);
                };
    }

    /** Dovecot 2.3 misjudges some patterns that have both wildcards; {@link MatcherTest} covers those. */
    private String generatePattern(String text) {
        return random.nextInt(3) == 0
                ? insertWildcards(text, "?")
                : pick("", "*") + insertWildcards(text, "*") + pick("", "*");
    }

    private String insertWildcards(String text, String wildcard) {
        StringBuilder pattern = new StringBuilder();
        for (String character : text.split("", -1)) {
            pattern.append(random.nextInt(6) == 0 ? wildcard : character.replaceAll("[*?]", "\\\\$0"));
        }
        return pattern.toString();
    }

    private String generateList(Supplier<String> element) {
        return random.nextBoolean()
                ? quote(element.get())
                : "[" + vocabulary.repeat(1, 3, ", ", () -> quote(element.get())) + "]";
    }

    private String pick(String... choices) {
        return vocabulary.pick(List.of(choices));
    }

    private static String quote(String text) {
        return '"' + text.replace("\\", "\\\\") + '"';
    }
}
