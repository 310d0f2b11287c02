package org.mailrewind.faulttests.workload;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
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
    private static final int MAX_MESSAGES_PER_WRITE = 6;
    private static final int MAX_WRITES_PER_EMAIL = 12;

    /** Where the user last saw an email's original message. */
    private record Location(String subject, String folder, long uid, String generationKeyword, Interval listing) {}

    private record Action(Write.Verb verb, String argument) {}

    private record SessionFolder(Frontend frontend, String folder) {}

    private final MailboxHistory history;
    private final List<Frontend> frontends;
    private final Random random;
    private final MailboxReader reader;
    private final MailboxWriter writer;
    private final List<Location> locations = new ArrayList<>();
    private final Map<SessionFolder, Set<String>> lastFetchedBodies = new HashMap<>();

    MailboxUser(MailboxHistory history, List<Frontend> frontends, Random random) {
        this.history = history;
        this.frontends = frontends;
        this.random = random;
        reader = new MailboxReader(history);
        writer = new MailboxWriter(history, reader);
    }

    void performAction() {
        Frontend frontend = pickFrontend();
        int choice = random.nextInt(100);
        if (choice < 10) {
            writer.appendEmail(frontend, EmailKind.APPENDED, random);
        } else if (locations.isEmpty() && choice < 70) {
            listFolder(frontend, "INBOX");
        } else if (choice < 30 || locations.isEmpty()) {
            listFolder(frontend, WRITABLE_FOLDERS.get(random.nextInt(WRITABLE_FOLDERS.size())));
        } else {
            writeMessages(frontend, locations.get(random.nextInt(locations.size())));
        }
    }

    /** Writes to a message of an earlier listing, if there is one. */
    void writeListedMessage() {
        if (!locations.isEmpty()) {
            writeMessages(pickFrontend(), locations.get(random.nextInt(locations.size())));
        }
    }

    private void listFolder(Frontend frontend, String folder) {
        Listing listing = reader.listFolder(frontend, folder, random);
        if (listing == null) {
            return;
        }
        Set<String> subjects =
                listing.messages().stream().map(Listing.Message::subject).collect(Collectors.toSet());
        if (listing.messages().stream().anyMatch(message -> message.bodyChecksum() != null)) {
            lastFetchedBodies.put(new SessionFolder(frontend, folder), subjects);
        }
        locations.removeIf(location -> location.folder().equals(folder) || subjects.contains(location.subject()));
        for (Listing.Message message : listing.messages()) {
            EmailHistory email = history.emailsBySubject().get(message.subject());
            if (email != null && isWritable(email)) {
                locations.add(new Location(
                        message.subject(),
                        folder,
                        message.uid(),
                        EmailKind.getGenerationKeyword(EmailKind.findGeneration(message.flags())),
                        listing.interval()));
            }
        }
    }

    private static boolean isWritable(EmailHistory email) {
        return email.kind() != EmailKind.DISCARDED
                && email.kind() != EmailKind.TRASHED
                && email.writes().size() < MAX_WRITES_PER_EMAIL
                && !hasWrite(email, Write.Verb.EXPUNGE)
                && !hasWrite(email, Write.Verb.DELETE_FOLDER)
                && email.isFullyAcknowledged();
    }

    private void writeMessages(Frontend frontend, Location location) {
        EmailHistory email = getEmail(location);
        Action action = chooseAction(email, location.folder());
        List<Location> targets = chooseTargets(location, action);
        Write write = writer.writeMessage(
                frontend,
                location.folder(),
                targets.stream().map(Location::uid).toList(),
                action.verb(),
                action.argument());
        if (write == null) {
            return;
        }
        boolean relocated = action.verb() == Write.Verb.MOVE || action.verb() == Write.Verb.RENAME_FOLDER;
        boolean removed = action.verb() == Write.Verb.EXPUNGE || action.verb() == Write.Verb.DELETE_FOLDER;
        for (Location target : targets) {
            Write.Source source =
                    new Write.Source(location.folder(), location.listing(), getBodyState(frontend, target));
            getEmail(target).writes().add(write.withSource(source));
            if (relocated || removed || !isWritable(getEmail(target))) {
                locations.remove(target);
            }
        }
        if (WRITABLE_FOLDERS.contains(location.folder()) && random.nextInt(10) == 0) {
            String flag = FLAGS.contains(action.argument()) ? action.argument() : location.generationKeyword();
            reader.searchFolder(pickFrontend(), location.folder(), email.subject(), flag);
        }
        if (relocated && isWritable(email) && !WRITABLE_FOLDERS.contains(action.argument())) {
            listFolder(frontend, action.argument());
        }
    }

    private Write.BodyState getBodyState(Frontend frontend, Location target) {
        if (Set.of(target.subject()).equals(lastFetchedBodies.get(new SessionFolder(frontend, target.folder())))) {
            return reader.hasJustFetchedBody(frontend, target.uid())
                    ? Write.BodyState.JUST_FETCHED_ALONE
                    : Write.BodyState.FETCHED_ALONE;
        }
        return Write.BodyState.NOT_FETCHED_ALONE;
    }

    /** Returns {@code first} and, for every third action, other messages of its folder. */
    private List<Location> chooseTargets(Location first, Action action) {
        int otherCount = action.verb() == Write.Verb.EXPUNGE || random.nextInt(3) == 0
                ? random.nextInt(1, MAX_MESSAGES_PER_WRITE)
                : 0;
        Stream<Location> others = locations.reversed().stream()
                .filter(other -> !other.equals(first)
                        && other.folder().equals(first.folder())
                        && canShareAction(getEmail(other), action));
        return Stream.concat(Stream.of(first), others.limit(otherCount)).toList();
    }

    private static boolean canShareAction(EmailHistory email, Action action) {
        Action required = findRequiredAction(email);
        if (required != null) {
            return required.equals(action);
        }
        return switch (action.verb()) {
            case ADD_FLAG, REMOVE_FLAG -> !action.argument().equals(MailboxWriter.DELETED) || !isDisplaceable(email);
            case MOVE -> WRITABLE_FOLDERS.contains(action.argument());
            case COPY -> !hasWrite(email, Write.Verb.COPY);
            default -> false;
        };
    }

    /** Returns the action that completes the email's last write, or null if that needs none. */
    private static @Nullable Action findRequiredAction(EmailHistory email) {
        Write previous = email.writes().getLast();
        if (previous.argument().equals(MailboxWriter.DELETED)) {
            return new Action(Write.Verb.EXPUNGE, "");
        }
        return previous.verb() == Write.Verb.CREATE_FOLDER ? new Action(Write.Verb.MOVE, previous.argument()) : null;
    }

    private static boolean isDisplaceable(EmailHistory email) {
        return email.kind().isMisfiled() && !hasWrite(email, Write.Verb.MOVE);
    }

    private Frontend pickFrontend() {
        return frontends.get(random.nextInt(frontends.size()));
    }

    private EmailHistory getEmail(Location location) {
        return requireNonNull(history.emailsBySubject().get(location.subject()));
    }

    private Action chooseAction(EmailHistory email, String folder) {
        Action required = findRequiredAction(email);
        if (required != null) {
            return required;
        }
        String newFolder = email.subject() + "-" + email.writes().size();
        if (!WRITABLE_FOLDERS.contains(folder) && random.nextBoolean()) {
            return random.nextBoolean()
                    ? new Action(Write.Verb.RENAME_FOLDER, newFolder)
                    : new Action(Write.Verb.DELETE_FOLDER, "");
        }
        int choice = random.nextInt(100);
        if (choice < 15) {
            return new Action(Write.Verb.MOVE, folder.equals("Archive") ? "Sent" : "Archive");
        } else if (choice < 30 && !hasWrite(email, Write.Verb.COPY)) {
            return new Action(Write.Verb.COPY, "Drafts");
        } else if (choice < 40 && !isDisplaceable(email)) {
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
