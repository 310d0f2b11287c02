package org.mailrewind.systemtests.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.reference.Placement.DELETED;
import static org.mailrewind.systemtests.reference.Verb.FlagOperation.ADD;
import static org.mailrewind.systemtests.reference.Verb.FlagOperation.REMOVE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Folders;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.Verb;
import org.mailrewind.systemtests.steps.MailboxDriver.Email;

/** Interprets steps on one mailbox. A step that does not apply to the present state has no effect. */
public final class StepRunner {
    private static final String OWNER_CLIENT = "192.0.2.1";

    private final MailboxDriver driver;
    private final OperatorSteps operator;
    private final Selections selections = new Selections();
    private final List<String> steps = new ArrayList<>();
    private final Map<Long, Email> emailsById = new HashMap<>();
    private final Map<MessageKey, Placement> lastImages = new TreeMap<>();
    private final Map<String, List<Placement>> downloadsByClient = new HashMap<>();
    private final Map<Email, Integer> maxCountsPerFolder = new HashMap<>();
    private final List<Email> deliveredEmails = new ArrayList<>();

    public StepRunner(MailboxDriver driver) {
        this.driver = driver;
        driver.setClient(OWNER_CLIENT);
        createFolder("Work");
        operator = new OperatorSteps(driver);
    }

    /** Runs steps that are separated by {@code "; "}. */
    public StepRunner run(String history) {
        for (String step : history.split("; ", -1)) {
            steps.add(step);
            List<String> words = new ArrayList<>(List.of(step.split(" ")));
            boolean isToBeCancelled = words.remove("X");
            driver.setClient(isToBeCancelled ? OperatorSteps.CANCELLED_CLIENT : OWNER_CLIENT);
            try {
                runCommand(words.removeFirst(), words, isToBeCancelled);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("the last step failed: " + this, e);
            }
        }
        return this;
    }

    /** Returns each message's folder and flags, in lower case and ascending order. */
    public List<String> describePlacements() {
        return getMessages().values().stream()
                .map(StepRunner::describePlacement)
                .sorted()
                .toList();
    }

    /** As {@link #describePlacements}, with each message's email. */
    List<String> describeMessages() {
        return getMessages().values().stream()
                .map(message -> getEmail(message).number() + "."
                        + getEmail(message).edition() + " " + describePlacement(message))
                .sorted()
                .toList();
    }

    /** Returns the messages, without notices. */
    Map<MessageKey, Placement> getMessages() {
        return selections.getMessages();
    }

    Email getEmail(Placement message) {
        return emailsById.get(message.emailId());
    }

    /** Returns the most messages with the bytes of each email that any folder has had at once. */
    Map<Email, Integer> getMaxCountsPerFolder() {
        return Map.copyOf(maxCountsPerFolder);
    }

    Set<String> getFolders() {
        return driver.readContents().folders();
    }

    List<Named> resolveSelector(String selector) {
        return selections.resolve(selector);
    }

    int getUndoCount() {
        return operator.getUndoCount();
    }

    List<String> getSteps() {
        return List.copyOf(steps);
    }

    @Override
    public String toString() {
        return String.join("; ", steps);
    }

