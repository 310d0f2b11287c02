package org.mailrewind.faulttests.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Timelines;

/** Requires that LIST shows the permanent folders, and each private folder as after a prefix of its email's writes. */
final class FolderChecker implements Checker {
    private static final Set<String> PERMANENT_FOLDERS = Set.of("INBOX", "Junk", "Trash", "Sent", "Drafts", "Archive");

    @Override
    public void check(MailboxHistory mailbox, Timelines timelines, Consumer<Violation> violations) {
        for (FolderList list : mailbox.folderLists()) {
            // A private folder's name is the subject of its email, a hyphen and a number.
            Map<String, Set<String>> namesBySubject = new HashMap<>();
            for (String name : list.names()) {
                if (!PERMANENT_FOLDERS.contains(name)) {
                    namesBySubject
                            .computeIfAbsent(name.replaceFirst("-\\d+$", ""), _ -> new HashSet<>())
                            .add(name);
                }
            }
            if (!list.names().containsAll(PERMANENT_FOLDERS)
                    || !mailbox.emailsBySubject().keySet().containsAll(namesBySubject.keySet())) {
                violations.accept(new Violation(
                        Promise.FOLDER_VERB_SURVIVES, list + " lacks a permanent folder or has an unknown one"));
            }
            for (EmailHistory email : mailbox.emailsBySubject().values()) {
                Set<String> names = namesBySubject.getOrDefault(email.subject(), Set.of());
                List<Set<String>> expected = IntStream.rangeClosed(
                                email.countAcknowledgedWrites(list.interval()),
                                email.countPossibleWrites(list.interval()))
                        .mapToObj(writeCount -> EmailModel.predictPrivateFolders(email, writeCount))
                        .toList();
                if (!expected.contains(names)) {
                    violations.accept(new Violation(
                            Promise.FOLDER_VERB_SURVIVES,
                            "the LIST through " + list.frontend() + " at " + list.interval() + " shows " + names
                                    + " instead of one of " + expected + " for " + email));
                }
            }
        }
    }
}
