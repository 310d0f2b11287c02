package org.mailrewind.imap.command;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;

/** The data items of STATUS and of LIST's STATUS option. */
enum StatusItem {
    MESSAGES,
    RECENT,
    UIDNEXT,
    UIDVALIDITY,
    UNSEEN,
    DELETED,
    DELETED_STORAGE,
    SIZE,
    HIGHESTMODSEQ,
    MAILBOXID,
    APPENDLIMIT;

    /** Reads a space and a non-empty list. The result keeps the client's order. */
    static Set<StatusItem> parseList(CommandReader reader) {
        reader.expect(' ');
        Set<StatusItem> items = new LinkedHashSet<>(reader.readList(() -> parse(reader.readName())));
        if (items.isEmpty()) {
            throw ImapException.bad("STATUS needs at least one data item");
        }
        return items;
    }

    String getWireName() {
        return name().replace('_', '-');
    }

    private static StatusItem parse(String name) {
        return Arrays.stream(values())
                .filter(item -> item.getWireName().equals(name))
                .findFirst()
                .orElseThrow(() -> ImapException.bad("Unknown STATUS data item " + name));
    }
}
