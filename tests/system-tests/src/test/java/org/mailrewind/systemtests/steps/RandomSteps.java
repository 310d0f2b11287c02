package org.mailrewind.systemtests.steps;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Runs seeded random steps that apply to the mailbox's present state. */
final class RandomSteps {
    static final List<String> USER_FOLDERS = List.of("Work", "Old", "Bin");
    static final List<String> ALL_FOLDERS = List.of("INBOX", "Junk", "Trash", "Archive", "Work", "Old", "Bin");

    /** {@code $M} stands for the messages, and {@code $D} for the destination. None of them opens a message. */
    private static final List<String> MESSAGE_IDIOMS = List.of(
            "move $M $D",
            "move $M $D",
            "copy $M $D",
            "copy-move $M $D",
            "copy-move $M $D",
            "sync $M $c; copy $c $D; mark-copied $c",
            "sync $M $c; upload $c $D; delete $c",
            "mark $M",
            "remove $M \\Deleted",
            "delete $M",
            "delete $M",
            "expunge $M",
            "add $M \\Seen",
            "add $M \\Flagged",
            "fetch $M");

    final StepRunner runner;

    private final SplittableRandom random;
    private final boolean expiresHistory;
    private final Map<MailProgram, Queue<String>> pendingSteps = new TreeMap<>();

    /** @param seed if negative, the history also expires */
    RandomSteps(long seed, MailboxDriver driver) {
        runner = new StepRunner(driver);
        random = new SplittableRandom(seed);
        expiresHistory = seed < 0;
    }

    <T> T pickOne(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    String pickOne(String... values) {
        return pickOne(List.of(values));
    }

    boolean withPercent(int percent) {
        return random.nextInt(100) < percent;
    }

    void repeatAction(int minCount, int maxCount, Runnable action) {
        for (int count = random.nextInt(minCount, maxCount + 1); count > 0; count--) {
            action.run();
        }
    }

    /** @param actor empty for the owner, or {@code "X "} */
    void runAs(String actor, String steps) {
        runner.run(actor + steps.replace("; ", "; " + actor));
    }

    void expireWithPercent(int percent) {
        if (expiresHistory && withPercent(percent)) {
            runner.run("expire");
        }
    }

    void runHistory(int undoPercent, String... actors) {
        repeatAction(1, 3, () -> runner.run("deliver" + pickScript()));
        repeatAction(1, 20, () -> {
            expireWithPercent(8);
            if (withPercent(undoPercent)) {
                runner.run(pickUndo());
            } else if (withPercent(6)) {
                runner.run(pickOne("deliver", "deliver", "repeat") + pickScript());
            } else {
                runClientAction(pickOne(actors));
            }
        });
    }

    void runHistory() {
        runHistory(20, "", "", "X ");
    }

    /** Two mail programs act on one email, and undos fall between their commands. */
    void runMailPrograms() {
        List<MailProgram> programs =
                List.of(pickOne(List.of(MailProgram.values())), pickOne(List.of(MailProgram.values())));
        runner.run("deliver " + pickOne("Junk", "Junk", "Trash", "Archive", "INBOX"));
        repeatAction(6, 24, () -> {
            expireWithPercent(5);
            if (withPercent(20)) {
                runner.run(pickOne("repair INBOX", "repair Work", "repair Junk", pickUndo()));
            } else if (withPercent(25)) {
                runClientAction(pickOne("", "X "));
            } else {
                runNextCommand(pickOne(programs));
            }
        });
    }

    String pickUndo() {
        String command = pickOne(
                "repair",
                "repair",
                "repair",
                "repair-first",
                "repair-last",
                "repair-cancel",
                "cancel",
                "cancel",
                "revert",
                "revert");
        return switch (command) {
            case "cancel" -> command;
            case "revert" -> "revert " + (1 + random.nextInt(Math.max(1, runner.getUndoCount())));
            default -> command + pickScript();
        };
    }

    void runClientAction(String actor) {
        int choice = random.nextInt(100);
        String destination = pickExistingFolder(ALL_FOLDERS);
        if (choice < 8) {
            runFolderAction(actor);
        } else if (choice < 14) {
            runAs(actor, "import " + pickOne(ALL_FOLDERS) + " " + destination);
        } else if (choice < 16) {
            runAs(actor, "append-new " + destination);
        } else if (choice < 22) {
            runAs(actor, "open " + pickSelector(ALL_FOLDERS));
        } else {
            runMessageIdiom(actor, pickSelector(ALL_FOLDERS), destination);
        }
    }

    void runMessageIdiom(String actor, String selector, String destination) {
        String idiom = withPercent(2) ? "sync $M $c; append-altered $c $D; delete $c:0" : pickOne(MESSAGE_IDIOMS);
        runAs(
                actor,
                withPercent(6)
                        ? "purge " + getFolder(selector)
                        : idiom.replace("$M", selector).replace("$D", destination));
    }

    void runFolderAction(String actor) {
        String source = pickOne(USER_FOLDERS);
        String destination = pickOne(USER_FOLDERS);
        if (!runner.getFolders().contains(source)) {
            runAs(actor, "create " + source);
        } else {
            runAs(
                    actor,
                    runner.getFolders().contains(destination)
                            ? "delete-folder " + source
                            : "rename " + source + " " + destination);
        }
    }

    String pickExistingFolder(List<String> folders) {
        return pickOne(folders.stream().filter(runner.getFolders()::contains).toList());
    }

    /** Prefers a selector that has messages. */
    String pickSelector(List<String> folders) {
        List<String> selectors = withPercent(30) ? listNonEmptySelectors("~", folders) : List.of();
        selectors = selectors.isEmpty() ? listNonEmptySelectors("", folders) : selectors;
        return pickOne(selectors.isEmpty() ? folders : selectors) + pickOne("", "", "", ":0", ":1", ":2");
    }

    private List<String> listNonEmptySelectors(String prefix, List<String> folders) {
        return folders.stream()
                .map(prefix::concat)
                .filter(selector -> !runner.resolveSelector(selector).isEmpty())
                .toList();
    }

    private void runNextCommand(MailProgram program) {
        Queue<String> steps = pendingSteps.computeIfAbsent(program, _ -> new ArrayDeque<>());
        if (steps.isEmpty()) {
            String source = getFolder(pickSelector(ALL_FOLDERS));
            steps.add("sync " + source + ":0 " + program.getSelector());
            steps.addAll(
                    withPercent(40)
                            ? program.listTrashSteps(source)
                            : program.listMoveSteps(source, pickOne("INBOX", "Work", "Archive")));
        }
        runner.run(steps.remove());
    }

    private String pickScript() {
        Set<String> folders = new LinkedHashSet<>();
        for (int count = pickOne(List.of(0, 1, 1, 1, 1, 2)); count > 0; count--) {
            folders.add(withPercent(30) ? pickOne("INBOX", "INBOX", "Junk") : pickOne(ALL_FOLDERS));
        }
        StringBuilder script = new StringBuilder();
        for (String folder : folders) {
            script.append(USER_FOLDERS.contains(folder) ? pickOne(" ", " ", " +", " ?") : " ")
                    .append(folder)
                    .append(withPercent(14) ? pickOne("\\Seen", "\\Deleted") : "");
        }
        return script + (withPercent(20) ? " unique" : "");
    }

    private static String getFolder(String selector) {
        return selector.replaceAll("~|:.*", "");
    }
}
