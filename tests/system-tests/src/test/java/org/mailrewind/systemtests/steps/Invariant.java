package org.mailrewind.systemtests.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.systemtests.steps.RandomSteps.ALL_FOLDERS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Folders;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;

/** The invariants of docs/design/undo-rules.md. Each reads only what clients can see, and uses no model of the rules. */
public enum Invariant {
    MISFILED_MAIL_SURVIVES,
    LISTED_MAIL_SURVIVES,
    SHOWN_BYTES_SURVIVE,
    REMAINING_MESSAGE_SURVIVES,
    DELIBERATE_DELETION_HOLDS,
    UNDO_ADDS_NO_DUPLICATE,
    UPLOADED_MAIL_IS_NOT_DOUBLED,
    CANCELLATION_RESTORES_MESSAGES,
    REPEATED_UNDO_CHANGES_NOTHING,
    REVERT_RESTORES_MESSAGES,
    MOVE_BY_COPY_EQUALS_MOVE;

    /**
     * Checks the invariant on one random history.
     *
     * @param seed if negative, the history also expires
     */
    public void check(long seed, Supplier<MailboxDriver> drivers) {
        RandomSteps random = new RandomSteps(seed, drivers.get());
        StepRunner runner = random.runner;
        try {
            switch (this) {
                case MISFILED_MAIL_SURVIVES -> checkMisfiledMail(random, runner);
                case LISTED_MAIL_SURVIVES -> checkListedMail(random, runner);
                case SHOWN_BYTES_SURVIVE -> checkShownBytes(random, runner);
                case REMAINING_MESSAGE_SURVIVES -> checkRemainingMessage(random, runner);
                case DELIBERATE_DELETION_HOLDS -> checkDeliberateDeletion(random, runner);
                case UNDO_ADDS_NO_DUPLICATE -> checkDuplicates(random, runner);
                case UPLOADED_MAIL_IS_NOT_DOUBLED -> checkSecondUpload(random, runner);
                case CANCELLATION_RESTORES_MESSAGES -> checkCancellation(random, runner);
                case REPEATED_UNDO_CHANGES_NOTHING -> checkRepeatedUndo(random, runner);
                case REVERT_RESTORES_MESSAGES -> checkRevert(random, runner);
                case MOVE_BY_COPY_EQUALS_MOVE -> checkMoveIdioms(random, runner, drivers);
            }
        } catch (AssertionError e) {
            throw new AssertionError(this + " fails for seed=" + seed + ": " + runner + "\n" + e.getMessage(), e);
        }
    }

    /** Nobody opens the misfiled mail or uses its correct folder. It outlasts the emptying of all other folders. */
    private static void checkMisfiledMail(RandomSteps random, StepRunner runner) {
        String correctFolder = random.pickOne("INBOX", "Drafts");
        String wrongFolders = random.pickOne("Junk", "Trash", "+Work", "Junk +Work");
        // An asterisk marks the undos after which the correct verdict is in force.
        String schedule = random.pickOne(
                "repair*",
                "repair* revert repair*",
                "repair* revert revert*",
                "repair* cancel*",
                "cancel repair*",
                "repair* cancel* revert*",
                "repair* revert cancel repair*",
                "misfile revert*",
                "misfile cancel repair*");
        random.repeatAction(
                1, 3, () -> runner.run("deliver " + (schedule.startsWith("misfile") ? correctFolder : wrongFolders)));
        Set<Integer> expectedNumbers = listEmailNumbers(runner);
        handleWithoutOpening(random, false);
        for (String undo : schedule.split(" ", -1)) {
            runner.run(
                    switch (undo.replace("*", "")) {
                        case "repair" -> "repair " + correctFolder;
                        case "misfile" -> "repair " + wrongFolders;
                        case "revert" -> "revert " + runner.getUndoCount();
                        default -> "cancel";
                    });
            handleWithoutOpening(random, undo.endsWith("*"));
        }
        random.expireWithPercent(100);
        handleWithoutOpening(random, true);
        runner.run(random.pickOne("undo", "cancel"));
        ALL_FOLDERS.stream().skip(1).forEach(folder -> runner.run("delete " + folder));
        assertThat(listEmailNumbers(runner.run("expunge " + correctFolder))).isEqualTo(expectedNumbers);
    }

