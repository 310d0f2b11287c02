package org.mailrewind.faulttests.workload;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/**
 * The only IMAP writer of one mailbox. It changes front-end at random, and writes to UIDs from listings that a cutover
 * may have outdated. It keeps to the restrictions that the checker's model of an email states.
 */
final class MailboxUser implements Closeable {
    private static final List<String> FLAGS = List.of("\\Seen", "\\Draft", "red", "green");
    private static final String DELETED = "\\Deleted";
    private static final int MAX_WRITES_PER_EMAIL = 12;

    /** Where the user last saw an email's original message. */
    private record Location(String subject, String folder, long uid) {}

    private final MailboxHistory history;
    private final List<Frontend> frontends;
    private final Random random;
    private final MailboxReader reader;
    private final List<Location> locations = new ArrayList<>();
    private int appendCount;

    MailboxUser(MailboxHistory history, List<Frontend> frontends, Random random) {
        this.history = history;
        this.frontends = frontends;
        this.random = random;
        reader = new MailboxReader(history);
    }

    void performAction() {
        Frontend frontend = frontends.get(random.nextInt(frontends.size()));
        int choice = random.nextInt(100);
        if (choice < 10) {
            appendEmail(frontend);
        } else if (choice < 30 || locations.isEmpty()) {
            listFolder(frontend);
        } else {
            writeMessage(frontend, locations.get(random.nextInt(locations.size())));
        }
    }

    private void listFolder(Frontend frontend) {
        String folder = MailboxReader.FOLDERS.get(random.nextInt(MailboxReader.FOLDERS.size() - 1));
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
                && email.writes().getLast().outcome() == Outcome.ACKNOWLEDGED;
    }

    private void appendEmail(Frontend frontend) {
        TestEmail email = TestEmail.generate("appended" + ++appendCount, EmailKind.APPENDED, random);
        String content = email.format();
        String command = "APPEND INBOX {" + content.length() + "+}\r\n" + content;
        Write write = sendWrite(frontend, null, command, Write.Verb.CREATE, "IMAP");
        if (write != null) {
            history.addEmail(email.subject(), email.kind(), TestEmail.computeChecksum(email.body()), write);
        }
    }

    private void writeMessage(Frontend frontend, Location location) {
        EmailHistory email = requireNonNull(history.emailsBySubject().get(location.subject()));
        boolean displaceable = email.kind() == EmailKind.MISFILED && !hasWrite(email, Write.Verb.MOVE);
        int choice = random.nextInt(100);
        Write.Verb verb = choice < 70 ? Write.Verb.ADD_FLAG : Write.Verb.REMOVE_FLAG;
        String argument = FLAGS.get(random.nextInt(FLAGS.size()));
        if (email.writes().getLast().argument().equals(DELETED)) {
            verb = Write.Verb.EXPUNGE;
            argument = "";
        } else if (choice < 15) {
            verb = Write.Verb.MOVE;
            argument = location.folder().equals("Archive") ? "Sent" : "Archive";
        } else if (choice < 30 && !hasWrite(email, Write.Verb.COPY)) {
            verb = Write.Verb.COPY;
            argument = "Drafts";
        } else if (choice < 40 && !displaceable) {
            argument = DELETED;
        }
        String command = switch (verb) {
            case ADD_FLAG -> "UID STORE " + location.uid() + " +FLAGS (" + argument + ")";
            case REMOVE_FLAG -> "UID STORE " + location.uid() + " -FLAGS (" + argument + ")";
            case MOVE, COPY -> "UID " + verb + " " + location.uid() + " " + argument;
            case EXPUNGE -> "UID EXPUNGE " + location.uid();
            case CREATE -> throw new AssertionError(verb);
        };
        Write write = sendWrite(frontend, location.folder(), command, verb, argument);
        if (write != null) {
            email.writes().add(write);
            if (verb == Write.Verb.MOVE || verb == Write.Verb.EXPUNGE || !isWritable(email)) {
                locations.remove(location);
            }
        }
    }

    private static boolean hasWrite(EmailHistory email, Write.Verb verb) {
        return email.writes().stream().anyMatch(write -> write.verb() == verb);
    }

    /** Returns null if the session failed before {@code command} was sent. */
    private @Nullable Write sendWrite(
            Frontend frontend, @Nullable String folder, String command, Write.Verb verb, String argument) {
        ImapClient session;
        try {
            session = reader.getSession(frontend);
            if (folder != null) {
                session.ensureSelected(folder);
            }
        } catch (IOException _) {
            reader.closeSession(frontend);
            return null;
        }
        long startNanos = System.nanoTime();
        Outcome outcome;
        String status;
        try {
            ImapClient.Reply reply = session.execute(command);
            outcome = reply.isOk() ? Outcome.ACKNOWLEDGED : Outcome.REFUSED;
            status = reply.status();
        } catch (IOException e) {
            reader.closeSession(frontend);
            outcome = Outcome.UNKNOWN;
            status = e.toString();
        }
        Interval interval = Interval.endNow(startNanos);
        history.attempts().add(new Attempt(true, interval, outcome, status));
        String target = folder == null ? "" : command + " in " + folder + " ";
        return new Write(verb, argument, interval, outcome, target + "through " + frontend.name() + ": " + status);
    }

    @Override
    public void close() {
        reader.close();
    }
}
