package org.mailrewind.systemtests.steps;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One line of a file in tests/undo-model/examples.
 *
 * @param expected as {@link StepRunner#describePlacements}
 */
public record Example(String name, String steps, List<String> expected) {
    public static final Path DIRECTORY = Path.of("..", "undo-model", "examples");
    private static final List<String> FILE_NAMES =
            List.of("basic.txt", "past-losses.txt", "past-wrong-results.txt", "clauses.txt");

    public static List<Example> readAll() throws IOException {
        List<Example> examples = new ArrayList<>();
        for (String fileName : FILE_NAMES) {
            examples.addAll(parseLines(Files.readString(DIRECTORY.resolve(fileName))));
        }
        return examples;
    }

    public static List<Example> parseLines(String text) {
        return text.lines()
                .filter(line -> !line.startsWith("#"))
                .map(Example::parseLine)
                .toList();
    }

    public void checkResult(MailboxDriver driver) {
        assertThat(new StepRunner(driver).run(steps).describePlacements())
                .as("%s: %s", name, steps)
                .isEqualTo(expected);
    }

    private static Example parseLine(String line) {
        String[] fields = line.split(" \\| ", -1);
        Stream<String> messages = Stream.of(fields[2].toLowerCase(Locale.ROOT).split(" "));
        return new Example(
                fields[0],
                fields[1],
                messages.filter(word -> !word.equals("nothing")).sorted().toList());
    }
}
