package org.mailrewind.imap.command;

import java.util.BitSet;
import java.util.regex.Pattern;
import org.mailrewind.model.FolderNames;

/** A LIST pattern: {@code *} matches any text, and {@code %} any text within one level. */
final class FolderPattern {
    private static final Pattern WILDCARD_RUN = Pattern.compile("[*%]{2,}");

    private final String pattern;

    FolderPattern(String text) {
        pattern = WILDCARD_RUN
                .matcher(FolderNames.normalize(text))
                .replaceAll(run -> run.group().contains("*") ? "*" : "%");
    }

    /** Takes time in the square of the name's length at most: a longer pattern runs out of prefixes to extend. */
    boolean matches(String name) {
        int caseFoldedLength = name.equals(FolderNames.INBOX) || FolderNames.isDescendant(name, FolderNames.INBOX)
                ? FolderNames.INBOX.length()
                : 0;
        // Bit i is set if the pattern so far matches the name's first i characters.
        BitSet prefixes = new BitSet();
        prefixes.set(0);
        for (int index = 0; index < pattern.length() && !prefixes.isEmpty(); index++) {
            char c = pattern.charAt(index);
            boolean wildcard = c == '*' || c == '%';
            BitSet next = wildcard ? prefixes : new BitSet();
            for (int i = prefixes.nextSetBit(0); i >= 0 && i < name.length(); i = prefixes.nextSetBit(i + 1)) {
                char actual = name.charAt(i);
                boolean matched = wildcard
                        ? c == '*' || actual != FolderNames.DELIMITER
                        : c == actual || (i < caseFoldedLength && c == Character.toLowerCase(actual));
                if (matched) {
                    next.set(i + 1);
                }
            }
            prefixes = next;
        }
        return prefixes.get(name.length());
    }
}
