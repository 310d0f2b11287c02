package org.mailrewind.imap.command;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.mailrewind.client.proto.FolderList;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.imap.session.Extension;
import org.mailrewind.imap.session.MemoryAccount;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.CommandReader;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.model.FolderNames;

/** LIST with its extensions (RFC 5258, RFC 5819, RFC 6154), and LSUB. */
final class ListCommand implements Command {
    private static final int MAX_PATTERN_COUNT = 1000;
    private static final long NAME_OVERHEAD_BYTES = 256;
    private static final Set<String> SELECTION_OPTIONS =
            Set.of("SUBSCRIBED", "REMOTE", "RECURSIVEMATCH", "SPECIAL-USE");

    private final boolean lsub;
    private final List<FolderPattern> patterns = new ArrayList<>();
    private Set<String> selection = Set.of();
    private Set<StatusItem> statusItems = Set.of();
    private boolean returnsSubscribed;
    private boolean extended;
    private boolean delimiterQuery;

    private ListCommand(boolean lsub) {
        this.lsub = lsub;
    }

    static ListCommand parseLsub(CommandReader reader) {
        ListCommand command = new ListCommand(true);
        command.selection = Set.of("SUBSCRIBED", "RECURSIVEMATCH");
        reader.expect(' ');
        command.parsePatterns(reader);
        return command;
    }

    static ListCommand parseList(CommandReader reader) {
        ListCommand command = new ListCommand(false);
        reader.expect(' ');
        if (reader.peek() == '(') {
            command.parseSelectionOptions(reader);
            reader.expect(' ');
        }
        command.parsePatterns(reader);
        if (reader.accept(" RETURN ")) {
            command.extended = true;
            reader.readEach(() -> command.parseReturnOption(reader));
        }
        return command;
    }

    @Override
    public String execute(Session session) {
        if (delimiterQuery && !extended && !lsub) {
            session.getWriter().writeLine("* LIST (\\Noselect) \"/\" \"\"");
            return "Done";
        }
        FolderList list = session.getMailbox()
                .read(MailboxRequest.newBuilder().setListFolders(ListFolders.getDefaultInstance()))
                .getFolderList();
        try (MemoryAccount memory = session.getResources().openAccount()) {
            memory.addBytes(2L * list.getSerializedSize()
                    + NAME_OVERHEAD_BYTES * (list.getFoldersCount() + list.getSubscriptionsCount()));
            writeEntries(session, new FolderTree(list));
        }
        return "Done";
    }

    private void writeEntries(Session session, FolderTree tree) {
        boolean selectsSubscribed = selection.contains("SUBSCRIBED");
        boolean recursive = selection.contains("RECURSIVEMATCH");
        NameHierarchy names = selectsSubscribed ? tree.subscriptions : tree.names;
        NameHierarchy selected = selection.contains("SPECIAL-USE") ? names.filter(ListCommand::isSpecialUse) : names;
        // RECURSIVEMATCH lists an ancestor only for a descendant that is not listed itself.
        NameHierarchy unlisted = selected.filter(name -> recursive && !matchesPattern(session, name));
        selected.visitWithAncestors(name -> {
            session.getTransport().yieldIfDue();
            if ((!selectsSubscribed || selected.contains(name) || unlisted.hasDescendant(name))
                    && matchesPattern(session, name)) {
                writeEntry(session, tree, name, recursive && selected.hasDescendant(name));
            }
        });
    }

    private void writeEntry(Session session, FolderTree tree, String name, boolean hasSelectedChild) {
        FolderStatus status = tree.folders.get(name);
        boolean subscribed = tree.subscriptions.contains(name);
        StringJoiner attributes = new StringJoiner(" ", "(", ")");
        if (status == null || (lsub && !subscribed)) {
            attributes.add(
                    !lsub && (extended || session.isEnabled(Extension.IMAP4REV2)) ? "\\NonExistent" : "\\Noselect");
        }
        if (!lsub) {
            attributes.add(tree.names.hasDescendant(name) ? "\\HasChildren" : "\\HasNoChildren");
        }
        if (subscribed && returnsSubscribed) {
            attributes.add("\\Subscribed");
        }
        if (isSpecialUse(name)) {
            attributes.add("\\" + name);
        }
        ResponseWriter writer = session.getWriter();
        writer.write(lsub ? "* LSUB " : "* LIST ")
                .write(attributes.toString())
                .write(" \"/\" ")
                .writeFolderName(name);
        writer.writeLine(hasSelectedChild && !lsub ? " (\"CHILDINFO\" (\"SUBSCRIBED\"))" : "");
        if (status != null && !statusItems.isEmpty()) {
            StatusCommand.writeStatus(session, status, statusItems);
        }
    }

    /** Each permanent folder other than INBOX has the name of its special use. */
    private static boolean isSpecialUse(String name) {
        return FolderNames.isPermanent(name) && !name.equals(FolderNames.INBOX);
    }

    private boolean matchesPattern(Session session, String name) {
        return patterns.stream().anyMatch(pattern -> {
            session.getTransport().yieldIfDue();
            return pattern.matches(name);
        });
    }

    private void parseSelectionOptions(CommandReader reader) {
        extended = true;
        selection = Set.copyOf(reader.readList(reader::readName));
        returnsSubscribed = selection.contains("SUBSCRIBED");
        if (!SELECTION_OPTIONS.containsAll(selection)) {
            throw ImapException.bad("Unknown LIST selection option");
        }
        if (selection.contains("RECURSIVEMATCH") && !returnsSubscribed) {
            throw ImapException.bad("RECURSIVEMATCH needs SUBSCRIBED");
        }
    }

    private void parsePatterns(CommandReader reader) {
        String reference = reader.readFolderPattern();
        reader.expect(' ');
        boolean isList = reader.peek() == '(';
        List<String> texts = isList
                ? reader.readList(reader::readFolderPattern, MAX_PATTERN_COUNT, "patterns")
                : List.of(reader.readFolderPattern());
        if (reference.length() > FolderNames.MAX_LENGTH_BYTES) {
            throw ImapException.bad(
                    "[LIMIT] LIST takes a reference of " + FolderNames.MAX_LENGTH_BYTES + " characters at most");
        }
        extended |= isList;
        delimiterQuery = texts.equals(List.of(""));
        for (String text : texts) {
            reader.reserveElement(reference.length());
            patterns.add(new FolderPattern(reference + text));
        }
    }

    private void parseReturnOption(CommandReader reader) {
        String option = reader.readName();
        switch (option) {
            case "SUBSCRIBED" -> returnsSubscribed = true;
            case "STATUS" -> statusItems = StatusItem.parseList(reader);
            // These attributes are always returned.
            case "CHILDREN", "SPECIAL-USE" -> {}
            default -> throw ImapException.bad("Unknown LIST return option " + option);
        }
    }

    /** A mailbox's folders and subscriptions. */
    private static final class FolderTree {
        final Map<String, FolderStatus> folders = new HashMap<>();
        final NameHierarchy names;
        final NameHierarchy subscriptions;

        FolderTree(FolderList list) {
            list.getFoldersList().forEach(folder -> folders.put(folder.getName(), folder));
            names = new NameHierarchy(folders.keySet());
            subscriptions = new NameHierarchy(list.getSubscriptionsList());
        }
    }
}
