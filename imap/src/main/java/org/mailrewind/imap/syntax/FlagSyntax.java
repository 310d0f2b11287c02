package org.mailrewind.imap.syntax;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;

/** Flag lists in commands and responses. */
public final class FlagSyntax {
    private static final String RECENT = "\\Recent";

    private FlagSyntax() {}

    /** Returns every system flag, followed by {@code keywords}, separated by spaces. */
    public static String formatAll(Collection<String> keywords) {
        return Stream.concat(Flags.SYSTEM_NAMES.stream(), keywords.stream()).collect(Collectors.joining(" "));
    }

    /** Returns the value of PERMANENTFLAGS for a folder with {@code keywords}. */
    public static String formatWritable(Collection<String> keywords) {
        return formatAll(keywords.stream().filter(name -> !isSetByServer(name)).toList()) + " \\*";
    }

    /** Returns the parenthesized list of a message's flags. */
    public static String formatList(FlagSet flags, boolean recent) {
        StringJoiner list = new StringJoiner(" ", "(", ")");
        Flags.toNames(flags).forEach(list::add);
        return (recent ? list.add(RECENT) : list).toString();
    }

    /** Reads a parenthesized list of flags, or the bare flags that STORE also permits. */
    public static FlagSet readList(CommandReader reader) {
        List<String> names = new ArrayList<>();
        if (reader.peek() == '(') {
            reader.readEach(() -> names.add(readFlag(reader)));
        } else {
            do {
                names.add(readFlag(reader));
            } while (reader.accept(' '));
        }
        // Synchronization tools copy these flags from their source, so they are ignored and not refused.
        names.removeIf(FlagSyntax::isSetByServer);
        try {
            return Flags.parse(names);
        } catch (IllegalArgumentException e) {
            throw ImapException.bad("Invalid flags: " + e.getMessage());
        }
    }

    private static boolean isSetByServer(String name) {
        return name.equalsIgnoreCase(RECENT) || name.equalsIgnoreCase(Flags.UNDO_NOTICE_KEYWORD);
    }

    private static String readFlag(CommandReader reader) {
        return (reader.accept('\\') ? "\\" : "") + reader.readAtom();
    }
}
