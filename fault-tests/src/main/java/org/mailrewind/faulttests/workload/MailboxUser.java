package org.mailrewind.faulttests.workload;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Write;

/**
 * The only IMAP writer of one mailbox's emails outside Trash. It changes front-end at random, and writes to UIDs from
 * listings that a cutover may have outdated. It keeps to the restrictions that the checker's model of an email states.
 */
final class MailboxUser implements Closeable {
    private static final List<String> FLAGS = List.of("\\Seen", "\\Draft", "red", "green");
    private static final List<String> WRITABLE_FOLDERS = List.of("INBOX", "Junk", "Archive", "Sent");
    private static final int MAX_WRITES_PER_EMAIL = 12;

    /** Where the user last saw an email's original message. */
    private record Location(String subject, String folder, long uid) {}

    private record Action(Write.Verb verb, String argument) {}

    private final MailboxHistory history;
    private final List<Frontend> frontends;
    private final Random random;
    private final MailboxReader reader;
    private final MailboxWriter writer;
    private final List<Location> locations = new ArrayList<>();

    MailboxUser(MailboxHistory history, List<Frontend> frontends, Random random) {
        this.history = history;
        this.frontends = frontends;
        this.random = random;
        reader = new MailboxReader(history);
        writer = new MailboxWriter(history, reader);
    }

    void performAction() {
        Frontend frontend = frontends.get(random.nextInt(frontends.size()));
        int choice = random.nextInt(100);
        if (choice < 10) {
            writer.appendEmail(frontend, EmailKind.APPENDED, random);
        } else if (locations.isEmpty() && choice < 70) {
            listFolder(frontend, "INBOX");
        } else if (choice < 30 || locations.isEmpty()) {
            listFolder(frontend, WRITABLE_FOLDERS.get(random.nextInt(WRITABLE_FOLDERS.size())));
        } else {
            writeMessage(frontend, locations.get(random.nextInt(locations.size())));
        }
    }

    private void listFolder(Frontend frontend, String folder) {
        Listing listing = reader.listFolder(frontend, folder, random);
        if (listing == null) {
            return;
        }
        Set<String> subjects =
                listing.messages().stream().map(Listing.Message::subject).collect(Collectors.toSet());
        locations.removeIf(location -> location.folder().equals(folder) || subjects.contains(location.subject()));
        for (Listing.Message message : listing.messages()) {
            EmailHistory email = history.emailsBySubject().get(message.subject());
            if (email != null && isWritable(email)) {
                locations.add(new Location(message.subject(), folder, message.uid()));
            }
        }
    }

    private static boolean isWritable(EmailHistory email) {
        return email.kind() != EmailKind.DISCARDED
                && email.writes().size() < MAX_WRITES_PER_EMAIL
                && email.isFullyAcknowledged();
    }

    private void writeMessage(Frontend frontend, Location location) {
        EmailHistory email = requireNonNull(history.emailsBySubject().get(location.subject()));
        Action action = chooseAction(email, location.folder());
        Write write =
                writer.writeMessage(frontend, location.folder(), location.uid(), action.verb(), action.argument());
        if (write == null) {
            return;
        }
        email.writes().add(write);
        boolean relocated = action.verb() == Write.Verb.MOVE || action.verb() == Write.Verb.RENAME_FOLDER;
        boolean removed = action.verb() == Write.Verb.EXPUNGE || action.verb() == Write.Verb.DELETE_FOLDER;
        if (relocated || removed || !isWritable(email)) {
            locations.remove(location);
        }
        if (relocated && isWritable(email) && !WRITABLE_FOLDERS.contains(action.argument())) {
            listFolder(frontend, action.argument());
        }
    }

    private Action chooseAction(EmailHistory email, String folder) {
        Write previous = email.writes().getLast();
        if (previous.argument().equals(MailboxWriter.DELETED)) {
            return new Action(Write.Verb.EXPUNGE, "");
        }
        if (previous.verb() == Write.Verb.CREATE_FOLDER) {
            return new Action(Write.Verb.MOVE, previous.argument());
        }
        String newFolder = email.subject() + "-" + email.writes().size();
        if (!WRITABLE_FOLDERS.contains(folder) && random.nextBoolean()) {
            return random.nextBoolean()
                    ? new Action(Write.Verb.RENAME_FOLDER, newFolder)
                    : new Action(Write.Verb.DELETE_FOLDER, "");
        }
        boolean displaceable = email.kind() == EmailKind.MISFILED && !hasWrite(email, Write.Verb.MOVE);
        int choice = random.nextInt(100);
        if (choice < 15) {
            return new Action(Write.Verb.MOVE, folder.equals("Archive") ? "Sent" : "Archive");
        } else if (choice < 30 && !hasWrite(email, Write.Verb.COPY)) {
            return new Action(Write.Verb.COPY, "Drafts");
        } else if (choice < 40 && !displaceable) {
            return new Action(Write.Verb.ADD_FLAG, MailboxWriter.DELETED);
        } else if (choice >= 94 && !hasWrite(email, Write.Verb.CREATE_FOLDER)) {
            return new Action(Write.Verb.CREATE_FOLDER, newFolder);
        }
        return new Action(
                choice < 70 ? Write.Verb.ADD_FLAG : Write.Verb.REMOVE_FLAG, FLAGS.get(random.nextInt(FLAGS.size())));
    }

    private static boolean hasWrite(EmailHistory email, Write.Verb verb) {
        return email.writes().stream().anyMatch(write -> write.verb() == verb);
    }

    @Override
    public void close() {
        reader.close();
    }
}
