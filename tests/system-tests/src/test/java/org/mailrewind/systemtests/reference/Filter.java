package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A filter that selects one of its branches by an email's {@code X-Category} header, which is the branch's index. */
public record Filter(List<Branch> branches) {
    /** The built-in filter. */
    public static final Filter KEEP_ALL = new Filter(List.of());

    private static final List<Target> KEEP = List.of(new Target("INBOX", Set.of(), false));

    public record Target(String folder, Set<String> flags, boolean create) {}

    /**
     * The verdict for one category.
     *
     * @param targets empty for discard
     * @param requiredFolder unless null, the branch keeps the email in INBOX while this folder does not exist
     * @param discardsDuplicates the branch discards an email whose {@code X-Thread} header it finds tracked
     */
    public record Branch(List<Target> targets, @Nullable String requiredFolder, boolean discardsDuplicates) {}

    /** The header fields of one delivery that a filter reads. */
    public record Header(int category, int thread) {}

    /**
     * The outcome of one run.
     *
     * @param tracksThread a {@code duplicate} test did not find the thread, and tracks it
     * @param testedFolder the argument of the {@code mailboxexists} test that ran, if any
     */
    public record Result(
            List<Target> verdict,
            boolean tracksThread,
            @Nullable String testedFolder) {}

    Result evaluate(Header header, Set<String> folders, Set<Integer> trackedThreads) {
        if (header.category() >= branches.size()) {
            return new Result(KEEP, false, null);
        }
        Branch branch = branches.get(header.category());
        String folder = branch.requiredFolder();
        if (folder != null && !folders.contains(folder)) {
            return new Result(KEEP, false, folder);
        }
        return branch.discardsDuplicates() && trackedThreads.contains(header.thread())
                ? new Result(List.of(), false, folder)
                : new Result(branch.targets(), branch.discardsDuplicates(), folder);
    }

    /** Returns whether the script has a {@code discard} for the category. */
    public boolean mayDiscard(int category) {
        return category < branches.size()
                && (branches.get(category).targets().isEmpty()
                        || branches.get(category).discardsDuplicates());
    }

    public boolean readsMailbox() {
        return branches.stream().anyMatch(branch -> branch.requiredFolder() != null || branch.discardsDuplicates());
    }

    public String toSieve() {
        StringBuilder script = new StringBuilder("require [\"fileinto\", \"imap4flags\", \"mailbox\"];\n");
        if (branches.stream().anyMatch(Branch::discardsDuplicates)) {
            script.append("require \"duplicate\";\n");
        }
        for (int category = 0; category < branches.size(); category++) {
            Branch branch = branches.get(category);
            String condition =
                    branch.requiredFolder() == null ? "true" : "mailboxexists \"" + branch.requiredFolder() + "\"";
            String actions = branch.targets().isEmpty()
                    ? "discard;"
                    : branch.targets().stream().map(Filter::formatAction).collect(Collectors.joining(" "));
            if (branch.discardsDuplicates()) {
                actions = "if duplicate :header \"X-Thread\" { discard; } else { " + actions + " }";
            }
            script.append("if allof (header :is \"X-Category\" \"" + category + "\", " + condition + ") { ")
                    .append(actions)
                    .append(" }\n");
        }
        return script.toString();
    }

    private static String formatAction(Target target) {
        String flags = String.join(" ", target.flags()).replace("\\", "\\\\");
        return "fileinto " + (target.create() ? ":create " : "") + ":flags \"" + flags + "\" \"" + target.folder()
                + "\";";
    }
}
