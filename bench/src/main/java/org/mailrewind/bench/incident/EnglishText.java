package org.mailrewind.bench.incident;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Generates English sentences from the grammar in {@code english.properties}, with Zipf frequencies. The words of the
 * filters' keys are common in them, so a search meets near misses, but no sentence contains a whole key.
 */
final class EnglishText {
    private static final Map<String, List<String>> GRAMMAR = readGrammar();

    private final Vocabulary names;

    EnglishText(Vocabulary names) {
        this.names = names;
    }

    String buildSentence(SplittableRandom random) {
        return buildWithoutKeys("{sentence}", random);
    }

    String buildSubject(SplittableRandom random) {
        return buildWithoutKeys("{action}", random);
    }

    private String buildWithoutKeys(String template, SplittableRandom random) {
        while (true) {
            StringBuilder text = new StringBuilder();
            expandTemplate(template, text, random);
            String lowerCase = text.toString().toLowerCase(Locale.ROOT);
            if (Filter.PHRASES.stream().noneMatch(lowerCase::contains)) {
                return capitalize(text.toString());
            }
        }
    }

    private void expandTemplate(String template, StringBuilder text, SplittableRandom random) {
        int offset = 0;
        for (int start = template.indexOf('{'); start >= 0; start = template.indexOf('{', offset)) {
            text.append(template, offset, start);
            offset = template.indexOf('}', start) + 1;
            String reference = template.substring(start + 1, offset - 1);
            int plusIndex = reference.indexOf('+');
            expandSymbol(plusIndex < 0 ? reference : reference.substring(0, plusIndex), text, random);
            if (plusIndex >= 0) {
                appendSuffix(text, reference.substring(plusIndex + 1));
            }
        }
        text.append(template, offset, template.length());
    }

    private void expandSymbol(String symbol, StringBuilder text, SplittableRandom random) {
        switch (symbol) {
            case "name" -> text.append(capitalize(names.sample(random)));
            case "number" -> text.append((int) Math.pow(10_000, random.nextDouble()) + 1);
            case "token" -> text.append(Long.toString(random.nextLong() >>> 12, Character.MAX_RADIX));
            default -> {
                List<String> alternatives = Objects.requireNonNull(GRAMMAR.get(symbol), symbol);
                // Zipf-Mandelbrot: the probability of a rank is inversely proportional to the rank plus rankOffset.
                double rankOffset = 1 + alternatives.size() / 50.0;
                double ratio = Math.pow(1 + alternatives.size() / rankOffset, random.nextDouble());
                int rank = Math.min(alternatives.size() - 1, (int) (rankOffset * (ratio - 1)));
                expandTemplate(alternatives.get(rank), text, random);
            }
        }
    }

    private static void appendSuffix(StringBuilder text, String suffix) {
        int lastIndex = text.length() - 1;
        char last = text.charAt(lastIndex);
        char previous = text.charAt(lastIndex - 1);
        boolean isPlural = suffix.equals("s");
        if (last == 'e' && !isPlural) {
            text.setLength(lastIndex);
        } else if (last == 'y' && "aeiou".indexOf(previous) < 0 && !suffix.equals("ing")) {
            text.replace(lastIndex, lastIndex + 1, isPlural ? "ie" : "i");
        } else if (isPlural && (last == 's' || last == 'x' || (last == 'h' && "cs".indexOf(previous) >= 0))) {
            text.append('e');
        }
        text.append(suffix);
    }

    private static String capitalize(String text) {
        return Character.toUpperCase(text.charAt(0)) + text.substring(1);
    }

    private static Map<String, List<String>> readGrammar() {
        Properties rules = new Properties();
        try (InputStream input = Objects.requireNonNull(EnglishText.class.getResourceAsStream("english.properties"))) {
            rules.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rules.stringPropertyNames().stream()
                .collect(Collectors.toUnmodifiableMap(
                        symbol -> symbol,
                        symbol -> Arrays.stream(rules.getProperty(symbol).split(" +"))
                                .map(alternative -> alternative.replace('_', ' '))
                                .toList()));
    }
}
