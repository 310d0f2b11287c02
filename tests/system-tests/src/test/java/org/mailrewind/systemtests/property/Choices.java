package org.mailrewind.systemtests.property;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.mailrewind.systemtests.reference.Filter;

/** Seeded random values from small domains, so that verbs often meet on the same messages and folders. */
final class Choices {
    static final int CATEGORY_COUNT = 3;
    static final List<String> CLIENTS = List.of("192.0.2.1", "192.0.2.2", "2001:db8:0:0:0:0:0:3");
    static final List<String> USER_FOLDERS = List.of("Work", "Old", "Held", "Bin");

    private static final List<String> FOLDERS =
            List.of("INBOX", "INBOX", "Junk", "Junk", "Trash", "Work", "Work", "Old", "Held", "Archive", "Bin");
    private static final List<String> FLAGS =
            List.of("\\Seen", "\\Deleted", "\\Flagged", "\\Answered", "$Junk", "$JUNK");

    private final Random random;

    Choices(long seed) {
        // Random's first outputs are correlated for neighbouring seeds.
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    int pickBelow(int bound) {
        return random.nextInt(bound);
    }

    boolean withPercent(int percent) {
        return random.nextInt(100) < percent;
    }

    <T> T pickOne(Collection<T> values) {
        return List.copyOf(values).get(random.nextInt(values.size()));
    }

    <T> Set<T> pickSubset(Collection<T> values, int percent) {
        Set<T> subset = new LinkedHashSet<>();
        values.stream().filter(_ -> withPercent(percent)).forEach(subset::add);
        return subset;
    }

    String pickFolder() {
        return pickOne(FOLDERS);
    }

    Set<String> pickFlags() {
        return withPercent(60) ? Set.of(pickOne(FLAGS)) : pickSubset(FLAGS, 30);
    }

    Filter pickFilter(boolean mayTestDuplicates) {
        List<Filter.Branch> branches = new ArrayList<>();
        while (branches.size() < CATEGORY_COUNT) {
            List<String> folders = new ArrayList<>(FOLDERS);
            Collections.shuffle(folders, random);
            List<Filter.Target> targets = folders.stream()
                    .distinct()
                    .limit(pickOne(List.of(0, 0, 1, 1, 1, 1, 1, 1, 2, 3)))
                    .map(folder -> new Filter.Target(folder, pickTargetFlags(), withPercent(30)))
                    .toList();
            branches.add(new Filter.Branch(
                    targets, withPercent(10) ? pickOne(USER_FOLDERS) : null, mayTestDuplicates && withPercent(15)));
        }
        return new Filter(branches);
    }

    private Set<String> pickTargetFlags() {
        if (withPercent(3)) {
            return Set.of("$UndoNotice");
        }
        return withPercent(25) ? pickFlags() : Set.of();
    }
}
