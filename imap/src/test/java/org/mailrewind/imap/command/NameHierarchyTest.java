package org.mailrewind.imap.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.FolderNames;

class NameHierarchyTest {
    /** These have characters on both sides of the delimiter. */
    private static final List<String> LEVELS = List.of("a", "a-", "a-b", "a b", "ab", "-", "b");

    @Test
    void visitsNamesAndAncestorsOnceInOrder() {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            List<String> names = Stream.generate(() -> generateName(random))
                    .limit(random.nextInt(8))
                    .toList();
            Set<String> expected = new TreeSet<>(names);
            names.forEach(name -> expected.addAll(FolderNames.listAncestors(name)));

            List<String> visited = new ArrayList<>();
            new NameHierarchy(names).visitWithAncestors(visited::add);
            assertThat(visited).containsExactlyElementsOf(expected);
        }
    }

    private static String generateName(Random random) {
        return random.ints(random.nextInt(1, 5), 0, LEVELS.size())
                .mapToObj(LEVELS::get)
                .collect(Collectors.joining("/"));
    }
}
