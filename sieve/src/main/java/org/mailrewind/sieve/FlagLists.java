package org.mailrewind.sieve;

import java.util.Arrays;
import java.util.List;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;

/** Reads lists of flags as RFC 5232 section 2 defines them. */
final class FlagLists {
    private FlagLists() {}

    /** One string may hold several flags, separated by spaces. */
    static List<String> splitFlags(List<String> strings) {
        return strings.stream()
                .flatMap(string -> Arrays.stream(string.split(" ")))
                .filter(flag -> !flag.isEmpty())
                .toList();
    }

    /** Ignores the flags that a filter cannot set. */
    static FlagSet parseFlags(List<String> strings) {
        try {
            return Flags.parse(splitFlags(strings).stream()
                    .filter(FlagLists::isSettableFlag)
                    .toList());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("invalid flags: " + e.getMessage(), e);
        }
    }

    private static boolean isSettableFlag(String name) {
        return Flags.isValidKeyword(name)
                ? !name.equalsIgnoreCase(Flags.UNDO_NOTICE_KEYWORD)
                : Flags.SYSTEM_NAMES.stream().anyMatch(name::equalsIgnoreCase);
    }
}