    private void runCommand(String command, List<String> arguments, boolean isToBeCancelled) {
        switch (command) {
            case "deliver", "repeat" -> {
                boolean isRepeat = command.equals("repeat") && !deliveredEmails.isEmpty();
                deliveredEmails.add(isRepeat ? deliveredEmails.getFirst() : new Email(steps.size(), 0));
                emailsById.put(operator.deliverEmail(deliveredEmails.getLast(), arguments), deliveredEmails.getLast());
                readMessages(_ -> false);
            }
            case "repair", "repair-first", "repair-last", "repair-cancel", "cancel", "undo", "revert" -> {
                operator.runUndo(command, arguments);
                selections.recordCutover(driver.readContents());
                recordMessages();
            }
            case "expire" -> operator.expireHistory();
            case "purge" -> {
                List<Named> messages = resolveSelector(arguments.getFirst());
                operator.purgeFolder(arguments.getFirst(), isToBeCancelled);
                recordVerb(new Verb.Purge(), messages);
            }
            case "append-new" -> appendEmail(new Email(steps.size(), 0), arguments.getFirst(), Set.of());
            case "import-duplicate" -> appendEmail(deliveredEmails.getFirst(), arguments.getFirst(), Set.of());
            case "import" -> uploadRemovedMessages(arguments.get(0), arguments.get(1));
            case "create" -> createFolder(arguments.getFirst());
            case "delete-folder" -> deleteFolder(arguments.getFirst());
            case "rename" -> renameFolder(arguments.get(0), arguments.get(1));
            case "assert-folders" ->
                assertThat(getFolders())
                        .filteredOn(folder -> !Folders.PERMANENT.contains(folder))
                        .containsExactlyInAnyOrderElementsOf(arguments);
            case "upload", "upload-altered" ->
                downloadsByClient
                        .getOrDefault(arguments.get(0), List.of())
                        .forEach(message -> uploadMessage(message, arguments.get(1), command.endsWith("altered")));
            default ->
                runMessageCommand(
                        command, resolveSelector(arguments.getFirst()), arguments.subList(1, arguments.size()));
        }
    }

    private void runMessageCommand(String command, List<Named> messages, List<String> arguments) {
        if (command.equals("sync")) {
            selections.cacheUids(arguments.getFirst(), messages);
            downloadsByClient.put(
                    arguments.getFirst(),
                    messages.stream().map(this::getMessage).toList());
        }
        if (messages.isEmpty()) {
            return;
        }
        List<Named> first = messages.subList(0, 1);
        switch (command) {
            case "fetch", "sync" -> fetchBodies(messages);
            case "open" -> {
                fetchBodies(first);
                executeVerb(new Verb.SetFlags(ADD, Set.of(Placement.SEEN), true), first);
            }
            case "add", "remove" ->
                executeVerb(
                        new Verb.SetFlags(
                                command.equals("add") ? ADD : REMOVE, Placement.normalizeFlags(arguments), false),
                        messages);
            case "move" -> executeVerb(new Verb.Move(createFolder(arguments.getFirst())), messages);
            case "copy" -> copyMessages(messages, arguments.getFirst());
            case "copy-move" -> {
                copyMessages(messages, arguments.getFirst());
                expungeMessages(markDeleted(messages, true));
            }
            case "mark", "mark-copied" -> markDeleted(messages, command.endsWith("copied"));
            case "delete", "delete-copied" -> expungeMessages(markDeleted(messages, command.endsWith("copied")));
            case "expunge" ->
                expungeMessages(
                        messages.stream().filter(named -> !named.isForwarded()).toList());
            case "append", "append-altered", "append-edition" -> {
                fetchBodies(first);
                uploadMessage(
                        new Placement(first.getFirst().emailId(), "", Set.of()),
                        arguments.getFirst(),
                        !command.equals("append"));
            }
            default -> throw new IllegalArgumentException("unknown command=" + command);
        }
    }

    private void fetchBodies(List<Named> messages) {
        executeOnAny(
                new Verb.Fetch(true),
                messages.stream().filter(named -> !named.isForwarded()).toList(),
                false);
    }

    /** Each copy is a verb of its own, because the ordinals within one verb follow the UIDs, which the model lacks. */
    private void copyMessages(List<Named> messages, String destination) {
        createFolder(destination);
        messages.forEach(named -> executeOnAny(new Verb.Copy(destination), List.of(named), false));
    }

    /** Returns the messages that it named. It omits a retired UID whose message has {@code \Deleted} from elsewhere. */
    private List<Named> markDeleted(List<Named> messages, boolean wasCopied) {
        List<Named> marked = messages.stream()
                .filter(named -> !named.isForwarded() || !getMessage(named).hasFlag(DELETED))
                .toList();
        executeOnAny(new Verb.SetFlags(ADD, Set.of(DELETED), false), marked, wasCopied);
        return marked;
    }

