package org.mailrewind.managesieve;

import java.util.Arrays;
import java.util.List;

/** A command with a valid number of arguments (RFC 5804 section 2). */
record Command(Type type, List<String> arguments) {
    enum Type {
        AUTHENTICATE(1, 2),
        CAPABILITY(0, 0),
        CHECKSCRIPT(1, 1),
        DELETESCRIPT(1, 1),
        GETSCRIPT(1, 1),
        HAVESPACE(2, 2),
        LISTSCRIPTS(0, 0),
        LOGOUT(0, 0),
        NOOP(0, 1),
        PUTSCRIPT(2, 2),
        RENAMESCRIPT(2, 2),
        SETACTIVE(1, 1),
        STARTTLS(0, 0);

        private final int minArgumentCount;
        private final int maxArgumentCount;

        Type(int minArgumentCount, int maxArgumentCount) {
            this.minArgumentCount = minArgumentCount;
            this.maxArgumentCount = maxArgumentCount;
        }
    }

    static Command parseWords(List<String> words) throws CommandException {
        Type type = Arrays.stream(Type.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(words.getFirst()))
                .findFirst()
                .orElseThrow(() -> CommandException.createRefusal("", "Unknown command"));
        int argumentCount = words.size() - 1;
        if (argumentCount < type.minArgumentCount || argumentCount > type.maxArgumentCount) {
            throw CommandException.createRefusal("", type + " does not take " + argumentCount + " arguments");
        }
        return new Command(type, words.subList(1, words.size()));
    }
}
