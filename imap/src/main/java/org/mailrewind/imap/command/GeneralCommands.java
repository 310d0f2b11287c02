package org.mailrewind.imap.command;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.StringJoiner;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.syntax.CommandReader;

/** The commands that concern only the session. */
final class GeneralCommands {
    private GeneralCommands() {}

    static Command parseCapability(CommandReader reader) {
        return session -> {
            session.getWriter().writeLine("* CAPABILITY " + session.getCapabilities());
            return "Done";
        };
    }

    /** Also parses CHECK: every write is durable before its OK, so there is nothing else to do. */
    static Command parseNoop(CommandReader reader) {
        return session -> {
            if (session.findSelectedFolder() != null) {
                session.getMailbox().poll();
                session.getSelectedFolder().checkNotReplaced();
            }
            return "Done";
        };
    }

    static Command parseLogout(CommandReader reader) {
        return session -> {
            session.close("Logging out");
            return "Done";
        };
    }

    /** RFC 2971. The client's fields are checked for syntax only. */
    static Command parseId(CommandReader reader) {
        reader.expect(' ');
        if (!reader.accept("NIL")) {
            reader.readEach(reader::readString);
        }
        return session -> {
            session.getWriter().writeLine("* ID (\"name\" \"Mailrewind\")");
            return "Done";
        };
    }

    static Command parseEnable(CommandReader reader) {
        reader.expect(' ');
        Set<Extension> extensions = new LinkedHashSet<>();
        do {
            String name = reader.readAtom();
            Arrays.stream(Extension.values())
                    .filter(extension -> extension.getCapability().equalsIgnoreCase(name))
                    .forEach(extensions::add);
        } while (reader.accept(' '));
        return session -> {
            StringJoiner response = new StringJoiner(" ").add("* ENABLED");
            extensions.stream()
                    .filter(extension -> !session.isEnabled(extension))
                    .forEach(extension -> response.add(extension.getCapability()));
            extensions.forEach(session::enable);
            session.getWriter().writeLine(response.toString());
            return "Done";
        };
    }

    static Command parseNamespace(CommandReader reader) {
        return session -> {
            session.getWriter().writeLine("* NAMESPACE ((\"\" \"/\")) NIL NIL");
            return "Done";
        };
    }

    static Command parseUnselect(CommandReader reader) {
        return session -> {
            session.unselectFolder();
            return "Done";
        };
    }

    /** The dispatcher completes IDLE when it reads DONE. */
    static Command parseIdle(CommandReader reader) {
        String tag = reader.getTag();
        return session -> {
            session.getWriter().writeLine("+ Idling");
            session.getWriter().flush();
            session.getIdleWatcher().start(tag);
            return null;
        };
    }
}
