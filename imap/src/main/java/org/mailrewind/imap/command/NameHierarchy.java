package org.mailrewind.imap.command;

import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.mailrewind.model.FolderNames;

/** A set of folder names. It does not store their ancestors, which can take 63 times as much memory. Immutable. */
final class NameHierarchy {
    private final NavigableSet<String> names;

    NameHierarchy(Collection<String> names) {
        this.names = new TreeSet<>(names);
    }

    boolean contains(String name) {
        return names.contains(name);
    }

    boolean hasDescendant(String name) {
        String next = names.ceiling(name + FolderNames.DELIMITER);
        return next != null && FolderNames.isDescendant(next, name);
    }

    NameHierarchy filter(Predicate<String> condition) {
        return new NameHierarchy(names.stream().filter(condition).toList());
    }

    /** Visits each name and each ancestor once, in ascending order. */
    void visitWithAncestors(Consumer<String> visitor) {
        char[] previous = {};
        for (String name : names) {
            char[] current = name.toCharArray();
            // An ancestor precedes the first name that starts with it, which need not be a descendant: a < a-b < a/b.
            for (int length = Arrays.mismatch(previous, current) + 1; length < current.length; length++) {
                if (current[length] <= FolderNames.DELIMITER && hasDescendant(name.substring(0, length))) {
                    visitor.accept(name.substring(0, length));
                }
            }
            visitor.accept(name);
            previous = current;
        }
    }
}
