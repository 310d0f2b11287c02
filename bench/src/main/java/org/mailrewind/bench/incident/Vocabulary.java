package org.mailrewind.bench.incident;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Invented names with Zipf frequencies. Consonants and vowels alternate, so no filter key occurs by chance. */
final class Vocabulary {
    private static final int WORD_COUNT = 20_000;
    private static final String CONSONANTS = "bcdfghlmnprstvwy";
    private static final String VOWELS = "aeiou";

    private final List<String> words;

    Vocabulary(SplittableRandom random) {
        words = Stream.generate(() -> inventWord(random)).limit(WORD_COUNT).toList();
    }

    String sample(SplittableRandom random) {
        return words.get(Popularity.sample(random, WORD_COUNT));
    }

    String buildPhrase(SplittableRandom random, int wordCount) {
        return Stream.generate(() -> sample(random)).limit(wordCount).collect(Collectors.joining(" "));
    }

    private static String inventWord(SplittableRandom random) {
        StringBuilder word = new StringBuilder();
        for (int syllableCount = random.nextInt(1, 5); syllableCount > 0; syllableCount--) {
            word.append(CONSONANTS.charAt(random.nextInt(CONSONANTS.length())))
                    .append(VOWELS.charAt(random.nextInt(VOWELS.length())));
        }
        return word.toString();
    }
}