    private void expungeMessages(List<Named> messages) {
        executeOnAny(
                new Verb.Expunge(),
                messages.stream()
                        .filter(named -> getMessage(named).hasFlag(DELETED))
                        .toList(),
                false);
    }

    private void uploadRemovedMessages(String folder, String destination) {
        Set<Integer> keptNumbers = getMessages().values().stream()
                .filter(Placement::isKept)
                .map(message -> getEmail(message).number())
                .collect(Collectors.toSet());
        lastImages.keySet().stream()
                .filter(key -> !getMessages().containsKey(key))
                .map(lastImages::get)
                .filter(image -> image.folder().equals(folder)
                        && !keptNumbers.contains(getEmail(image).number()))
                .toList()
                .forEach(image -> uploadMessage(image, destination, false));
    }

    private void uploadMessage(Placement message, String destination, boolean altersBytes) {
        Email email = getEmail(message);
        appendEmail(
                altersBytes ? new Email(email.number(), emailsById.size()) : email,
                destination,
                message.withoutFlag(DELETED).flags());
    }

    private void appendEmail(Email email, String destination, Set<String> flags) {
        emailsById.put(driver.appendEmail(email, new Verb.Append(createFolder(destination), flags)), email);
        readMessages(_ -> false);
    }

    /** Creates the folder if it is missing, and returns its name. */
    private String createFolder(String name) {
        if (!getFolders().contains(name)) {
            executeVerb(new Verb.CreateFolder(name), List.of());
        }
        return name;
    }

    private void deleteFolder(String name) {
        if (getFolders().contains(name)) {
            executeVerb(new Verb.DeleteFolder(name), resolveSelector(name));
        }
    }

    private void renameFolder(String source, String destination) {
        if (getFolders().contains(source) && !getFolders().contains(destination)) {
            selections.invalidateUids(named -> named.observedFolder().equals(source));
            executeVerb(new Verb.RenameFolder(source, destination), List.of());
        }
    }

    /** Omits each message that an earlier verb of the step has returned to another folder. */
    private void executeOnAny(Verb verb, List<Named> messages, boolean wasCopied) {
        List<Named> valid = messages.stream()
                .filter(named ->
                        named.isForwarded() || getMessage(named).folder().equals(named.observedFolder()))
                .toList();
        if (!valid.isEmpty()) {
            driver.executeVerb(verb, valid, wasCopied);
            recordVerb(verb, valid);
        }
    }

    private void executeVerb(Verb verb, List<Named> messages) {
        driver.executeVerb(verb, messages, false);
        recordVerb(verb, messages);
    }

    private void recordVerb(Verb verb, List<Named> messages) {
        Map<MessageKey, Boolean> forwardedByKey =
                messages.stream().collect(Collectors.toMap(Named::key, Named::isForwarded));
        selections.invalidateUids(named -> forwardedByKey.containsKey(named.key())
                && (verb.isRemoval() || (verb instanceof Verb.Move && !forwardedByKey.get(named.key()))));
        readMessages(key -> forwardedByKey.getOrDefault(key, false));
    }

    private void readMessages(Predicate<MessageKey> wasForwarded) {
        selections.recordVerb(driver.readContents(), wasForwarded);
        recordMessages();
    }

    private void recordMessages() {
        lastImages.putAll(getMessages());
        Map<String, Integer> counts = new HashMap<>();
        for (Placement message : getMessages().values()) {
            int count = counts.merge(message.folder() + getEmail(message), 1, Integer::sum);
            maxCountsPerFolder.merge(getEmail(message), count, Math::max);
        }
    }

    private Placement getMessage(Named named) {
        return getMessages().get(named.key());
    }

    private static String describePlacement(Placement message) {
        return message.folder().toLowerCase(Locale.ROOT) + String.join("", new TreeSet<>(message.flags()));
    }
}