    private static void handleWithoutOpening(RandomSteps random, boolean isRepaired) {
        List<String> folders = ALL_FOLDERS.subList(1, ALL_FOLDERS.size());
        random.repeatAction(0, 6, () -> {
            String actor = random.pickOne("", "", "X ");
            String selector = random.pickSelector(folders);
            // A user who has seen the repaired mailbox and then moves mail to a disposal folder deletes it
            // deliberately.
            boolean mayDispose = !isRepaired || selector.startsWith("~");
            if (random.withPercent(8)) {
                random.runFolderAction(actor);
            } else {
                random.runMessageIdiom(
                        actor,
                        selector,
                        random.pickExistingFolder(folders.stream()
                                .filter(folder -> mayDispose || !Folders.DISPOSAL.contains(folder))
                                .toList()));
            }
        });
    }

    private static void checkListedMail(RandomSteps random, StepRunner runner) {
        random.runHistory();
        ALL_FOLDERS.forEach(folder -> runner.run("fetch " + folder));
        Set<Integer> listedNumbers = listEmailNumbers(runner);
        random.repeatAction(
                2, 2, () -> assertThat(listedNumbers).isSubsetOf(listEmailNumbers(runner.run(random.pickUndo()))));
    }

    /** As {@link #checkListedMail}, for each edition of an email that a cancellable client has uploaded with other bytes. */
    private static void checkShownBytes(RandomSteps random, StepRunner runner) {
        runner.run("deliver " + random.pickOne("INBOX", "Junk", "Drafts"));
        random.repeatAction(1, 4, () -> {
            String source = listFolders(runner).stream().findFirst().orElse("Junk");
            String actor = random.pickOne("", "X ", "X ");
            random.runAs(actor, "append-altered " + source + " " + random.pickExistingFolder(ALL_FOLDERS));
            random.repeatAction(0, 2, () -> random.runClientAction(random.pickOne("", actor)));
        });
        ALL_FOLDERS.forEach(folder -> runner.run("fetch " + folder));
        List<MailboxDriver.Email> shownEmails = listEmails(runner);
        assertThat(shownEmails).isSubsetOf(listEmails(runner.run("cancel")));
        assertThat(shownEmails).isSubsetOf(listEmails(runner.run(random.pickUndo())));
    }

    /** The owner deletes one message of an email and relies on another, which no verb may have named. */
    private static void checkRemainingMessage(RandomSteps random, StepRunner runner) {
        random.runHistory();
        for (String folder : ALL_FOLDERS) {
            for (Named named : runner.resolveSelector(folder + ":0")) {
                MailboxDriver.Email email = runner.getEmail(runner.getMessages().get(named.key()));
                if (Collections.frequency(listEmails(runner), email) > 1) {
                    runner.run("delete " + folder + ":0; " + random.pickUndo());
                    assertThat(listEmailNumbers(runner)).contains(email.number());
                    return;
                }
            }
        }
    }

    private static void checkDeliberateDeletion(RandomSteps random, StepRunner runner) {
        String folder = random.pickOne("Junk", "Work");
        List<String> steps = new ArrayList<>(random.pickOne(List.of(
                List.of("open " + folder, "move " + folder + " Archive"),
                List.of("move " + folder + " INBOX", "move INBOX Archive"))));
        steps.addAll(random.pickOne(List.of(List.of("delete Archive"), List.of("move Archive Trash", "delete Trash"))));
        int repairIndex = 1 + steps.indexOf(random.pickOne(steps));
        steps.add(repairIndex, repairIndex == 1 ? "repair INBOX; move INBOX Archive" : "repair INBOX");
        runner.run("deliver " + folder + "; "
                + String.join("; ", steps).replace("move", random.pickOne("move", "copy-move")));
        assertThat(runner.describeMessages()).isEmpty();
    }

    private static void checkDuplicates(RandomSteps random, StepRunner runner) {
        random.runHistory();
        Map<MailboxDriver.Email, Integer> limits = runner.getMaxCountsPerFolder();
        runner.run(random.pickUndo()).getMessages().values().stream()
                .filter(message -> !message.hasFlag(Placement.DELETED))
                .collect(Collectors.groupingBy(message -> message.folder() + runner.getEmail(message)))
                .values()
                .forEach(equalMessages -> assertThat(equalMessages)
                        .hasSizeLessThanOrEqualTo(limits.getOrDefault(runner.getEmail(equalMessages.getFirst()), 1)));
    }

