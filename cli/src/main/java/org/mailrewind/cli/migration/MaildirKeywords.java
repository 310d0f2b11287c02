package org.mailrewind.cli.migration;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The keywords of one exported folder. Dovecot has 26 letters for them, whatever their case. A file's other keywords are
 * in {@link MaildirFormat#EXTRA_KEYWORDS_FILE}, which only an import reads. One thread uses an instance.
 */
final class MaildirKeywords {
    private final Path directory;
    private final MaildirWriter writer;
    private final SortedMap<Character, String> flagsByLetter;
    private final Map<String, Character> lettersByFlag = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, List<String>> extraKeywordsByBaseName;

    MaildirKeywords(Path directory, MaildirWriter writer) throws IOException {
        this.directory = directory;
        this.writer = writer;
        flagsByLetter = MaildirFormat.readFlagLetters(directory);
        flagsByLetter.forEach((letter, flag) -> lettersByFlag.putIfAbsent(flag, letter));
        extraKeywordsByBaseName = MaildirFormat.readExtraKeywords(directory);
    }

    /** Durably gives the free letters to those of {@code flags} that have none. */
    void assignLetters(Collection<String> flags) throws IOException {
        int initialCount = flagsByLetter.size();
        char letter = 'a';
        for (String flag : flags) {
            while (flagsByLetter.containsKey(letter)) {
                letter++;
            }
            if (letter <= 'z' && lettersByFlag.putIfAbsent(flag, letter) == null) {
                flagsByLetter.put(letter, flag);
            }
        }
        if (flagsByLetter.size() > initialCount) {
            writer.writeControlFile(
                    MaildirFormat.KEYWORDS_FILE,
                    flagsByLetter.tailMap('a').entrySet().stream()
                            .map(entry -> (entry.getKey() - 'a') + " " + entry.getValue() + "\n")
                            .collect(Collectors.joining()));
        }
    }

    /** Returns the path of a message with {@code flags}, and notes those that have no letter. */
    Path encodeFlags(String baseName, List<String> flags) {
        Set<Character> letters = new TreeSet<>();
        List<String> extraKeywords = new ArrayList<>();
        for (String flag : flags) {
            Character letter = lettersByFlag.get(flag);
            if (letter == null) {
                extraKeywords.add(flag);
            } else {
                letters.add(letter);
            }
        }
        if (extraKeywords.isEmpty()) {
            extraKeywordsByBaseName.remove(baseName);
        } else {
            extraKeywordsByBaseName.put(baseName, extraKeywords);
        }
        return directory.resolve(
                "cur",
                baseName
                        + MaildirFormat.FLAGS_SEPARATOR
                        + letters.stream().map(String::valueOf).collect(Collectors.joining()));
    }

    /**
     * Stores the keywords without a letter, once all files are durable. Returns those of {@code currentBaseNames}, which
     * first get the letters that none of them uses.
     */
    Set<String> finishKeywords(Set<String> currentBaseNames) throws IOException {
        if (!listExtraKeywords(currentBaseNames).isEmpty()) {
            reassignLetters(currentBaseNames);
        }
        writeExtraKeywords();
        return listExtraKeywords(currentBaseNames);
    }

    private Set<String> listExtraKeywords(Set<String> baseNames) {
        Set<String> keywords = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        extraKeywordsByBaseName.forEach(
                (baseName, extra) -> keywords.addAll(baseNames.contains(baseName) ? extra : List.of()));
        return keywords;
    }

    /** An interruption at any step leaves each file with exactly its own keywords. */
    private void reassignLetters(Set<String> currentBaseNames) throws IOException {
        Map<Path, List<String>> flagsByFile = new HashMap<>();
        Set<Character> unusedLetters = new HashSet<>(flagsByLetter.tailMap('a').keySet());
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            String baseName = getBaseName(file);
            List<String> flags = new ArrayList<>(extraKeywordsByBaseName.getOrDefault(baseName, List.of()));
            for (char letter :
                    MaildirFormat.getFlagLetters(file.getFileName().toString()).toCharArray()) {
                if (flagsByLetter.containsKey(letter)) {
                    flags.add(flagsByLetter.get(letter));
                }
                if (currentBaseNames.contains(baseName)) {
                    unusedLetters.remove(letter);
                }
            }
            flagsByFile.put(file, flags);
        }
        if (unusedLetters.isEmpty()) {
            return;
        }
        flagsByLetter.keySet().removeAll(unusedLetters);
        lettersByFlag.values().removeAll(unusedLetters);
        Map<Path, Path> releasingNames = encodeFiles(flagsByFile);
        writeExtraKeywords();
        for (Map.Entry<Path, Path> names : releasingNames.entrySet()) {
            Files.move(names.getKey(), names.getValue());
        }
        writer.finishMessages();
        assignLetters(listExtraKeywords(currentBaseNames));
        Map<Path, Path> finalNames = encodeFiles(flagsByFile);
        for (Map.Entry<Path, Path> names : releasingNames.entrySet()) {
            Files.move(names.getValue(), requireNonNull(finalNames.get(names.getKey())));
        }
        writer.finishMessages();
    }

    private Map<Path, Path> encodeFiles(Map<Path, List<String>> flagsByFile) {
        Map<Path, Path> names = new HashMap<>();
        flagsByFile.forEach((file, flags) -> names.put(file, encodeFlags(getBaseName(file), flags)));
        return names;
    }

    private static String getBaseName(Path file) {
        return MaildirFormat.getBaseName(file.getFileName().toString());
    }

    private void writeExtraKeywords() throws IOException {
        writer.writeLinesIfAny(
                MaildirFormat.EXTRA_KEYWORDS_FILE,
                extraKeywordsByBaseName.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + String.join(" ", entry.getValue()))
                        .sorted()
                        .toList());
    }
}
