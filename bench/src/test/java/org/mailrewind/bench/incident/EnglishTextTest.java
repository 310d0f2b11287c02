package org.mailrewind.bench.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnglishTextTest {
    private static final String TEXT = generateText();

    private static String generateText() {
        SplittableRandom random = new SplittableRandom(1);
        EnglishText english = new EnglishText(new Vocabulary(random));
        return Stream.generate(() -> english.buildSentence(random))
                .limit(50_000)
                .collect(Collectors.joining(" "))
                .toLowerCase(Locale.ROOT);
    }

    @ParameterizedTest
    @CsvSource({"e, 12.5", "t, 9.3", "a, 8.0", "o, 7.6", "i, 7.6", "n, 7.2", "s, 6.5", "r, 6.3", "u, 2.7", "z, 0.1"})
    void lettersHaveTheirEnglishFrequencies(char letter, double expectedPercent) {
        double letterCount = TEXT.chars().filter(Character::isLetter).count();
        assertThat(100 * TEXT.chars().filter(other -> other == letter).count() / letterCount)
                .isCloseTo(expectedPercent, within(1.5));
    }

    @Test
    void wordsAndQuadgramsAreAsVariedAsInEnglishProse() {
        assertThat(Pattern.compile("[a-z']+")
                        .matcher(TEXT)
                        .results()
                        .collect(Collectors.averagingInt(word -> word.group().length())))
                .isBetween(4.3, 5.2);
        assertThat(IntStream.range(0, 20_000)
                        .mapToObj(offset -> TEXT.substring(offset, offset + 4))
                        .distinct()
                        .count())
                .isBetween(5500L, 8000L);
    }

    @Test
    void textHasNearMissesButNoKey() {
        assertThat(Stream.of("claim your ", "your prize", "verify your ", "your account", "your password"))
                .allMatch(TEXT::contains);
        assertThat(Filter.PHRASES).noneMatch(TEXT::contains);
    }
}