    private static void checkSecondUpload(RandomSteps random, StepRunner runner) {
        random.runHistory(0, "");
        List<MailboxDriver.Email> expectedEmails = listEmails(runner);
        String folder = random.pickExistingFolder(ALL_FOLDERS);
        runner.run("sync %1$s $c; X purge %1$s; upload $c %2$s; cancel"
                .formatted(folder, random.pickOne(folder, "Recovered")));
        assertThat(listEmails(runner)).containsExactlyInAnyOrderElementsOf(expectedEmails);
    }

    /** The result is exact, unless the owner empties the trash. Then each email returns to each folder that kept it. */
    private static void checkCancellation(RandomSteps random, StepRunner runner) {
        random.runHistory(0, "");
        Map<MessageKey, Placement> before = runner.getMessages();
        Set<String> keptBefore = describeKeptMessages(runner);
        random.repeatAction(1, 8, () -> random.runClientAction("X "));
        if (random.withPercent(50)) {
            assertThat(before.entrySet())
                    .isSubsetOf(runner.run("cancel").getMessages().entrySet());
        } else {
            Folders.DISPOSAL.forEach(folder -> runner.run("delete " + folder));
            assertThat(keptBefore).isSubsetOf(describeKeptMessages(runner.run("cancel")));
        }
    }

    private static void checkRepeatedUndo(RandomSteps random, StepRunner runner) {
        random.runHistory();
        Map<MessageKey, Placement> before = runner.getMessages();
        assertThat(runner.run("undo").getMessages()).isEqualTo(before);
        String undo = random.pickUndo();
        Map<MessageKey, Placement> after = runner.run(undo).getMessages();
        assertThat(runner.run(undo).getMessages()).isEqualTo(after);
    }

    /** An email without a kept message may be guarded, and then returns early. */
    private static void checkRevert(RandomSteps random, StepRunner runner) {
        random.runHistory();
        Set<String> folders = Set.copyOf(runner.getFolders());
        Map<MessageKey, Placement> before = new TreeMap<>(runner.getMessages());
        Set<MailboxDriver.Email> unkeptEmails = new HashSet<>(listEmails(runner));
        before.values().stream().filter(Placement::isKept).map(runner::getEmail).forEach(unkeptEmails::remove);
        runner.run(random.pickUndo());
        Map<MessageKey, Placement> after =
                new TreeMap<>(runner.run("revert " + runner.getUndoCount()).getMessages());
        for (MailboxDriver.Email email : unkeptEmails) {
            Stream.of(before, after)
                    .forEach(messages -> messages.values()
                            .removeIf(message -> runner.getEmail(message).number() == email.number()));
        }
        assertThat(after).isEqualTo(before);
        assertThat(runner.getFolders()).isEqualTo(folders);
    }

    private static void checkMoveIdioms(RandomSteps random, StepRunner runner, Supplier<MailboxDriver> drivers) {
        List<String> folders = ALL_FOLDERS.subList(0, 5);
        runner.run("deliver " + random.pickOne(folders));
        random.repeatAction(2, 8, () -> {
            String source = listFolders(runner).stream().findFirst().orElse("Junk");
            String destination = random.pickOne(
                    folders.stream().filter(folder -> !folder.equals(source)).toList());
            random.expireWithPercent(10);
            random.runAs(
                    random.pickOne("", "", "X "),
                    random.withPercent(42)
                            ? "move " + source + " " + destination
                            : random.pickOne(
                                    "delete " + source,
                                    "open " + source,
                                    "add " + source + " \\Seen",
                                    "repair " + destination,
                                    "repair INBOX",
                                    "cancel",
                                    "revert"));
        });
        StepRunner copyingRunner =
                new StepRunner(drivers.get()).run(runner.toString().replace("move", "copy-move"));
        assertThat(listFolders(copyingRunner)).isEqualTo(listFolders(runner));
    }

    private static List<MailboxDriver.Email> listEmails(StepRunner runner) {
        return runner.getMessages().values().stream().map(runner::getEmail).toList();
    }

    private static Set<Integer> listEmailNumbers(StepRunner runner) {
        return listEmails(runner).stream().map(MailboxDriver.Email::number).collect(Collectors.toSet());
    }

    private static List<String> listFolders(StepRunner runner) {
        return runner.getMessages().values().stream()
                .map(Placement::folder)
                .sorted()
                .toList();
    }

    private static Set<String> describeKeptMessages(StepRunner runner) {
        return runner.getMessages().values().stream()
                .filter(Placement::isKept)
                .map(message -> runner.getEmail(message).number() + " " + message.folder())
                .collect(Collectors.toSet());
    }
}
